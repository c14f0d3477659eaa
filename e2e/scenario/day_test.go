//go:build scenarios

package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/need"
	"github.com/placewell/placewell/internal/trial"
	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

var (
	dayLength = flag.Duration("day", 10*time.Minute, "how long the day of BenchmarkADay takes")
	dayPeak   = flag.Float64("day-peak", 8000, "its requests a second at noon")
	dayCores  = flag.String("day-cores", "0.5", "the cores that each of its machines is said to have")
)

const (
	dayZones, nightLoad = 3, 0.3
	// The fleet starts with firstMachines, and may start mostMachines in all.
	firstMachines, mostMachines = 12, 150
	// The eve is at the night's load, and lets the planner make its first layout for the traffic.
	eve = 40 * time.Second
)

// BenchmarkADay has an autoscaler follow placewell_machines_needed, while Larkspur's load goes from 0.3 of its peak to 1 and
// back along a cosine. There are four rollouts. No request may fail, and a fixed fleet of the largest size must cost a third more.
func BenchmarkADay(b *testing.B) {
	const steps = 96
	day := dayLength.Seconds()
	var rollouts []object
	for _, part := range []float64{0.15, 0.35, 0.55, 0.75} {
		rollouts = append(rollouts, rolloutAt(eve.Seconds()+part*day, workload.Same))
	}
	w := edited(b, "larkspur", day, rollouts)
	traffic := w["traffic"].(object)
	mix := traffic["phases"].([]object)[0]["mix"]
	phases := []object{{"seconds": eve.Seconds(), "load": nightLoad, "mix": mix}}
	for i := range steps {
		load := nightLoad + (1-nightLoad)*(1-math.Cos(2*math.Pi*(float64(i)+0.5)/steps))/2
		phases = append(phases, object{"seconds": day / steps, "load": load, "mix": mix})
	}
	traffic["phases"] = phases
	const memoryScale = 0.02
	l := onCluster(b, trial.Settings{File: must.Get(json.Marshal(w)), Machines: firstMachines, Rate: *dayPeak, MemoryScale: memoryScale})
	memory := memoryScale * w["machine"].(object)["module_memory_mib"].(float64)
	l.Managers, l.Zones, l.Out, l.ManagerFlags = 3, dayZones, os.Stdout, []string{"--standby", "15s"}
	l.NodeFlags = []string{"--cores", *dayCores, "--trusted-proxy", "127.0.0.0/8", "--module-memory-mib", fmt.Sprint(memory)}
	var scaler autoscaler
	l.Proxy = func(c *local.Cluster) (string, error) {
		scaler.prepare(c, l.NodeFlags)
		return startProxy(b, c), nil
	}
	r := judge(b, l, func(ctx context.Context, _ *fault.Injector) error { return scaler.run(ctx, *dayLength) })
	saved := 1 - scaler.machineSeconds/(float64(scaler.largest)*day)
	b.ReportMetric(100*saved, "%-saved")
	fmt.Printf("The fleet had %.1f machines on average and %d at most, which saves %.1f%%. %d requests were not done.\n",
		scaler.machineSeconds/day, scaler.largest, 100*saved, r.NotDone)
	if r.NotDone > 0 || saved < 0.25 {
		b.Fail()
	}
}

// startProxy runs the shipped HAProxy file with `placewell haproxy`, and returns its URL once it serves.
func startProxy(t testing.TB, c *local.Cluster) string {
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		need.Missing(t, err)
	}
	address := c.NewMember("node", "proxy").Address
	proxy := must.Have(c.StartProxy(haproxy, "../../deploy/haproxy.cfg", address))(t)
	t.Cleanup(proxy.Close)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must.Pass(t, proxy.AwaitPlan(ctx, firstMachines))
	return "http://" + address
}

// An autoscaler knows only the metric. It starts machines with new names and empty disks, and stops the oldest with SIGTERM.
type autoscaler struct {
	cluster *local.Cluster
	// running and spare are by zone.
	running, spare [dayZones][]*local.Member
	// A machine is paid for from its start until its node has exited.
	machineSeconds float64
	largest        int
}

func (a *autoscaler) prepare(c *local.Cluster, flags []string) {
	a.cluster = c
	for i := range mostMachines {
		if i < firstMachines {
			a.running[i%dayZones] = append(a.running[i%dayZones], c.Machines[i])
			continue
		}
		m := c.NewMember("node", fmt.Sprint("machine", i+1), flags...)
		m.PutInZone(i, dayZones)
		c.Machines, a.spare[i%dayZones] = append(c.Machines, m), append(a.spare[i%dayZones], m)
	}
}

var machinesNeeded = regexp.MustCompile(`(?m)^placewell_machines_needed (\d+)$`)

// needed returns 0 if no manager has the metric.
func (a *autoscaler) needed() (machines int) {
	for _, m := range a.cluster.Managers {
		response, err := client.Get("http://" + m.Metrics + "/metrics")
		if err != nil {
			continue
		}
		page, _ := io.ReadAll(response.Body) // A page that breaks off may lack the metric.
		response.Body.Close()
		if found := machinesNeeded.FindSubmatch(page); found != nil {
			machines = must.Get(strconv.Atoi(string(found[1])))
		}
	}
	return machines
}

// run keeps the fleet at the metric's highest value of the day's last hour.
func (a *autoscaler) run(ctx context.Context, day time.Duration) error {
	var stopping errgroup.Group
	recent := []int{firstMachines}
	paid, exited := firstMachines, make(chan struct{}, mostMachines)
	if err := synth.Sleep(ctx, eve); err != nil {
		return err
	}
	began := time.Now()
	for last := began; last.Sub(began) < day && synth.Sleep(ctx, time.Second) == nil; {
		a.machineSeconds += float64(paid) * time.Since(last).Seconds()
		for last = time.Now(); len(exited) > 0; paid-- {
			<-exited
		}
		needed := a.needed()
		if needed == 0 {
			continue
		}
		recent = append(recent[max(0, len(recent)+1-int(day/24/time.Second)):], needed)
		perZone := slices.Max(recent) / dayZones
		if perZone != len(a.running[0]) {
			fmt.Printf("%7.1fs  scaling from %d to %d machines\n", last.Sub(began).Seconds(), dayZones*len(a.running[0]), dayZones*perZone)
		}
		a.largest = max(a.largest, dayZones*perZone)
		for z := range dayZones {
			for ; len(a.running[z]) < perZone; paid++ {
				if len(a.spare[z]) == 0 {
					return errors.New("the autoscaler has started too many machines")
				}
				if err := a.spare[z][0].Start(); err != nil {
					return err
				}
				a.running[z], a.spare[z] = append(a.running[z], a.spare[z][0]), a.spare[z][1:]
			}
			for ; len(a.running[z]) > perZone; a.running[z] = a.running[z][1:] {
				m := a.running[z][0]
				stopping.Go(func() error {
					defer func() { exited <- struct{}{} }()
					return m.Stop()
				})
			}
		}
	}
	return stopping.Wait()
}
