package agent_test

import (
	"context"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
)

// flusher cannot resume, and writes as it closes.
type flusher struct {
	opened context.Context
	closes chan<- error
}

func (f *flusher) Close() { f.closes <- write(f.opened) }

// startFlusher serves version 7. It returns the version of each open, and the result of each Close's write.
func startFlusher(t *testing.T, store kv.Store) (p *process, opens chan uint64, closes chan error) {
	opens, closes = make(chan uint64, 8), make(chan error, 8)
	open := func(ctx context.Context) (*flusher, error) {
		opens <- placewell.Version(ctx)
		return &flusher{context.WithoutCancel(ctx), closes}, nil
	}
	p = start(t, store, module(inner, write, placewell.Resumable()), placewell.Define("flusher", open))
	p.run(control.VersionOrders{Version: 7, Stage: control.Alone}, 0, 1)
	<-opens
	return p, opens, closes
}

func TestAProcessThatHearsLateOfItsStandbyWritesNothing(t *testing.T) {
	store := memory.New()
	p, _, closes := startFlusher(t, store)
	standby := control.VersionOrders{Version: 7, Stage: control.Standby}
	p.Lease(clock.Now())
	must.Pass(t, store.RaiseFloor(t.Context(), 8)) // The manager does so once the machine's lease has ended.
	// Its Close may run before the lease is renewed or after. It must be refused either way.
	p.StepDown(standby)
	p.Lease(1 << 62)
	if <-closes == nil {
		t.Error("its Close wrote")
	}
}

func TestAProcessThatMissedItsStandbyReopensWhenAdopted(t *testing.T) {
	p, opens, closes := startFlusher(t, memory.New())
	p.run(control.VersionOrders{Version: 9, Stage: control.Serving}, 0, 1)
	if err, version := <-closes, <-opens; err == nil || version != 9 {
		t.Errorf("the old replica's write gave %v, and the new one opened for version %d", err, version)
	}
}

func TestADroppedRollbackLeavesNothingOpen(t *testing.T) {
	p, opens, closes := startFlusher(t, memory.New())
	standby := control.VersionOrders{Version: 7, Stage: control.Standby}
	p.run(standby, 0, 1)
	must.Pass(t, <-closes)
	for _, rollback := range []uint64{9, 10} {
		woken := standby
		woken.Wake = rollback
		p.run(woken, 0, 1)
		must.Eventually(t, "it is awake", func() bool { return p.Status().Awake == rollback })
		p.run(standby, 0, 1)
		if version, err := <-opens, <-closes; version != rollback || err == nil || p.Status().Awake != 0 {
			t.Errorf("for rollback %d it opened as version %d, and its write gave %v", rollback, version, err)
		}
	}
}

func TestAStandbyIsAsleepOnlyOnceItsCloseHasWritten(t *testing.T) {
	closes := make(chan error)
	open := func(ctx context.Context) (*flusher, error) { return &flusher{context.WithoutCancel(ctx), closes}, nil }
	p := start(t, memory.New(), module(inner, write, placewell.Resumable()), placewell.Define("flusher", open))
	p.run(control.VersionOrders{Version: 7, Stage: control.Alone}, 0, 1)
	p.run(control.VersionOrders{Version: 7, Stage: control.Standby}, 0, 1)
	if p.Status().Asleep {
		t.Error("it is asleep while a module closes")
	}
	must.Pass(t, <-closes)
	must.Eventually(t, "it is asleep", func() bool { return p.Status().Asleep })
}

func TestAProcessThatIsAdoptedAsItStopsWritesUnderItsNewNumber(t *testing.T) {
	store := memory.New()
	p, _, closes := startFlusher(t, store)
	p.Bequeath(control.VersionOrders{Version: 9, Stage: control.Serving})
	must.Pass(t, store.RaiseFloor(t.Context(), 9))
	p.Stop()
	must.Pass(t, <-closes)
}

func TestWorkThatProvesAnAdoptionWritesUnderTheNewNumber(t *testing.T) {
	store, modules := memory.New(), []placewell.Module{module(inner, write, placewell.Resumable())}
	standby, caller := start(t, store, modules...), start(t, store, modules...)
	caller.connect(standby)
	standby.run(control.VersionOrders{Version: 7, Stage: control.Standby}, 0)
	must.Pass(t, store.RaiseFloor(t.Context(), 8))
	caller.run(control.VersionOrders{Version: 9, Stage: control.Serving})
	must.Have(inner.Call(caller.ctx, nil))(t) // The standby's own orders have yet to come.
}

// A process takes a rollback's number when its cut is logged, which is ahead of the cut itself.
func TestADrainingVersionWritesUntilTheCutOfTheRollbackThatAdoptsIt(t *testing.T) {
	store, opened := memory.New(), make(chan context.Context, 1)
	open := func(ctx context.Context) (struct{}, error) {
		opened <- ctx
		return struct{}{}, nil
	}
	entered, proceed, wrote := make(chan struct{}), make(chan struct{}), make(chan error)
	slow := func(ctx context.Context) error {
		close(entered)
		<-proceed
		return write(ctx)
	}
	p := start(t, store, module(inner, slow, placewell.Resumable()), placewell.Define("background", open, placewell.Resumable()))
	p.run(control.VersionOrders{Version: 7, Stage: control.Alone}, 0, 1)
	background := <-opened
	go func() {
		_, err := inner.Call(p.ctx, nil)
		wrote <- err
	}()
	<-entered
	p.run(control.VersionOrders{Version: 9, Stage: control.Starting}, 0, 1)
	close(proceed)
	must.Pass(t, <-wrote)
	must.Pass(t, write(background))

	must.Pass(t, store.RaiseFloor(t.Context(), 8))
	if write(background) == nil {
		t.Error("the rollback's number took a replaced version past the store before the cut")
	}
	p.run(control.VersionOrders{Version: 9, Stage: control.Serving}, 0, 1)
	must.Pass(t, write(background))
}
