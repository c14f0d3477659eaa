package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/planner/simulate"
)

// BenchmarkZoneOutage loses a third of a large fleet of two-core machines for a minute, and brings it back at once.
func BenchmarkZoneOutage(b *testing.B) {
	fleets := []struct{ modules, machines, rate int }{
		{0, 600, 250_000}, {0, 1002, 500_000}, {20, 600, 0}, {80, 600, 0}, {200, 600, 0}, {200, 1002, 0},
	}
	const header = "modules | machines | requests/s | crossing | forecast CPU | busiest survivor | failed, s | module starts | longest step | a status"
	table(header, len(fleets), func(i int) string {
		f, w := fleets[i], larkspur(b)
		if f.modules > 0 {
			w = generate(b, simulate.Spec{Seed: *firstSeed, Modules: f.modules, Machines: 4})
		}
		w.Machine.Cores = 2
		c := inZones(simulate.New(w, f.machines, 1), f.machines/3, f.machines/3, f.machines/3)
		c.Costs, c.Staggered = simulate.Packets, true
		c.Rate = 50 * float64(f.machines)
		serve(b, c, time.Minute)
		c.Rate = float64(f.rate)
		if f.rate == 0 {
			c.Rate = float64(f.machines) * 1e6 / c.Last.CPU // half of the CPU
		}
		c.Run(150 * time.Second)
		began := time.Now()
		before := c.Planner.Summary()
		status, crossed := time.Since(began), crossing(c)
		var failed float64
		var longest time.Duration
		run := func(d time.Duration) {
			c.Leaderless = true // The steps are taken here, to be timed.
			for range d / simulate.Tick {
				machines, began := c.Present(), time.Now()
				c.Plan, _ = c.Planner.Step(c.Now.Add(simulate.Tick), machines, c.Controls)
				longest = max(longest, time.Since(began))
				c.Run(simulate.Tick)
				failed += c.Last.Failed * simulate.Tick.Seconds()
			}
		}
		setDown(c, before.ZoneLoss.Zone, true)
		run(time.Minute)
		peak := c.Last.Peak
		for _, m := range c.Machines {
			if m.Down {
				m.Crash()
				m.Down, m.Withheld = false, true
			}
		}
		run(25 * time.Second)
		for _, m := range c.Machines {
			m.Withheld = false
		}
		run(25 * time.Second)
		outage := longest
		run(90 * time.Second)
		return fmt.Sprintf("%d | %d | %.0f | %.1f%% | %.0f%% | %.0f%% | %.2f | %d | %v | %v", len(w.Modules), f.machines, c.Rate,
			100*crossed, 100*before.ZoneLoss.CPU, 100*peak, failed, c.Planner.Summary().Starts.Move-before.Starts.Move,
			outage.Round(time.Millisecond), status.Round(time.Millisecond))
	})
}

// BenchmarkSurvivors loses each zone in turn during a rollout, at a load that leaves the survivors about 72% busy.
func BenchmarkSurvivors(b *testing.B) {
	for _, each := range []int{7, 8, 20} {
		figures := make([][]float64, *luckRuns)
		table(fmt.Sprint(3*each, " machines | the busiest survivor after 10 s | after 30 s | after 60 s | failed, s | module starts"), len(figures), func(i int) string {
			c := namingKeys(inZones(onPackets(atomicLarkspur(b), 3*each, *firstSeed+uint64(i), 0), each, each, each))
			c.Staggered, c.Rate = true, 0.7*c.Rate
			c.Planner.ScaleEffort(0.3)
			warmUp(b, c)
			c.Controls.Rollout, c.MayLose = true, true
			before := c.Planner.Summary().Starts
			setDown(c, fmt.Sprint("zone", i%3), true)
			var failed float64
			for _, seconds := range []int{10, 20, 30} {
				for range seconds {
					c.Run(time.Second)
					failed += c.Last.Failed
				}
				figures[i] = append(figures[i], c.Last.Peak)
			}
			figures[i] = append(figures[i], failed, float64(c.Planner.Summary().Starts.Move-before.Move))
			return fmt.Sprintf("%d | %s", i, cells(figures[i]))
		})
		fmt.Printf("| mean | %s |\n", cells(means(figures)))
	}
}
