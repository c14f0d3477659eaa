package gateway

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// The two counters of these tests, of which a legStore puts only the first on the shard that decides.
var legKeys = [2]kv.Key{{Space: kv.CounterPrefix + "c", Name: "home"}, {Space: kv.CounterPrefix + "c", Name: "away"}}

// A legStore says that it has two shards, and gives the posted leg of each a fate of its own.
type legStore struct {
	*postingStore
	fates [2]postFate
}

func (*legStore) LikelyOwner(slot int) uint8 {
	if slot == legKeys[1].Slot() {
		return 1
	}
	return 0
}

func (s *legStore) Post(w kv.Write, leader kv.Leader, p kv.Posting) bool {
	if s.fate = s.fates[s.LikelyOwner(w.Key.Slot())]; p.Step.Kind == kv.StepFinish {
		time.Sleep(time.Microsecond) // The store in memory looks for the other leg at once.
	}
	return s.postingStore.Post(w, leader, p)
}

// newLegRig has each request defer a give to the first counter, and a step of the given kind on the second.
func newLegRig(t *testing.T, second kv.StepKind, fates [2]postFate) *overlapRig {
	r := newAtomicRig(t, booked)
	r.processStore = &legStore{r.ofProcess, fates}
	r.decision = kv.Decision{Deferred: []kv.Rider{
		{Kind: kv.StepGive, Number: 1, Write: kv.Write{Key: legKeys[0]}}, {Kind: second, Number: 1, Write: kv.Write{Key: legKeys[1]}},
	}}
	return r
}

func (r *overlapRig) wantCounters(want int64) {
	r.t.Helper()
	for _, key := range legKeys {
		// The check waits for the holds of a transaction that has ended, as a take would.
		taken, _, err := kv.Txn{}.Take(context.Background(), r.store, kv.Writer{}, key, want+1)
		least, _, _ := kv.Txn{}.Count(context.Background(), r.store, key)
		if must.Pass(r.t, err); taken || least != want {
			r.t.Errorf("counter %s has at least %d, and one more than %d could be taken: %v", key.Name, least, want, taken)
		}
	}
}

func TestDeferredWritesAreMadeOnceWhateverBecomesOfTheirLegs(t *testing.T) {
	for home := range postFates {
		for away := range postFates {
			bubble.Test(t, func(t *testing.T) {
				r := newLegRig(t, kv.StepGive, [2]postFate{home, away})
				began := time.Now()
				r.mustBook("k", "booked")
				if took := time.Since(began); home == postDelivered && away == postDelivered && took >= 3*commitTime {
					t.Errorf("the claim and the commit took %v, at %v for each wait", took, commitTime)
				}
				r.mustBook("k", "booked")
				time.Sleep(2 * kv.MaxTxnTime)
				if r.wantCounters(1); r.runs.Load() != 1 || t.Failed() {
					t.Fatalf("fates %d and %d gave %d runs", home, away, r.runs.Load())
				}
			})
		}
	}
}

func TestNoClientIsToldOfACommitWhoseDeferredTakeFallsShort(t *testing.T) {
	for home := range postFates {
		for away := range postFates {
			bubble.Test(t, func(t *testing.T) {
				r := newLegRig(t, kv.StepTake, [2]postFate{home, away})
				for range 2 {
					if got := r.book("k"); got.Code != http.StatusInternalServerError || got.Header().Get(OutcomeHeader) != abortedOutcome {
						t.Errorf("fates %d and %d gave %d, %q", home, away, got.Code, got.Body)
					}
				}
				time.Sleep(2 * kv.MaxTxnTime)
				r.wantCounters(0)
			})
		}
	}
}

func TestAGatewayCommitsDeferredWritesThatWereNotPosted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newLegRig(t, kv.StepGive, [2]postFate{})
		r.ledger = ledger.New(struct {
			kv.Store
			kv.Locator
		}{r.ofGateway, new(legStore)}, ledger.Retention{})
		r.mustBook("k", "booked")
		r.mustBook("k", "booked")
		r.wantCounters(1)
	})
}

// A staleStore has yet to learn of the deciding shard's new leader.
type staleStore struct{ *legStore }

func (s staleStore) Leader(key kv.Key) (kv.Leader, bool) {
	return 2 - kv.Leader(s.LikelyOwner(key.Slot())), true
}

func (s staleStore) Post(w kv.Write, leader kv.Leader, p kv.Posting) bool {
	own, _ := s.Leader(w.Key)
	return own == leader && s.legStore.Post(w, leader, p)
}

func TestAGatewayAwaitsNoLegThatAChangeOfLeaderLeftUnsent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newLegRig(t, kv.StepGive, [2]postFate{})
		r.processStore = staleStore{&legStore{postingStore: r.ofProcess}}
		began := time.Now()
		r.mustBook("k", "booked")
		if took := time.Since(began); took >= kv.ReceiptTimeout {
			t.Errorf("the request took %v", took)
		}
		r.wantCounters(1)
	})
}

// A refillingStore gives to a counter as soon as a take from it has fallen short.
type refillingStore struct{ kv.Store }

func (s refillingStore) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	answer, err := s.Store.Step(ctx, w, step)
	if err == nil && step.Kind == kv.StepTake && answer.Status != kv.OK {
		err = kv.Txn{}.Give(ctx, s.Store, kv.Writer{}, w.Key, 1)
	}
	return answer, err
}

func TestAShortageThatHasEndedByTheCommitIsAConflict(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newLegRig(t, kv.StepTake, [2]postFate{})
		r.store.Store = refillingStore{r.store.Store}
		for range 2 {
			r.expect(r.book("k"), http.StatusConflict, abortedOutcome, RetryableHeader, "true")
		}
	})
}
