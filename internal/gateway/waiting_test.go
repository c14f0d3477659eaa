package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/kv"
	"github.com/placewell/placewell/internal/lease"
)

// crowd shows the gateway a slow store, and then fills the route's limit with
// requests that take d. It returns once one more has had to wait.
func (r *rig) crowd(d time.Duration) (waiter <-chan *httptest.ResponseRecorder) {
	r.post("/app/0s/", "")
	r.store.swap = func(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
		time.Sleep(time.Second)
		return r.store.Store.Swap(ctx, w)
	}
	r.post("/app/0s/", "", "Idempotency-Key", "slow")
	r.store.swap = nil
	for i := range 100 {
		before := r.runs.Load()
		waiter = r.start("/app/"+d.String()+"/", "Idempotency-Key", strconv.Itoa(i))
		if synctest.Wait(); r.runs.Load() == before {
			return waiter
		}
	}
	r.t.Fatal("nothing had to wait")
	return nil
}

func TestAWaiterIsServedWhenItsTurnComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		r.expect(<-r.crowd(time.Second), http.StatusOK, "done")
	})
}

func TestAWaiterIsRefusedLateAndClaimsNoKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		waiter := r.crowd(10 * time.Second)
		began, runs := time.Now(), r.runs.Load()
		keyed := r.start("/app/0s/", "Idempotency-Key", "k")
		r.expect(<-r.start("/only"), http.StatusOK, "done") // other routes go on
		r.expect(<-waiter, http.StatusServiceUnavailable, "refused")
		r.expect(<-keyed, http.StatusServiceUnavailable, "refused")
		if waited := time.Since(began); waited != 3*time.Second {
			t.Errorf("refused after %v", waited)
		}
		r.expectRuns(runs + 1)
		time.Sleep(10 * time.Second)
		r.expect(r.post("/app/0s/", "", "Idempotency-Key", "k"), http.StatusOK, "done", VersionHeader, "1")
	})
}

func TestAWaiterHoldsNoVersionAcrossACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		r.add(2, napping)
		waiter := r.crowd(time.Second)
		r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: 2, From: r.now(), Until: forever}})
		time.Sleep(1500 * time.Millisecond)
		if !r.Drained(1) {
			t.Error("version 1 has not drained")
		}
		r.expect(<-waiter, http.StatusOK, "done", VersionHeader, "2")
	})
}

func TestWaitersCannotFillTheGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		r.config.MaxRequests = 40
		r.crowd(10 * time.Second)
		for range 100 {
			r.start("/app/0s/")
			synctest.Wait()
		}
		if held := r.Totals().InFlight; held > 80 {
			t.Errorf("it holds %d requests", held)
		}
		r.expect(r.post("/only", ""), http.StatusOK, "done")
		time.Sleep(time.Minute)
		if left := r.Totals().InFlight; left != 0 {
			t.Errorf("%d requests are left", left)
		}
	})
}
