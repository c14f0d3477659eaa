package search

import (
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/manager/planner/layout"
)

// BestOf makes n independent calls of Improve, up to cores of them side by side, and returns the best result. A search ends in one
// of many valleys, and on a nearly full fleet their depths differ by a tenth. A longer one seldom leaves its valley.
func BestOf(n, cores int, model *layout.Model, goal Goal, random *rand.Rand) layout.Layout {
	if n <= 1 {
		return Improve(model, goal, random)
	}
	found, panics := make([]layout.Layout, n), make([]any, n)
	var searches errgroup.Group
	searches.SetLimit(max(cores, 1))
	for i := range found {
		model, random := model.Fork(), rand.New(rand.NewPCG(random.Uint64(), 0))
		searches.Go(func() error {
			defer func() { panics[i] = recover() }()
			found[i] = Improve(model, goal, random)
			return nil
		})
	}
	_ = searches.Wait() // None fails.
	// The manager survives a panic only on the planner's own goroutine.
	if i := slices.IndexFunc(panics, func(p any) bool { return p != nil }); i >= 0 {
		panic(panics[i])
	}
	return goal.judge(model, random).cheapest(model.Score, found...)
}
