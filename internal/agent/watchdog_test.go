package agent_test

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/transport/rpc"
)

type noPeers struct{}

func (noPeers) Others(int) ([]*rpc.Conn, bool) { return nil, false }
func (noPeers) Listed() bool                   { return true }

// gatedStore makes reads wait.
type gatedStore struct {
	kv.Store
	gate *sync.RWMutex
}

func (s gatedStore) Get(ctx context.Context, key kv.Key) (kv.Record, error) {
	s.gate.RLock()
	defer s.gate.RUnlock()
	return s.Store.Get(ctx, key)
}

func (p *process) conditions() []notice.Notice {
	return slices.DeleteFunc(p.Status().Notices, notice.Notice.Action)
}

func TestAMethodThatWaitsForTheStoreIsNotBlamed(t *testing.T) {
	t.Parallel()
	var gate sync.RWMutex
	p := start(t, gatedStore{memory.New(), &gate},
		module(outer, func(ctx context.Context) error { _, _, err := counts.Get(ctx, "k"); return err }),
		module(inner, func(context.Context) error { gate.RLock(); defer gate.RUnlock(); return nil }))
	p.run(stage(control.Alone), 0, 1)
	go p.NewWatchdog(noPeers{}).Run(t.Context())
	var wg sync.WaitGroup
	callBoth := func() {
		for _, method := range []placewell.Contract[[]byte, int]{outer, outer, outer, inner, inner, inner} {
			wg.Go(func() {
				if _, err := method.Call(p.ctx, nil); err != nil {
					t.Error(err)
				}
			})
		}
	}
	callBoth()
	wg.Wait()
	gate.Lock()
	callBoth()
	must.Eventually(t, "a stall is reported", func() bool { return len(p.conditions()) > 0 })
	if found := p.conditions(); len(found) != 1 || found[0].Kind != "calls_stalled" || found[0].Module != "inner" {
		t.Errorf("the conditions are %+v", found)
	}
	gate.Unlock()
	wg.Wait()
	must.Eventually(t, "the stall is over", func() bool { return len(p.conditions()) == 0 })
}

func TestFailingBackgroundWorkShowsUntilItSucceeds(t *testing.T) {
	t.Parallel()
	var cured atomic.Bool
	p := start(t, memory.New(), module(inner, write, placewell.Background(func(*empty, context.Context) error {
		if cured.Load() {
			return nil
		}
		return errors.New("no luck")
	})))
	p.run(stage(control.Alone), 0)
	must.Eventually(t, "the failure shows", func() bool {
		found := p.conditions()
		return len(found) == 1 && found[0].Kind == "background_failing" && found[0].Text == "background work is failing: no luck"
	})
	cured.Store(true)
	must.Eventually(t, "the condition is over", func() bool { return len(p.conditions()) == 0 })
	if _, actions := notice.Count(p.Status().Notices); actions["background_restarted"] == 0 {
		t.Error("the restart is not counted")
	}
}

// unheardPeers are other replicas whose answers have yet to arrive.
type unheardPeers struct{ noPeers }

func (unheardPeers) Others(int) ([]*rpc.Conn, bool) { return nil, true }

// On a starved host, the process may take seconds to ask the managers to keep calls away.
func TestAProcessThatKnowsItsCallsSpinTakesNoMore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var spinning atomic.Bool
	var entered atomic.Int32
	const spinners = 16
	p := start(t, memory.New(), module(inner, func(context.Context) error {
		for spins := entered.Add(1) <= spinners; spins && spinning.Load(); {
			runtime.Gosched()
		}
		return nil
	}))
	p.run(stage(control.Alone), 0)
	watchdog := p.NewWatchdog(unheardPeers{})
	must.Have(inner.Call(p.ctx, nil))(t)
	watchdog.Tick(t.Context(), time.Second)

	entered.Store(0)
	spinning.Store(true)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer spinning.Store(false)
	for range spinners {
		calls.Go(func() { _, _ = inner.Call(p.ctx, nil) })
	}
	must.Eventually(t, "every call spins", func() bool { return entered.Load() == spinners })
	must.Eventually(t, "the process has noticed", func() bool {
		watchdog.Tick(t.Context(), time.Second)
		return watchdog.Withdrawn()
	})
	if _, err := inner.Call(p.ctx, nil); !errors.Is(err, placewell.ErrRefused) {
		t.Errorf("another call gave %v", err)
	}
	// The managers have not withdrawn it, as when every replica is overloaded.
	must.Eventually(t, "it takes calls again", func() bool {
		watchdog.Tick(t.Context(), time.Second)
		return call(p.ctx) == nil
	})
}
