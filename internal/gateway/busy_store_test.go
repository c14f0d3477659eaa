package gateway

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// A pacedStore gives no turn.
type pacedStore struct{ kv.Store }

func (pacedStore) Reserve(int, kv.Priority, time.Duration) (time.Duration, bool) { return 0, false }

func TestARefusalByABusyStoreIsSaturated(t *testing.T) {
	busy := func(context.Context, kv.Write) (kv.Record, bool, error) { return kv.Record{}, false, kv.ErrBusy }
	for _, change := range []func(*rig){
		func(r *rig) { r.store.swap = busy },
		func(r *rig) { r.ledger = ledger.New(pacedStore{r.store}, ledger.Retention{}) },
	} {
		bubble.Test(t, func(t *testing.T) {
			r := newRigWithCallers(t, echo, rigCallerHeader, change)
			r.expect(r.post("/only", "", keyHeader, "k"), http.StatusServiceUnavailable, "refused", SaturatedHeader, "true")
			if r.runs.Load() > 0 {
				t.Error("the request ran")
			}
		})
	}
}

func TestARequestThatHasRunIsNotRefusedByABusyStore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var r *rig
		r = newRig(t, func(http.ResponseWriter, *http.Request) {
			r.store.swap = func(context.Context, kv.Write) (kv.Record, bool, error) { return kv.Record{}, false, kv.ErrBusy }
		})
		r.expect(r.post("/only", "", keyHeader, "k"), http.StatusGatewayTimeout, "unknown", SaturatedHeader, "")
	})
}

func TestAnAnswerIsStoredWithThePriorityOfItsRoute(t *testing.T) {
	for want := kv.Sheddable; want <= kv.Critical; want++ {
		bubble.Test(t, func(t *testing.T) {
			var r *rig
			r = newRigWithCallers(t, func(http.ResponseWriter, *http.Request) {
				r.store.swap = func(ctx context.Context, _ kv.Write) (kv.Record, bool, error) {
					if got := kv.PriorityOf(ctx); got != want {
						t.Errorf("the answer of a route of priority %d was stored with priority %d", want, got)
					}
					return kv.Record{}, false, kv.ErrInvalid
				}
			}, rigCallerHeader, func(r *rig) {
				for i := range r.program.Routes {
					r.program.Routes[i].Priority = int(want)
				}
			})
			r.expect(r.post("/only", "", keyHeader, "k"), http.StatusGatewayTimeout, "unknown")
		})
	}
}
