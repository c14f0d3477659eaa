package planner_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/planner/search"
	"github.com/placewell/placewell/internal/manager/planner/simulate"
)

var (
	luckRuns  = flag.Int("runs", 12, "runs of each program in BenchmarkLuck")
	searchers = flag.Int("searchers", 1, "its thorough searches side by side")
)

// BenchmarkLuck warms each program up many times, with reports that differ only by noise, and
// gives the least, the mean and the most of each figure. The busiest machine's CPU sets the best rate.
func BenchmarkLuck(b *testing.B) {
	for _, s := range []scenario{
		{larkspur(b), 8}, {larkspur(b), 12}, {larkspur(b), 20}, {larkspur(b), 150},
		{atomicLarkspur(b), 8}, {atomicLarkspur(b), 20}, {atomicLarkspur(b), 24}, {atomicLarkspur(b), 150},
		{generate(b, simulate.Spec{Seed: *firstSeed, Modules: 30, Machines: 3}), 10},
		{generate(b, simulate.Spec{Seed: *firstSeed + 1, Modules: 70, Machines: 4}), 12},
	} {
		name := fmt.Sprintf("%s on %d machines", s.workload.Name, s.machines)
		if !strings.Contains(name, *only) {
			continue
		}
		const header = "remote calls and hops | the first route's calls | its hops | the second's calls and hops | µs | busiest CPU | shapes | starts"
		figures := make([][]float64, *luckRuns)
		table(name+" | "+header, len(figures), func(i int) string {
			c := onPackets(s.workload, s.machines, *firstSeed+uint64(i), *spread)
			if c.Noise = 0.08; !strings.HasPrefix(s.workload.Name, "larkspur") {
				c.Rate *= 0.7
			}
			if s.workload.Name == "larkspur-atomic" {
				namingKeys(c)
			}
			if s.workload.Name == "larkspur-atomic" && s.machines%3 == 0 {
				inZones(c, s.machines/3, s.machines/3, s.machines/3)
			}
			c.Controls.Searchers = *searchers
			warmUp(b, c)
			c.Run(time.Minute)
			last, summary := meanSecond(c), c.Planner.Summary()
			figures[i] = []float64{
				last.MeanRemote + last.Hops, last.Remote[0], last.RouteHops[0], c.Last.Remote[1] + c.Last.RouteHops[1],
				last.CPU, last.Peak, float64(len(summary.Shapes)), float64(summary.Starts.Move),
			}
			if *verbose {
				return fmt.Sprintf("%d | %s\n%s", i, cells(figures[i]), strings.Join(c.Planner.TakeNotes(), "\n"))
			}
			return fmt.Sprintf("%d | %s", i, cells(figures[i]))
		})
		fmt.Printf("| %s: least, mean, most |", name)
		for j, mean := range means(figures) {
			var column []float64
			for _, row := range figures {
				column = append(column, row[j])
			}
			fmt.Printf(" %.4g, %.4g, %.4g |", slices.Min(column), mean, slices.Max(column))
		}
		fmt.Println()
	}
}

func TestSearchesSideBySideGiveTheBestOfTheirResults(t *testing.T) {
	t.Parallel()
	const searches = 4
	model, current := instance(t, larkspur(t), 8)
	goal, seeds := search.Goal{Current: current, Effort: quick / 4}, seeded(1)
	var scores []float64
	for range searches {
		scores = append(scores, model.Score(search.Improve(model, goal, seeded(seeds.Uint64()))))
	}
	if got := model.Score(search.BestOf(searches, 2, model, goal, seeded(1))); got != slices.Min(scores) || got == slices.Max(scores) {
		t.Errorf("the score is %v, and those of the searches alone are %v", got, scores)
	}
}
