package agent_test

import (
	"context"
	"math"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/state"
)

// leaseSpy passes on the lease of each write that a floor could refuse.
type leaseSpy struct {
	kv.Store
	leases chan kv.Lease
}

func (s leaseSpy) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	s.leases <- w.Lease
	return s.Store.Swap(ctx, w)
}

func (s leaseSpy) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if w.Version != 0 {
		s.leases <- w.Lease
	}
	return s.Store.Step(ctx, w, step)
}

func TestEveryWriteBelongsToTheLeaseUnderWhichItBegan(t *testing.T) {
	store := leaseSpy{memory.New(), make(chan kv.Lease, 100)}
	p := start(t, store, module(inner, write))
	p.run(stage(control.Alone), 0)
	for name, work := range map[string]func(context.Context) error{
		"a put":         write,
		"a delete":      func(ctx context.Context) error { return counts.Delete(ctx, "k") },
		"a transaction": func(ctx context.Context) error { return state.Atomically(ctx, write) },
	} {
		must.Pass(t, work(p.ctx))
		p.Lease(0)
		p.Lease(math.MaxInt64)
		for first := true; first || len(store.leases) > 0; first = false {
			if lease := <-store.leases; lease == nil || !lease.Lapsed() {
				t.Errorf("%s could be sent again after a lapse", name)
			}
		}
	}
}

func TestTheLeaseOfAProcessWithAnOnlyReplicaIsExclusive(t *testing.T) {
	store := leaseSpy{memory.New(), make(chan kv.Lease, 100)}
	p := start(t, store, module(inner, write, placewell.MaxReplicas(1)))
	p.run(stage(control.Alone), 0)
	must.Pass(t, call(p.ctx))
	if lease, exclusive := (<-store.leases).(kv.ExclusiveLease); !exclusive || lease.Left() <= 0 {
		t.Error("its write could land at any time")
	}
}
