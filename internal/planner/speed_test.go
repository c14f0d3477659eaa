package planner_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/planner/simulate"
	"github.com/placewell/placewell/internal/trial/workload"
)

var (
	spread  = flag.Float64("spread", 0, "machines' costs range over this part of the mean, each way")
	peak    = flag.Float64("peak", 1.1, "the share of the workload's peak at the end of a warm-up")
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
func warmUp(t testing.TB, c *simulate.Cluster) (mean simulate.Second) {
	const seconds = 20
	rate := c.Rate
	c.Rate = 0.15 * rate
	serve(t, c, 30*time.Second).Rate = 0.5 * rate
	c.Run(15 * time.Second)
	c.Rate = rate
	c.Run(15 * time.Second)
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

// BenchmarkPackets warms up Larkspur on 16 seeds, and 8 generated programs, on 20 separate machines.
func BenchmarkPackets(b *testing.B) {
	const header = "seed | remote calls | hops | the first route's calls | hops | µs | busiest | its CPU | shapes | starts"
	for name, runs := range map[string]int{"larkspur": 16, "generated": 8} {
		if !strings.Contains(name, *only) {
			continue
		}
		figures := make([][]float64, runs)
		table(name+", "+header, runs, func(i int) string {
			seed, w, load := *firstSeed+uint64(i), larkspur(b), *peak
			if name == "generated" {
				w = generate(b, simulate.Spec{Seed: seed, Modules: 20 + 10*i, Machines: 2.5 + float64(i)/4})
				load *= [...]float64{0.45, 0.45, 0.45, 0.45, 0.45, 0.45, 0.45, 0.45}[i]
			}
			c := onPackets(w, 20, seed, *spread)
			c.Rate *= load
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
