package txn_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

func in(method placewell.Contract[int64, struct{}], steps ...step) step {
	return func(ctx context.Context) error { return call(ctx, method, inTurn(steps...)) }
}

func giving(key string, amount int64) step {
	return func(ctx context.Context) error { return space.Give(ctx, key, amount) }
}

func takingLater(key string, amount int64) step {
	return func(ctx context.Context) error { return space.TakeOrAbort(ctx, key, amount) }
}

// inCalmLayouts runs a body once every process has seen enough calls to send deferred writes along with the next.
func inCalmLayouts(t *testing.T, body func(*testing.T, *placewelltest.Program)) {
	inEachLayout(t, func(t *testing.T, p *placewelltest.Program) {
		calls := inTurn(in(near, in(far)), in(far, in(near)))
		for i := range txn.CalmCalls {
			must.Pass(t, state.Atomically(p.Context(), calls))
			wantTold(t, post(t, p.URL+pathOf(handlerOf(calls)), fmt.Sprint("calm", i)), "done 200")
		}
		body(t, p)
	})
}

func handlerOf(work step) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := work(r.Context()); err != nil {
			placewell.Fail(w, r, err)
		}
	}
}

func TestAMethodsWriteGoesWithTheCommit(t *testing.T) {
	inCalmLayouts(t, func(t *testing.T, p *placewelltest.Program) {
		if strings.HasSuffix(t.Name(), "/shifting") {
			return // A method's calls may so far have stayed in the process.
		}
		for i, key := range []string{"", "key"} {
			unsent := func(ctx context.Context) error { wantSpace(state.Outside(ctx), t, "a", int64(i)); return nil }
			wantTold(t, post(t, p.URL+pathOf(handlerOf(inTurn(in(far, giving("a", 1), in(near)), in(near), unsent))), key), "done 200")
			wantSpace(p.Context(), t, "a", int64(i+1))
		}
	})
}

func TestADeferredShortageIsItsOwnCallersAlone(t *testing.T) {
	inCalmLayouts(t, func(t *testing.T, p *placewelltest.Program) {
		err := state.Atomically(p.Context(), inTurn(giving("a", 1), takingLater("empty", 2), in(far, giving("empty", 1), func(ctx context.Context) error {
			wantError(t, state.Flush(ctx), nil)
			return nil
		})))
		if got, _ := errors.AsType[*state.Shortage](err); got == nil || *got != (state.Shortage{Counter: "space", Key: "empty", Amount: 2}) {
			t.Errorf("the error is %v", err)
		}
		path := p.URL + pathOf(handlerOf(inTurn(giving("a", 1), in(far, takingLater("empty", 1)))))
		for _, key := range []string{"", "key", "key"} {
			wantTold(t, post(t, path, key), "aborted 500")
		}
		wantSpace(p.Context(), t, "a", 0)
		wantSpace(p.Context(), t, "empty", 0)
	})
}

// A call that has always been alone defers its write, and this time a goroutine uses the key meanwhile.
func TestWorkBesideACallAbortsForADeferredWriteAtMostOnce(t *testing.T) {
	take := func(ctx context.Context) error {
		if err := space.Take(ctx, "a", 1); !errors.Is(err, state.ErrNotEnough) {
			return err
		}
		return nil // It commits all the same, so only the runtime can notice that the give was missed.
	}
	for name, c := range map[string]struct{ before, inMethod step }{
		"the method's write": {inTurn(), giving("a", 1)},
		"the caller's write": {giving("a", 1), func(ctx context.Context) error { _, _, err := space.Bounds(ctx, "a"); return err }},
	} {
		t.Run(name, func(t *testing.T) {
			inCalmLayouts(t, func(t *testing.T, p *placewelltest.Program) {
				for try := range 3 {
					err := state.Atomically(p.Context(), inTurn(c.before, func(ctx context.Context) (err error) {
						given, taken := make(chan struct{}), make(chan struct{})
						var beside sync.WaitGroup
						defer beside.Wait()
						beside.Go(func() { <-given; _ = take(ctx); close(taken) })
						return in(far, c.inMethod, func(context.Context) error { close(given); <-taken; return nil })(ctx)
					}))
					if try > 0 || !errors.Is(err, state.ErrAborted) {
						wantError(t, err, nil)
					}
					wantSpace(p.Context(), t, "a", 0)
				}
			})
		})
	}
}

// A ledgerModel is what the keys of a random program should hold.
type ledgerModel struct {
	counters [3]int64
	records  [3]int
	short    bool
}

// draw returns random work in calls up to the given depth, and applies it to the model.
func (m *ledgerModel) draw(t *testing.T, random *rand.Rand, depth int) step {
	var steps []step
	for range random.IntN(4) {
		n, amount := random.IntN(3), 1+random.Int64N(3)
		key, quantity, value := fmt.Sprint("k", n), m.counters[n], m.records[n]
		switch choice := random.IntN(16); {
		case choice < 5 && depth > 0:
			steps = append(steps, in([]placewell.Contract[int64, struct{}]{near, far}[choice%2], m.draw(t, random, depth-1)))
		case choice < 8:
			steps, m.counters[n] = append(steps, giving(key, amount)), quantity+amount
		case choice < 11 && quantity < amount:
			steps, m.short = append(steps, takingLater(key, amount)), true
		case choice < 11:
			steps, m.counters[n] = append(steps, takingLater(key, amount)), quantity-amount
		case choice == 11:
			steps = append(steps, func(ctx context.Context) error { wantSpace(ctx, t, key, quantity); return nil })
		case choice == 12:
			steps, m.records[n] = append(steps, func(ctx context.Context) error { return accounts.Delete(ctx, key) }), 0
		case choice < 15:
			steps, m.records[n] = append(steps, func(ctx context.Context) error { return accounts.Put(ctx, key, int(amount)) }), int(amount)
		default:
			steps, m.records[n] = append(steps, func(ctx context.Context) error { return add(ctx, key, 10) }), value+10
		}
	}
	return inTurn(steps...)
}

func TestDeferringChangesNoResult(t *testing.T) {
	inCalmLayouts(t, func(t *testing.T, p *placewelltest.Program) {
		random, committed := rand.New(rand.NewPCG(1, 2)), ledgerModel{}
		for i := range 400 {
			next := committed
			work := inTurn(next.draw(t, random, 2), next.draw(t, random, 2))
			told := post(t, p.URL+pathOf(handlerOf(work)), []string{"", fmt.Sprint(i)}[i%2])
			if next.short {
				wantTold(t, told, "aborted 500")
			} else {
				wantTold(t, told, "done 200")
				committed = next
			}
			for n := range committed.counters {
				wantSpace(p.Context(), t, fmt.Sprint("k", n), committed.counters[n])
				wantBalances(p.Context(), t, map[string]int{fmt.Sprint("k", n): committed.records[n]})
			}
			if t.Failed() {
				t.Fatalf("program %d went wrong", i)
			}
		}
	})
}

// No other test writes this table, since a Put that finds a record keeps the next ones from being deferred.
var bookings = state.NewTable[int]("bookings")

func TestADeferredPutIsMadeAgainIfItFindsARecord(t *testing.T) {
	inCalmLayouts(t, func(t *testing.T, p *placewelltest.Program) {
		ctx, shifts := p.Context(), strings.HasSuffix(t.Name(), "/shifting")
		for i, key := range []string{"", "key", "", "other key"} {
			for n := range 256 {
				must.Pass(t, state.Atomically(ctx, func(ctx context.Context) error { return bookings.Put(ctx, fmt.Sprint(i, "/", n), 0) }))
			}
			must.Pass(t, bookings.Put(ctx, "old", 1))
			put := func(ctx context.Context) error { return bookings.Put(ctx, "old", 2) }
			unlocked := func(ctx context.Context) error {
				if shifts {
					return nil
				}
				return bookings.Put(state.Outside(ctx), "old", 3)
			}
			work := inTurn(giving("a", 1), in(far, put), unlocked)
			if i >= 2 {
				work = inTurn(put, in(far, giving("a", 1)), unlocked)
			}
			wantTold(t, post(t, p.URL+pathOf(handlerOf(work)), key), "done 200")
			if got, _, err := bookings.Get(ctx, "old"); got != 2 || err != nil {
				t.Errorf("in case %d the record has %d, %v", i, got, err)
			}
			wantSpace(ctx, t, "a", int64(i+1))
		}
	})
}

func TestACommitThatCarriesWritesStillChecksItsReads(t *testing.T) {
	inCalmLayouts(t, func(t *testing.T, p *placewelltest.Program) {
		read := func(ctx context.Context) error { _, _, err := accounts.Get(ctx, "a"); return err }
		spoil := func(ctx context.Context) error { return add(state.Outside(ctx), "a", 1) }
		for i, key := range []string{"", "key"} {
			wantTold(t, post(t, p.URL+pathOf(handlerOf(inTurn(read, in(far, giving("a", 1)), spoil))), key), "aborted 409")
			wantSpace(p.Context(), t, "a", int64(i))
			wantTold(t, post(t, p.URL+pathOf(handlerOf(inTurn(read, in(far, giving("a", 1))))), strings.ToUpper(key)), "done 200")
		}
	})
}
