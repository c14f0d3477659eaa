package planner_test

import (
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/planner/simulate"
)

var (
	rampMachines = flag.Int("machines", 600, "the machines of the ramp")
	trickle      = flag.Duration("trickle", 20*time.Second, "how long a few requests come before the ramp")
)

// measuredCosts gives c the costs seen on real one-core machines.
func measuredCosts(c *simulate.Cluster) *simulate.Cluster {
	c.Network, c.Idle, c.Touch = 3.2, 0.02, 0.006
	return c
}

// BenchmarkRamp deploys Larkspur cold, raises the load in steps, and deploys it again.
func BenchmarkRamp(b *testing.B) {
	c := measuredCosts(simulate.New(larkspur(b), *rampMachines, *firstSeed))
	peak, start := c.Rate, c.Now
	c.Rate = 2
	serve(b, c, *trickle)
	watch := func(load float64, seconds int) {
		c.Rate = load * peak
		for range seconds / 10 {
			c.Run(10 * time.Second)
			for _, note := range c.Planner.TakeNotes() {
				fmt.Println("     ", note)
			}
			fmt.Printf("%4.0f s, load %3.0f%%: %.2f remote calls, %.2f a booking, %.2f hops, busiest %.2f, %.0f µs, %.1f%% fail, %d starts\n", c.Now.Sub(start).Seconds(), 100*load,
				c.Last.MeanRemote, c.Last.Remote[0], c.Last.Hops, c.Last.Busiest, c.Last.CPU, 100*c.Last.Failed, c.Planner.Summary().Starts.Move)
		}
	}
	watch(0.1, 90)
	for _, load := range []float64{0.25, 0.5, 0.75, 1} {
		watch(load, 40)
	}
	c.Deploy(c.Workload, c.Planner.State())
	deployed := c.Now
	serve(b, c, 0)
	fmt.Printf("the next version is ready after %v, with %d starts\n", c.ReadyAt.Sub(deployed), c.Planner.Summary().Starts.Initial)
	watch(1, 40)
}

// BenchmarkFirstMinute shows what the first, blind layout and the way out of it cost.
func BenchmarkFirstMinute(b *testing.B) {
	list := []scenario{{larkspur(b), 6}, {larkspur(b), 12}, {larkspur(b), 24}, {larkspur(b), 60}}
	for i := range 12 {
		list = append(list, scenario{generate(b, simulate.Spec{Seed: *firstSeed + uint64(i), Modules: 15 + 8*i, Machines: 2 + float64(i)/4}), 8 + 4*(i%4)})
	}
	var mu sync.Mutex
	var sums [6]float64
	table("workload | machines | first remote calls | seconds with failures | seconds of requests lost | remote calls at 60 s | busiest | starts", len(list), func(i int) string {
		c := simulate.New(list[i].workload, list[i].machines, 1)
		c.Network, c.Rate = 2, c.Rate**load/2
		blind := serve(b, c, time.Second).Last.MeanRemote
		var failing, lost float64
		for range 60 {
			if c.Run(time.Second); c.Last.Failed > 0.01 {
				failing, lost = failing+1, lost+c.Last.Failed
			}
		}
		starts := float64(c.Planner.Summary().Starts.Move)
		mu.Lock()
		defer mu.Unlock()
		for j, figure := range []float64{blind, failing, lost, c.Last.MeanRemote, c.Last.Busiest, starts} {
			sums[j] += figure / float64(len(list))
		}
		return fmt.Sprintf("%s | %d | %.1f | %.0f | %.1f | %.2f | %.2f | %.0f", c.Workload.Name, len(c.Machines), blind, failing, lost, c.Last.MeanRemote, c.Last.Busiest, starts)
	})
	fmt.Printf("means: %.2f\n", sums)
}
