package planner_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/planner/simulate"
)

var (
	rampMachines = flag.Int("machines", 600, "the machines of the ramp")
	shuffle      = flag.Bool("shuffle", false, "list modules in a random order")
	network      = flag.Float64("network", 2, "multiplies the CPU of calls")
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
			fmt.Printf("%4.0f s, load %3.0f%%: %.2f remote calls, %.2f a booking, %.2f hops, busiest %.2f, %.0f µs, %.1f%% fail, %d starts\n",
				c.Now.Sub(start).Seconds(), 100*load,
				c.Last.MeanRemote, c.Last.Remote[0], c.Last.Hops, c.Last.Busiest,
				c.Last.CPU, 100*c.Last.Failed, c.Planner.Summary().Starts.Move)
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

// BenchmarkSmallFleets follows a first deploy at half load, and then a lasting shift.
func BenchmarkSmallFleets(b *testing.B) {
	list := []scenario{{larkspur(b), 6}, {larkspur(b), 12}, {larkspur(b), 24}, {larkspur(b), 60}}
	for i := range 12 {
		list = append(list, scenario{
			generate(b, simulate.Spec{Seed: *firstSeed + uint64(i), Modules: 15 + 8*i, Machines: 2 + float64(i)/4}),
			8 + 4*(i%4),
		})
	}
	const header = "workload | machines | first remote calls | seconds of requests lost | at 60 s: remote calls | busiest | starts by 120 s" +
		" | 60 s after a shift: remote calls | busiest | starts by 120 s"
	figures := make([][]float64, len(list))
	table(header, len(list), func(i int) string {
		if *shuffle {
			list[i].workload = shuffled(b, list[i].workload)
		}
		c := simulate.New(list[i].workload, list[i].machines, *firstSeed)
		c.Network, c.Rate = *network, c.Rate**load/2
		blind, lost := serve(b, c, time.Second).Last.MeanRemote, 0.0
		for range 60 {
			c.Run(time.Second)
			lost += c.Last.Failed
		}
		minute := c.Last
		c.Run(time.Minute)
		starts := c.Planner.Summary().Starts.Move
		c.SetPhase(len(c.Workload.Traffic.Phases) - 1)
		c.Run(time.Minute)
		shifted := c.Last
		c.Run(time.Minute)
		figures[i] = []float64{
			blind, lost, minute.MeanRemote, minute.Busiest, float64(starts),
			shifted.MeanRemote, shifted.Busiest, float64(c.Planner.Summary().Starts.Move - starts),
		}
		return fmt.Sprintf("%s | %d | %s", c.Workload.Name, len(c.Machines), cells(figures[i]))
	})
	fmt.Printf("| mean | | %s |\n", cells(means(figures)))
}

func cells(figures []float64) string {
	var texts []string
	for _, figure := range figures {
		texts = append(texts, fmt.Sprintf("%.4g", figure))
	}
	return strings.Join(texts, " | ")
}
