package embedded

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/engine"
)

// fullFor is how long the engine takes no new data after its disk refused some.
const fullFor = time.Second

type txn struct {
	*reader
	ctx   context.Context
	chain *chain
	full  bool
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
	c := e.chain
	if c == nil || c.term != e.status.Term {
		e.clock = rand.Uint64()
	}
	if c == nil || c.term != e.status.Term || !c.prune() {
		c, e.chain = &chain{term: e.status.Term}, nil
	}
	r, err := e.newReader(c.pending)
	if err != nil {
		return nil, err
	}
	if e.chain == nil {
		c.stamp, e.chain = r.held.stamp, c
	}
	return &txn{reader: r, ctx: ctx, chain: c, full: int64(clock.Now()) < e.fullUntil.Load()}, nil
}

func (t *txn) Clock() engine.Reading {
	return engine.Reading{Clock: t.engine.clock, Time: time.Since(t.engine.opened), Lineage: lineageOf(t.chain.term), Era: EraOf(t.engine.status)}
}

func (t *txn) Full() bool { return t.full }

func (t *txn) Abort() {
	t.close()
	<-t.engine.places
}

func (t *txn) Commit(changes engine.Changes, done func(error)) {
	t.CommitAndRelay(changes, nil, func(_ bool, err error) { done(err) })
}

// CommitAndRelay relays only if a commit is sure to be applied, since a follower
// does not look at the stamp first.
func (t *txn) CommitAndRelay(changes engine.Changes, message []byte, done func(relayed bool, err error)) {
	t.close()
	t.engine.noteMisses(t.misses)
	if !t.chain.proven {
		message = nil
	}
	e := t.engine
	next := command{base: t.chain.stamp, stamp: field.AppendUints(nil, rand.Uint64(), rand.Uint64()), Changes: changes}
	submitted, err := e.group.Submit(replica.Proposal{Command: next.encode(), Term: t.chain.term, Reclaims: t.full, Relay: message})
	if err != nil {
		if errors.Is(err, replica.ErrDiskFull) {
			e.fullUntil.Store(int64(clock.Now().Add(fullFor)))
		}
		<-e.places
		done(false, err)
		return
	}
	p := t.chain.extend(&next)
	submitted.Then(t.ctx, func(result any, err error) {
		if rejected, ok := result.(error); ok {
			err = rejected
		}
		p.applied.Store(err == nil)
		p.failed.Store(err != nil)
		<-e.places
		done(err == nil && submitted.Relayed(), err)
	})
}
