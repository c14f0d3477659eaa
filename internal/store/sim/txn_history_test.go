package sim

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/anishathalye/porcupine"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// Transactions work on so many cells, of which the first are records and the others counters. An absent record is 0.
const recordCells, cells = 3, 5

// An action is one call on a cell, with its result.
type action struct {
	verb      string
	cell      int
	number    int64 // that it writes, takes or gives
	saw, most int64
	succeeded bool
	// deferred is set if it goes with the commit.
	deferred bool
}

// replay applies a to the state, and reports whether it would have had its result.
func (a action) replay(state *[cells]int64) bool {
	value := &state[a.cell]
	before := *value
	switch a.verb {
	case "get":
		return before == a.saw
	case "count":
		return a.saw <= before && before <= a.most
	case "put":
		*value = a.number
	case "update":
		*value = a.number
		return before == a.saw
	case "insert":
		if before == 0 {
			*value = a.number
		}
		return before == a.saw && a.succeeded == (before == 0)
	case "give":
		*value += a.number
	case "take":
		if a.succeeded {
			*value -= a.number
		}
		return a.succeeded == (before >= a.number)
	}
	return true
}

// An event is a transaction that was decided, or a call outside any.
type event struct {
	actions []action
	// discarded says that it wrote nothing, and doubtful that it may not have happened.
	discarded, doubtful bool
	// luck chooses how its deferred writes are sent.
	luck uint64
}

// serial is the model of a store that runs one event at a time. A history that is linearizable in it is strictly serializable.
var serial = porcupine.NondeterministicModel{
	Init: func() []any { return []any{[cells]int64{}} },
	Step: func(before, input, _ any) (after []any) {
		e, state := input.(event), before.([cells]int64)
		explained := !slices.ContainsFunc(e.actions, func(a action) bool { return !a.replay(&state) })
		if e.doubtful || explained && e.discarded {
			after = append(after, before)
		}
		if explained && !e.discarded {
			after = append(after, state)
		}
		return after
	},
}

// A txnHistory is what the clients of some cells have done.
type txnHistory struct {
	name           string
	clock, numbers atomic.Int64

	mu     sync.Mutex
	events []porcupine.Operation
	ended  []endedTxn
	broken error
}

// An endedTxn has reached its commit, which also writes its claim.
type endedTxn struct {
	porcupine.Operation
	claim kv.Key
	err   error
}

func (h *txnHistory) key(cell int) kv.Key {
	if cell < recordCells {
		return kv.Key{Space: "cells", Name: fmt.Sprint(h.name, "/", cell)}
	}
	return kv.Key{Space: kv.CounterPrefix + "cells", Name: fmt.Sprint(h.name, "/", cell)}
}

// draw returns an action on one of the given cells. No two write the same number.
func (h *txnHistory) draw(random *rand.Rand, among []int) action {
	a := action{cell: among[random.IntN(len(among))]}
	if a.cell >= recordCells {
		a.verb, a.number = []string{"take", "give"}[random.IntN(2)], 1+random.Int64N(2)
		return a
	}
	a.verb, a.number = []string{"get", "get", "get", "put", "put", "update", "insert"}[random.IntN(7)], h.numbers.Add(1)
	if a.verb == "put" && random.IntN(2) == 0 {
		a.number = 0
	}
	return a
}

func numberIn(r kv.Record) int64 {
	number, _ := strconv.ParseInt(string(r.Value), 10, 64)
	return number
}

func (h *txnHistory) write(a action) kv.Write {
	return kv.Write{Key: h.key(a.cell), Always: a.verb != "insert", Value: strconv.AppendInt(nil, a.number, 10), Delete: a.number == 0}
}

// call runs an action outside any transaction.
func (h *txnHistory) call(ctx context.Context, s kv.Store, a action) (err error) {
	began, key := h.clock.Add(1), h.key(a.cell)
	var r kv.Record
	switch a.verb {
	case "get":
		r, err = s.Get(ctx, key)
		a.saw = numberIn(r)
	case "count":
		a.saw, a.most, err = kv.Txn{}.Count(ctx, s, key)
	case "take":
		a.succeeded, _, err = kv.Txn{}.Take(ctx, s, kv.Writer{}, key, a.number)
	case "give":
		err = kv.Txn{}.Give(ctx, s, kv.Writer{}, key, a.number)
	default:
		a.verb = strings.Replace(a.verb, "update", "put", 1)
		r, a.succeeded, err = s.Swap(ctx, h.write(a))
		a.saw = numberIn(r)
	}
	if errors.Is(err, outcome.ErrRefused) {
		return err
	}
	ended := h.clock.Add(1)
	if err != nil {
		ended, a.succeeded = math.MaxInt64, true
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.events = append(h.events, porcupine.Operation{Input: event{actions: []action{a}, doubtful: err != nil}, Call: began, Return: ended})
	return err
}

// transact runs actions as the transaction of a keyed request. It calls between before each of them, and before the commit.
func (h *txnHistory) transact(ctx context.Context, s kv.Store, e event, between func()) {
	began := h.clock.Add(1)
	claim := kv.Write{Key: kv.Key{Space: "claims", Name: fmt.Sprint(h.name, "/claim/", began)}}
	t := kv.NewTxn(claim.Key.Slot(), uint64(began)<<16|uint64(kv.Slot(h.name)))
	r, _, err := t.BeginWith(ctx, s, claim)
	if err != nil {
		return
	}
	d := kv.Decision{Discard: e.discarded, Writes: []kv.Write{{Key: claim.Key, If: r.Revision, Value: []byte("decided")}}}
	riding := &pillion{Store: s}
	for i := range e.actions {
		if e.actions[i].deferred {
			continue
		}
		between()
		if began%2 == 0 && e.luck == 0 {
			riding.next = h.riderOf(e.actions[i+1:])
		}
		if h.act(ctx, riding, t, &e.actions[i], &d) != nil {
			_ = t.Abort(ctx, s, d.Keys)
			return
		}
	}
	between()
	d.Deferred = h.deferredOf(e.actions)
	err = finish(ctx, s, t, d, e.luck)
	ended := h.clock.Add(1)
	if err == nil && e.luck%5 == 1 {
		h.checkReplay(ctx, s, claim.Key)
	} else if e.luck%5 == 2 {
		_ = t.Abort(ctx, s, d.Keys) // A retry may do so at any time.
	}
	if errors.Is(err, outcome.ErrUnknown) {
		ended, _ = math.MaxInt64, t.Abort(ctx, s, d.Keys)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ended = append(h.ended, endedTxn{porcupine.Operation{Input: e, Call: began, Return: ended}, claim.Key, err})
}

func (h *txnHistory) act(ctx context.Context, s kv.Store, t kv.Txn, a *action, d *kv.Decision) (err error) {
	key, locked := h.key(a.cell), true
	var r kv.Record
	var short kv.Read
	switch a.verb {
	case "get":
		r, locked, err = t.Get(ctx, s, key)
	case "update":
		if r, err = t.Lock(ctx, s, kv.Writer{}, key); err == nil {
			_, _, _, err = t.Swap(ctx, s, h.write(*a))
		}
	case "put", "insert":
		r, a.succeeded, locked, err = t.Swap(ctx, s, h.write(*a))
	case "give":
		err = t.Give(ctx, s, kv.Writer{}, key, a.number)
	case "take":
		a.succeeded, short, err = t.Take(ctx, s, kv.Writer{}, key, a.number)
		r.Revision, locked = short.Mark, a.succeeded
	}
	a.saw = numberIn(r)
	if !locked {
		d.Reads = append(d.Reads, kv.Read{Key: key, Mark: r.Revision})
	} else if !slices.Contains(d.Keys, key) {
		d.Keys = append(d.Keys, key)
	}
	return err
}

// check reads the cells and the claims of a store in which no transaction is left, and judges the history.
func (h *txnHistory) check(ctx context.Context, s kv.Store) (commits int, err error) {
	for cell := range cells {
		a := action{verb: "get", cell: cell}
		if cell >= recordCells {
			a.verb = "count"
		}
		if err := h.call(ctx, s, a); err != nil {
			return 0, err
		}
		if last := h.events[len(h.events)-1].Input.(event).actions[0]; last.verb == "count" && last.saw != last.most {
			return 0, fmt.Errorf("counter %d has no holds, and is from %d to %d", cell, last.saw, last.most)
		}
	}
	for _, t := range h.ended {
		switch r, err := s.Get(ctx, t.claim); {
		case err != nil:
			return 0, err
		case len(r.Value) > 0 && !errors.Is(t.err, outcome.ErrRefused):
			h.events = append(h.events, t.Operation)
			commits++
		case len(r.Value) > 0 || t.err == nil:
			return 0, errors.Join(fmt.Errorf("a claim has %q, which its commit's result denies", r.Value), t.err)
		}
	}
	if h.broken != nil || porcupine.CheckOperations(serial.ToModel(), h.events) {
		return commits, h.broken
	}
	err = errors.New("the history is not strictly serializable")
	for _, e := range h.events {
		err = errors.Join(err, fmt.Errorf("from %d to %d: %+v", e.Call, e.Return, e.Input))
	}
	return commits, err
}
