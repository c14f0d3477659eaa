package planner_test

import (
	"flag"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/planner/simulate"
	"github.com/placewell/placewell/internal/trial/workload"
)

var (
	spread  = flag.Float64("spread", 0, "machines' costs range over this part of the mean, each way")
	peak    = flag.Float64("peak", 1.1, "the share of the workload's peak at the end of a warm-up")
	steered = flag.Bool("steered", false, "send each route to the gateways that keep it")
	verbose = flag.Bool("shapes", false, "print each run's decisions and shapes")
)

// onPackets returns a cluster with the costs of separate machines, whose speeds differ by spread.
func onPackets(w *workload.Workload, machines int, seed uint64, spread float64) *simulate.Cluster {
	c := simulate.New(w, machines, seed)
	c.Costs, c.Idle, c.Touch = simulate.Packets, 0.02, 0.003
	for i, at := range seeded(seed).Perm(machines) {
		c.Machines[at].Speed = 1 / (1 + spread*(2*float64(i)/float64(machines-1)-1))
	}
	return c
}

// warmUp raises the load as the rig does, and returns the mean of the last 20 seconds.
func warmUp(t testing.TB, c *simulate.Cluster) simulate.Second {
	rate := c.Rate
	c.Rate = 0.15 * rate
	serve(t, c, 30*time.Second).Rate = 0.5 * rate
	c.Run(15 * time.Second)
	c.Rate = rate
	c.Run(15 * time.Second)
	return meanSecond(c)
}

// meanSecond runs c for 20 seconds, and returns their mean.
func meanSecond(c *simulate.Cluster) (mean simulate.Second) {
	const seconds = 20
	mean.Remote, mean.RouteHops = []float64{0}, []float64{0}
	for range seconds {
		c.Run(time.Second)
		mean.Remote[0] += c.Last.Remote[0] / seconds
		mean.RouteHops[0] += c.Last.RouteHops[0] / seconds
		mean.MeanRemote += c.Last.MeanRemote / seconds
		mean.Hops += c.Last.Hops / seconds
		mean.Busiest += c.Last.Busiest / seconds
		mean.CPU += c.Last.CPU / seconds
		mean.Peak += c.Last.Peak / seconds
	}
	return mean
}

// meanSpeed returns the true speed of the machines that run a module.
func meanSpeed(c *simulate.Cluster, module string) (speed float64) {
	machines := holders(c, module)
	for _, m := range machines {
		speed += m.Speed / float64(len(machines))
	}
	return speed
}

// unequal returns Larkspur on 20 machines that differ by a factor of two, with a ledger
// that needs much CPU and may have only two replicas.
func unequal(t *testing.T, seed uint64) *simulate.Cluster {
	c := onPackets(larkspur(t), 20, seed, 0.33)
	c.Workload.Modules[moduleIndex(c, "ledger")].Methods[0].CPUMicros = 300
	c.Planner.ScaleEffort(0.15)
	return c
}

func TestTheFirstRegroupingGivesALimitedModuleFastMachines(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		c := unequal(t, seed)
		c.Rate *= 0.15
		// The mean speed is 1.04, and the two best have 1.4.
		if serve(t, c, 20*time.Second); meanSpeed(c, "ledger") < 1.2 {
			t.Errorf("seed %d: the ledger's machines have a speed of %.2f", seed, meanSpeed(c, "ledger"))
		}
	}
}

func TestAFullFleetOfUnequalMachinesIsEvenlyBusy(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		c := onPackets(larkspur(t), 20, seed, 0.33)
		c.Rate *= 1.2
		c.Planner.ScaleEffort(0.3)
		if full := warmUp(t, c); full.Busiest > 1.1 || full.MeanRemote+full.Hops > 2.25 {
			t.Errorf("seed %d: %+v", seed, full)
		}
	}
}

func TestALimitedModuleLeavesAMachineThatSlowsDown(t *testing.T) {
	t.Parallel()
	c := unequal(t, 1)
	warmUp(t, c)
	slowed := holders(c, "ledger")[0]
	slowed.Speed = 0.5
	if c.Run(3 * time.Minute); slices.Contains(holders(c, "ledger"), slowed) || c.Last.Failed > 0 {
		t.Errorf("%+v, after %q", c.Last, c.Planner.TakeNotes())
	}
}

func TestTheNextVersionInheritsSpeedsAndCosts(t *testing.T) {
	t.Parallel()
	c := onPackets(larkspur(t), 20, 1, 0.33)
	c.Planner.ScaleEffort(0.15)
	blue := warmUp(t, c)
	state := throughLog(t, c.Planner.State())
	for _, m := range c.Machines {
		if speed := state.Speeds[m.Name]; math.Abs(speed*1.04/m.Speed-1) > 0.15 {
			t.Errorf("a machine with a speed of %.2f is taken to have %.2f", m.Speed, speed)
		}
	}
	c.Deploy(larkspur(t), state)
	c.Controls.Rollout, c.Touch = true, 0
	if serve(t, c, 5*time.Second); c.Last.Busiest > blue.Busiest+0.04 {
		t.Errorf("the busiest machine went from %.2f to %.2f times the mean", blue.Busiest, c.Last.Busiest)
	}
	model, _ := c.Planner.Instance()
	if booking := model.Traffic.Nodes[0]; model.Traffic.Keyed[0] != 1 || math.Abs(booking.Operations-1) > 0.01 {
		t.Errorf("bookings have %v keys and %v operations", model.Traffic.Keyed[0], booking.Operations)
	}
}

func TestWeightsAllowForABalancerThatSteersRoutes(t *testing.T) {
	t.Parallel()
	c := onPackets(larkspur(t), 20, 1, 0)
	c.Steered = true
	c.Planner.ScaleEffort(0.15)
	// Gateways that get few requests must not be taken for fast machines.
	if full := warmUp(t, c); full.Hops > 0.1 || full.Busiest > 1.3 {
		t.Errorf("%+v", full)
	}
	for name, speed := range c.Planner.State().Speeds {
		if math.Abs(speed-1) > 0.12 {
			t.Errorf("%s is taken to have a speed of %.2f", name, speed)
		}
	}
}

func TestABalancerThatFollowsTheIntakeEvensOutTheMachines(t *testing.T) {
	t.Parallel()
	c := onPackets(larkspur(t), 20, 1, 0)
	c.Steered, c.Weighted = true, true
	c.Planner.ScaleEffort(0.15)
	warmUp(t, c)
	c.Controls.Frozen = true // so that both ways meet one layout
	peaks := map[bool]float64{}
	for _, c.Weighted = range []bool{true, false} {
		c.Run(20 * time.Second)
		full := meanSecond(c)
		if peaks[c.Weighted] = full.Peak; full.Hops > 0.1 {
			t.Errorf("weighted %v: %+v", c.Weighted, full)
		}
	}
	if peaks[true] >= peaks[false] {
		t.Errorf("the busiest machine used %.2f with the weights, and %.2f without", peaks[true], peaks[false])
	}
}

func TestNoisyReportsSeldomChangeTheRoutes(t *testing.T) {
	t.Parallel()
	c := onPackets(larkspur(t), 12, 1, 0.33)
	c.Noise = 0.12
	c.Planner.ScaleEffort(0.15)
	warmUp(t, c)
	changes := 0
	for range 30 {
		routes := c.Plan.Routes
		if c.Run(2 * time.Second); c.Plan.Routes != routes {
			changes++
		}
	}
	if changes > 6 {
		t.Errorf("the routes changed in %d of 30 periods", changes)
	}
}

func TestAStateWithoutSpeedsOrOperationsKeepsItsLayout(t *testing.T) {
	t.Parallel()
	c := settled(t, 12)
	before, state := placement(c), c.Planner.State()
	state.Speeds, state.Profile.MethodOperations = nil, nil
	replan(c, throughLog(t, state))
	if c.Run(5 * time.Second); !reflect.DeepEqual(before, placement(c)) || !c.Planner.Informed() {
		t.Errorf("the placement went from %v to %v", before, placement(c))
	}
}

// BenchmarkPackets warms up Larkspur on 16 seeds, and as many generated programs, on 20 separate machines.
func BenchmarkPackets(b *testing.B) {
	const header = "seed | remote calls | hops | the first route's calls | hops | µs | busiest | its CPU | shapes | starts"
	const runs = 16
	for _, name := range []string{"larkspur", "generated"} {
		if !strings.Contains(name, *only) {
			continue
		}
		figures := make([][]float64, runs)
		table(name+", "+header, runs, func(i int) string {
			seed, w, load := *firstSeed+uint64(i), larkspur(b), *peak
			if name == "generated" {
				w = generate(b, simulate.Spec{Seed: seed, Modules: 20 + 10*(i%8), Machines: 2.5 + float64(i%8)/4})
				load *= 0.4
			}
			c := onPackets(w, 20, seed, *spread)
			c.Rate, c.Steered = c.Rate*load, *steered
			s, summary := warmUp(b, c), c.Planner.Summary()
			figures[i] = []float64{
				s.MeanRemote, s.Hops, s.Remote[0], s.RouteHops[0], s.CPU, s.Busiest, s.Peak, float64(len(summary.Shapes)), float64(summary.Starts.Move),
			}
			row := fmt.Sprintf("%d | %s", seed, cells(figures[i]))
			if *verbose {
				row += "\n" + strings.Join(c.Planner.TakeNotes(), "\n")
				for _, shape := range summary.Shapes {
					row += fmt.Sprintf("\n%d %v", shape.Processes, shape.Modules)
				}
			}
			return row
		})
		fmt.Printf("| mean | %s |\n", cells(means(figures)))
	}
}

func means(rows [][]float64) []float64 {
	means := make([]float64, len(rows[0]))
	for _, row := range rows {
		for j, figure := range row {
			means[j] += figure / float64(len(rows))
		}
	}
	return means
}
