package placewelltest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/onebox"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
)

// A Layout says where modules run. Its processes are agents in the test's own
// process, which talk over the real transport.
type Layout string

const (
	// Together puts every module, and the test, in one process.
	Together Layout = "together"
	// Apart gives every module, and the test, a process of its own.
	Apart Layout = "apart"
	// Shifting gives each module one or two replicas in three processes, and moves
	// them all the time. What a module keeps only in memory is soon lost.
	Shifting Layout = "shifting"
)

const (
	shiftingProcesses = 3
	shiftEvery        = 2 * time.Millisecond
)

func chooseSeed(t testing.TB, seed uint64) uint64 {
	if seed != 0 {
		return seed
	}
	seed = rand.Uint64() | 1
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("placewelltest: Config.Seed was %d", seed)
		}
	})
	return seed
}

type placer struct {
	modules []control.Module
	random  *rand.Rand
}

func newPlacer(modules []control.Module, seed uint64) *placer {
	return &placer{modules, rand.New(rand.NewPCG(seed, 0))}
}

// first returns the layout to start with. The test is in its first process.
func (p *placer) first(layout Layout) (onebox.Layout, error) {
	switch layout {
	case Together:
		return onebox.Together(len(p.modules)), nil
	case Apart:
		apart := onebox.Layout{nil}
		for i := range p.modules {
			apart = append(apart, []int{i})
		}
		return apart, nil
	case Shifting:
		return p.draw(), nil
	}
	return nil, fmt.Errorf("placewelltest: there is no layout %q", layout)
}

func (p *placer) draw() onebox.Layout {
	layout := make(onebox.Layout, shiftingProcesses)
	for i, m := range p.modules {
		// Old and new replicas overlap in a move, and both count against a limit.
		places := p.random.Perm(shiftingProcesses)[:1+p.random.IntN(2)]
		switch m.MaxReplicas {
		case 1:
			places = []int{i % shiftingProcesses}
		case 2:
			places = places[:1]
		}
		for _, process := range places {
			layout[process] = append(layout[process], i)
		}
	}
	return layout
}

// shift moves modules until the test ends.
func (p *placer) shift(t testing.TB, box *onebox.Box) {
	for ctx := t.Context(); sleep.For(ctx, shiftEvery); {
		if err := box.Move(ctx, p.draw()); err != nil && ctx.Err() == nil {
			t.Errorf("placewelltest: moving modules: %v", err)
			return
		}
	}
}
