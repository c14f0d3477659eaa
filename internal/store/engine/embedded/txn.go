package embedded

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/clock"
	"github.com/placewell/placewell/internal/kv/field"
	"github.com/placewell/placewell/internal/outcome"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/engine"
)

// fullFor is how long the engine takes no new data after its disk refused some.
const fullFor = time.Second

// A proposal is a transaction that is being committed.
type proposal struct {
	rows            []engine.Row
	stamp           []byte
	applied, failed atomic.Bool
}

type txn struct {
	*reader
	ctx  context.Context
	base []byte // the stamp of the state that it sees
	full bool
}

// Begin implements engine.Engine.
func (e *Engine) Begin(ctx context.Context) (engine.Txn, error) {
	select {
	case e.places <- struct{}{}:
	case <-ctx.Done():
		return nil, outcome.Refused("earlier batches have not committed: %w", ctx.Err())
	}
	t, err := e.begin(ctx)
	if err != nil {
		<-e.places
		return nil, err
	}
	return t, nil
}

func (e *Engine) begin(ctx context.Context) (*txn, error) {
	select {
	case <-e.statusChanged:
		e.status, e.statusChanged = e.group.Status()
	default:
	}
	if !e.status.Leading {
		return nil, outcome.Refused("%w", &replica.NotLeader{Leader: e.status.Leader})
	}
	// Proposals are dropped before the state is opened, so that it shows them.
	for i, p := range slices.Backward(e.pending) {
		if p.failed.Load() {
			e.pending = nil
			break
		}
		if p.applied.Load() {
			e.pending = slices.Delete(e.pending, 0, i+1)
			break
		}
	}
	r, err := e.newReader(e.pending)
	if err != nil {
		return nil, err
	}
	t := &txn{reader: r, ctx: ctx, full: int64(clock.Now()) < e.fullUntil.Load()}
	if len(e.pending) > 0 {
		t.base = e.pending[len(e.pending)-1].stamp
		return t, nil
	}
	stamps, err := r.Get([]string{stampKey})
	if err != nil {
		r.close()
		return nil, err
	}
	t.base = stamps[0]
	return t, nil
}

func (t *txn) Clock() engine.Reading {
	return engine.Reading{Clock: t.engine.clock, Time: time.Duration(clock.Now())}
}

func (t *txn) Full() bool { return t.full }

func (t *txn) Abort() {
	t.close()
	<-t.engine.places
}

func (t *txn) Commit(changes engine.Changes, done func(error)) {
	t.close()
	e := t.engine
	p := &proposal{rows: changes.Rows, stamp: field.AppendUints(nil, rand.Uint64(), rand.Uint64())}
	encoded := (&command{base: t.base, stamp: p.stamp, Changes: changes}).encode()
	submitted, err := e.group.Submit(replica.Proposal{Command: encoded, Reclaims: t.full})
	if err != nil {
		if errors.Is(err, replica.ErrDiskFull) {
			e.fullUntil.Store(int64(clock.Now().Add(fullFor)))
		}
		<-e.places
		done(err)
		return
	}
	e.pending = append(e.pending, p)
	go func() {
		result, err := submitted.Wait(t.ctx)
		if rejected, ok := result.(error); ok {
			err = rejected
		}
		p.applied.Store(err == nil)
		p.failed.Store(err != nil)
		<-e.places
		done(err)
	}()
}
