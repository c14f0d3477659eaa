package planner_test

import (
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/planner/layout"
	"github.com/placewell/placewell/internal/manager/planner/search"
	"github.com/placewell/placewell/internal/manager/planner/simulate"
	"github.com/placewell/placewell/internal/trial/workload"
)

var (
	upsetSeeds = flag.Int("upsets", 8, "seeds of random upsets to try")
	only       = flag.String("only", "", "compare strategies only on workloads with this in their name")
	load       = flag.Float64("load", 1, "multiplies the requests of a cold start")
	firstSeed  = flag.Uint64("seed", 5000, "the first seed of the benchmarks' generated workloads")
)

// table prints n rows of a Markdown table, which it works out side by side.
func table(header string, n int, row func(i int) string) {
	rows, limit := make([]string, n), make(chan struct{}, 8)
	var wg sync.WaitGroup
	for i := range rows {
		wg.Go(func() {
			limit <- struct{}{}
			rows[i] = row(i)
			<-limit
		})
	}
	wg.Wait()
	fmt.Printf("\n| %s |\n", header)
	for _, row := range rows {
		fmt.Printf("| %s |\n", row)
	}
}

// BenchmarkOptimum compares the search with trying every layout.
func BenchmarkOptimum(b *testing.B) {
	sizes := [][2]int{{8, 3}, {9, 3}, {7, 4}, {6, 5}}
	table("modules | machines | instances | optimal | within 5% | worst", len(sizes), func(i int) string {
		const instances = 15
		modules, machines := sizes[i][0], sizes[i][1]
		optimal, near, worst := 0, 0, 1.0
		for seed := *firstSeed; seed < *firstSeed+instances; seed++ {
			model, start := instance(b, generate(b, simulate.Spec{Seed: seed, Modules: modules, Machines: 2.2}), machines)
			ratio := model.Score(search.Improve(model, search.Goal{Current: start, Effort: 1}, seeded(seed))) / optimum(model)
			if worst = max(worst, ratio); ratio < 1.0001 {
				optimal++
			}
			if ratio <= 1.05 {
				near++
			}
		}
		return fmt.Sprintf("%d | %d | %d | %d | %d | +%.1f%%", modules, machines, instances, optimal, near, 100*(worst-1))
	})
}

type scenario struct {
	workload *workload.Workload
	machines int
}

func scenarios(b *testing.B) []scenario {
	list := []scenario{{larkspur(b), 12}, {larkspur(b), 60}, {larkspur(b), 600}}
	for i, size := range []struct {
		modules  int
		fill     float64
		machines int
	}{{10, 2, 12}, {20, 2.5, 20}, {30, 3, 30}, {45, 4, 60}, {70, 4, 60}, {100, 6, 100}, {150, 8, 300}, {200, 6, 100}, {200, 12, 1000}} {
		list = append(list, scenario{
			generate(b, simulate.Spec{Seed: *firstSeed + uint64(i), Modules: size.modules, Machines: size.fill}),
			size.machines,
		})
	}
	return list
}

// BenchmarkDisjoint compares one search with a long one for disjoint groups.
func BenchmarkDisjoint(b *testing.B) {
	list := scenarios(b)
	table("workload | machines | score | remote calls | hops | disjoint: score | remote calls | hops", len(list), func(i int) string {
		model, start := instance(b, list[i].workload, list[i].machines)
		ours, disjoint := search.Improve(model, search.Goal{Current: start, Effort: 1}, seeded(1)), bestDisjoint(model, 24, 110)
		row := fmt.Sprintf("%s | %d", list[i].workload.Name, list[i].machines)
		for _, l := range []layout.Layout{ours, disjoint} {
			calls, hops := remoteCalls(model, l)
			row += fmt.Sprintf(" | %.2f | %.2f | %.2f", model.Score(l), calls, hops)
		}
		return row
	})
}

// BenchmarkColdStart shows each workload a minute after its first deploy, and later.
func BenchmarkColdStart(b *testing.B) {
	list := scenarios(b)
	table("workload | machines | ready | first remote calls | at 60 s | hops | busiest | at 180 s | busiest | starts after 60 s",
		len(list), func(i int) string {
			c := simulate.New(list[i].workload, list[i].machines, 1)
			c.Rate *= *load
			start := c.Now
			blind := serve(b, c, time.Second).Last
			c.Run(time.Minute - c.Now.Sub(start))
			minute, starts := c.Last, c.Planner.Summary().Starts.Move
			c.Run(2 * time.Minute)
			return fmt.Sprintf("%s | %d | %.0f s | %.1f | %.2f | %.2f | %.2f | %.2f | %.2f | %d",
				c.Workload.Name, len(c.Machines), c.ReadyAt.Sub(start).Seconds(),
				blind.MeanRemote, minute.MeanRemote, minute.Hops, minute.Busiest,
				c.Last.MeanRemote, c.Last.Busiest, c.Planner.Summary().Starts.Move-starts)
		})
}

// BenchmarkPlan times the search and the assignment for 200 modules on 1,000 machines.
func BenchmarkPlan(b *testing.B) {
	w := generate(b, simulate.Spec{Seed: *firstSeed, Modules: 200, Machines: 12})
	c := newCluster(w, 1000, 1)
	c.Controls.Frozen = true
	serve(b, c, 10*time.Second).Planner.ScaleEffort(1)
	b.Run("search", func(b *testing.B) {
		for b.Loop() {
			c.Planner.Seek()
		}
	})
	b.Run("step with no news", func(b *testing.B) {
		machines := c.Present()
		for b.Loop() {
			c.Planner.Step(c.Now, machines, c.Controls)
		}
	})
}

const restless = "restless"

var strategies = []struct {
	name string
	use  func(c *simulate.Cluster)
}{
	{"frozen", func(c *simulate.Cluster) { c.Controls.Frozen = true }},
	{restless, func(c *simulate.Cluster) { c.Planner.UseRestless() }},
	{"eager", func(c *simulate.Cluster) { c.Planner.UseEager() }},
	{"threshold and dwell", func(c *simulate.Cluster) { c.Planner.UseDwell(0.05, 20) }},
	{"plain rent or buy", func(c *simulate.Cluster) { c.Planner.UsePlainRentOrBuy() }},
	{"ours", func(*simulate.Cluster) {}},
}

// pattern says whether the second mix is in force, from the time and the moves
// that have ended so far.
type pattern struct {
	name  string
	other func(second, moves int) bool
}

func oscillation(period int) pattern {
	return pattern{fmt.Sprintf("period %d s", period), func(second, _ int) bool { return second%period < period/2 }}
}

var patterns = []pattern{
	{"steady", func(int, int) bool { return false }},
	{"10 s bursts", func(second, _ int) bool { return second%30 < 10 }},
	oscillation(2), oscillation(20), oscillation(60), oscillation(120), oscillation(300),
	{"flips after each move", func(_, moves int) bool { return moves%2 == 0 }},
	{"lasting shift", func(int, int) bool { return true }},
}

// BenchmarkStrategies runs each way of deciding on the same ten minutes of traffic,
// and prints the first route's p99 in milliseconds and the module starts.
func BenchmarkStrategies(b *testing.B) {
	for _, each := range []struct {
		workload *workload.Workload
		phase    int
		load     float64 // enough to keep the machines about half busy
	}{{larkspur(b), shiftedMix, 1.9}, {generate(b, simulate.Spec{Seed: *firstSeed, Modules: 40, Machines: 3.5}), 1, 0.8}} {
		header := each.workload.Name
		if !strings.Contains(header, *only) {
			continue
		}
		for _, strategy := range strategies {
			header += " | " + strategy.name
		}
		table(header, len(patterns), func(i int) string {
			row := patterns[i].name
			for _, strategy := range strategies {
				c := simulate.New(each.workload, 60, 1)
				c.Rate *= each.load
				serve(b, c, 90*time.Second).Planner.ScaleEffort(0.1)
				strategy.use(c)
				p99, starts := follow(c, patterns[i], each.phase, strategy.name == restless)
				row += fmt.Sprintf(" | %.1f / %d", p99, starts)
			}
			return row
		})
	}
}

func follow(c *simulate.Cluster, p pattern, phase int, replace bool) (p99 float64, starts uint64) {
	c.Latencies, starts = nil, c.Planner.Summary().Starts.Move
	moves, moving := 0, false
	for second := range 600 {
		if c.SetPhase(0); p.other(second, moves) {
			c.SetPhase(phase)
		}
		if c.Run(time.Second); replace && second%2 == 0 {
			c.Planner.Replace()
		}
		if moving && !c.Planner.Moving() {
			moves++
		}
		moving = c.Planner.Moving()
	}
	return c.P99(), c.Planner.Summary().Starts.Move - starts
}

// BenchmarkApart forces Larkspur's chattiest pair apart, and then lets it be.
func BenchmarkApart(b *testing.B) {
	c := serve(b, simulate.New(larkspur(b), 60, 1), time.Minute)
	fmt.Println("\n| after a minute | remote calls a booking | p99 ms |")
	for _, apart := range [][][2]string{nil, {{"pricing", "tariffs"}}, nil} {
		c.Controls.Apart = apart
		c.Run(time.Minute)
		c.Latencies = nil
		c.Run(time.Minute)
		fmt.Printf("| apart: %v | %.2f | %.1f |\n", apart, c.Last.Remote[0], c.P99())
	}
}
