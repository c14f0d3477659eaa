package table_test

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
)

type verb int

const (
	get verb = iota
	put
	remove
	add
	take   // subtracts one, fails at zero, and deletes a record that would reach it
	settle // leaves an existing record as it is
)

const absent = -1

var errEmpty = errors.New("empty")

type request struct {
	verb  verb
	value int
}

type reply struct {
	value          int
	empty, unknown bool
}

// step is the meaning of a request, for the model and for update functions.
func (r request) step(n int) (next int, result reply) {
	switch {
	case r.verb == get:
		return n, reply{value: n}
	case r.verb == put:
		return r.value, reply{}
	case r.verb == remove, r.verb == take && n == 1:
		return absent, reply{}
	case r.verb == add:
		n = max(n, 0) + 1
	case n <= 0:
		return n, reply{empty: true}
	case r.verb == take:
		n--
	}
	return n, reply{value: n}
}

// perform makes a request of a table whose values wrap and unwrap counts.
func perform[T any](ctx context.Context, t *state.Table[T], r request, wrap func(int) T, unwrap func(T) int) (reply, error) {
	count := func(v T, exists bool) int {
		if !exists {
			return absent
		}
		return unwrap(v)
	}
	switch r.verb {
	case get:
		v, exists, err := t.Get(ctx, "k")
		return reply{value: count(v, exists)}, err
	case put:
		return reply{}, t.Put(ctx, "k", wrap(r.value))
	case remove:
		return reply{}, t.Delete(ctx, "k")
	}
	v, err := t.Update(ctx, "k", func(v *T, exists bool) error {
		next, result := r.step(count(*v, exists))
		if *v = wrap(next); result.empty {
			return errEmpty
		} else if next == absent {
			return state.ErrDelete
		}
		return nil
	})
	if errors.Is(err, errEmpty) {
		return reply{empty: true}, nil
	}
	return reply{value: unwrap(v)}, err
}

// An operation of unknown outcome never returns, so it may take effect at any
// time: last of all, if it never did.
var counterModel = porcupine.Model{
	Init: func() any { return absent },
	Step: func(n, input, output any) (bool, any) {
		next, want := input.(request).step(n.(int))
		return output.(reply).unknown || output == want, next
	},
}

type witness struct{ saw bool }

func (w *witness) SawUnknown() { w.saw = true }

type history struct {
	clock      atomic.Int64
	mu         sync.Mutex
	operations []porcupine.Operation
}

func anyRequest(r *rand.Rand) request {
	return request{[]verb{get, get, put, remove, add, add, add, take, take, take, settle}[r.IntN(11)], 100 * r.IntN(50)}
}

func (h *history) client(ctx context.Context, t *testing.T, r *rand.Rand, isGreen bool, draw func(*rand.Rand) request) {
	for range 6 {
		time.Sleep(time.Duration(r.IntN(6000)) * time.Microsecond)
		var w witness
		patience := time.Minute
		if r.IntN(12) == 0 {
			patience = time.Duration(r.IntN(5000)) * time.Microsecond
		}
		ctx, cancel := context.WithTimeout(context.WithValue(ctx, outcome.WitnessKey{}, &w), patience)
		input := draw(r)
		op := porcupine.Operation{Input: input, Call: h.clock.Add(1)}
		var output reply
		var err error
		if isGreen {
			output, err = perform(ctx, green, input,
				func(n int) tenths { return tenths{n * 10} }, func(t tenths) int { return t.Tenths / 10 })
		} else {
			output, err = perform(ctx, blue, input, func(n int) int { return n }, func(n int) int { return n })
		}
		op.Output, op.Return = output, h.clock.Add(1)
		cancel()
		switch refused, unknown := errors.Is(err, outcome.ErrRefused), errors.Is(err, outcome.ErrUnknown); {
		case unknown != w.saw, err != nil && refused == unknown:
			t.Errorf("got %v, and the witness saw an unknown outcome: %v", err, w.saw)
		case refused:
			continue
		case unknown:
			op.Output, op.Return = reply{unknown: true}, math.MaxInt64
		}
		h.mu.Lock()
		h.operations = append(h.operations, op)
		h.mu.Unlock()
	}
}

// sometimesWrong guesses the right revision, but often the last guess's value.
func (n *network) sometimesWrong() func(kv.Record) kv.Record {
	var last []byte
	return func(r kv.Record) kv.Record {
		n.mu.Lock()
		defer n.mu.Unlock()
		if last != nil && n.random.IntN(2) == 0 {
			r.Value = last
		}
		last = r.Value
		return r
	}
}

func TestTwoVersionsAreLinearizableUnderFaults(t *testing.T) {
	for seed := range uint64(400) {
		var h history
		bubble.Test(t, func(t *testing.T) {
			store := newNetwork(seed)
			store.oneWay, store.jitter, store.faults = 100*time.Microsecond, 2*time.Millisecond, float64(seed%3)*0.06
			if seed%4 > 0 {
				store.guess = store.sometimesWrong()
			}
			var clients sync.WaitGroup
			for p := range uint64(3) {
				ctx := process(t, table.Config{Store: store})
				for c := range 3 - p {
					clients.Go(func() { h.client(ctx, t, rand.New(rand.NewPCG(seed, 1+3*p+c)), (p+seed)%2 == 0, anyRequest) })
				}
			}
			clients.Wait()
			time.Sleep(time.Second) // for writers whose callers have all left
			store.late.Wait()
		})
		if !porcupine.CheckOperations(counterModel, h.operations) {
			t.Fatalf("seed %d is not linearizable: %+v", seed, h.operations)
		}
	}
}
