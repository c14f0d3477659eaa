package gateway

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// cutOffStore is a store that its gateway cannot reach while down is set.
type cutOffStore struct {
	kv.Store
	down atomic.Bool
}

var errCutOff = outcome.Refused("cut off")

func (s *cutOffStore) Get(ctx context.Context, key kv.Key) (kv.Record, error) {
	if s.down.Load() {
		return kv.Record{}, errCutOff
	}
	return s.Store.Get(ctx, key)
}

func (s *cutOffStore) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	if s.down.Load() {
		return kv.Record{}, false, errCutOff
	}
	return s.Store.Swap(ctx, w)
}

func (s *cutOffStore) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	if s.down.Load() {
		return kv.Answer{}, errCutOff
	}
	return s.Store.Step(ctx, w, step)
}

// cutOff has the gateway hear in time from neither the process nor the store.
func (r *overlapRig) cutOff() *cutOffStore {
	const timeout = 4 * kv.ReceiptTimeout
	store := &cutOffStore{Store: r.store}
	store.down.Store(true)
	r.versions[1].entries[1].Timeout = timeout
	r.ofGateway.fate, r.processStore = postLost, stalledStore{r.ofProcess, 2 * timeout}
	r.ofGateway.flakyStore = &flakyStore{Store: store}
	return store
}

func onEachKindOfRoute(t *testing.T, handler http.HandlerFunc, test func(*testing.T, *overlapRig)) {
	bubble.Test(t, func(t *testing.T) { test(t, newOverlapRig(t, handler)) })
	bubble.Test(t, func(t *testing.T) { test(t, newAtomicRig(t, handler)) })
}

func TestAGatewayThatCannotTraceAKeyGivesNoOutcome(t *testing.T) {
	onEachKindOfRoute(t, booked, func(t *testing.T, r *overlapRig) {
		r.mustBook("k", "booked")
		store := r.cutOff()
		r.expect(r.post("/only", "cargo", keyHeader, "k", "Retry-Attempt", "1"), http.StatusServiceUnavailable, "refused")
		if got := r.book("k"); got.Code != http.StatusBadGateway || got.Header()[OutcomeHeader] != nil {
			t.Errorf("a key that was done is told %d %s", got.Code, got.Header()[OutcomeHeader])
		}
		store.down.Store(false)
		r.mustBook("k", "booked")
		r.expectRuns(1)
	})
}

func TestARepeatWhoseProcessIsLostOutwaitsAnElectionOfTheStore(t *testing.T) {
	onEachKindOfRoute(t, booked, func(_ *testing.T, r *overlapRig) {
		r.mustBook("k", "booked")
		store := r.cutOff()
		time.AfterFunc(3*time.Second, func() { store.down.Store(false) })
		r.mustBook("k", "booked")
		r.expectRuns(1)
	})
}

func TestARepeatWhoseProcessIsLostIsToldThatTheFirstAttemptRuns(t *testing.T) {
	slow := func(http.ResponseWriter, *http.Request) { time.Sleep(3 * time.Second) }
	onEachKindOfRoute(t, slow, func(_ *testing.T, r *overlapRig) {
		first := r.start("/only", keyHeader, "k", "Retry-Attempt", "1")
		time.Sleep(time.Second)
		synctest.Wait()
		r.ofGateway.fate = postLost
		r.versions[1].entries[1].Timeout, r.processStore = 4*kv.ReceiptTimeout, stalledStore{r.ofProcess, time.Second}
		r.expect(r.post("/only", "", keyHeader, "k"), http.StatusConflict, "running")
		r.expect(<-first, http.StatusOK, "done")
	})
}

func TestAKeyThatCannotBeTracedGetsNothingThatAClientWouldResendUnseen(t *testing.T) {
	for name, major := range map[string]int{"HTTP1": 1, "HTTP2": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newOverlapRig(t, booked)
			r.cutOff()
			r.ledger.Close() // It then gives up on the store at once.
			address, client := r.listen(major)
			request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address+"/only", strings.NewReader("cargo")))
			request.Header.Set(keyHeader, "k")
			response, err := client.Do(request)
			if (err == nil) != (major == 1) {
				t.Fatalf("got %v and %v; only an HTTP/2 stream may be reset", response, err)
			}
			if err == nil {
				if response.Body.Close(); response.StatusCode != http.StatusBadGateway || response.Header[OutcomeHeader] != nil {
					t.Errorf("got %s with %v", response.Status, response.Header)
				}
			}
		})
	}
}
