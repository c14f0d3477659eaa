package onebox

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// router routes for one process of a box, or with a self of -1 for its gateway.
type router struct {
	box  *Box
	self int
}

func (b *Box) route(layout Layout) {
	holders := make([][]int, len(b.config.Program.Modules))
	for process, modules := range layout {
		for _, module := range modules {
			holders[module] = append(holders[module], process)
		}
	}
	b.holders.Store(&holders)
}

func owner(holders []int, key string) int {
	return holders[xxhash.Sum64String(key)%uint64(len(holders))]
}

func (r router) Owns(module int, key string) bool {
	return owner((*r.box.holders.Load())[module], key) == r.self
}

func (router) Intake(route.Target) float32 { return 1 }

func (r router) Do(_ context.Context, target route.Target, send func(rpc.Coalescing, bool) error) error {
	if intercept := r.box.config.Intercept; intercept != nil && r.self >= 0 {
		return intercept(target.Method, func() error { return r.do(target, send) })
	}
	return r.do(target, send)
}

func (r router) do(target route.Target, send func(rpc.Coalescing, bool) error) error {
	for {
		routes := r.box.holders.Load()
		holders := (*routes)[target.Module]
		process := holders[rand.IntN(len(holders))]
		if target.Keyed {
			process = owner(holders, target.Key)
		}
		// A refusal is worth another try only if the module has moved meanwhile.
		if err := send(rpc.Coalescing{Conn: r.box.conns[process]}, true); !errors.Is(err, outcome.ErrRefused) || routes == r.box.holders.Load() {
			return err
		}
	}
}
