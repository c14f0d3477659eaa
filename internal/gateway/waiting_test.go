package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/gateway/overload"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// slowRequests are enough to show a queue, which one is not.
const slowRequests = 8

// crowd shows the gateway a slow store, and then fills the route's limit with
// requests that take d. It returns once one more has had to wait.
func (r *rig) crowd(d time.Duration) (waiter <-chan *httptest.ResponseRecorder) {
	r.post("/app/0s/", "")
	r.store.swap = func(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
		time.Sleep(time.Second)
		return r.store.Store.Swap(ctx, w)
	}
	for i := range slowRequests {
		r.post("/app/0s/", "", "Idempotency-Key", "slow"+strconv.Itoa(i))
	}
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
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		r.expect(<-r.crowd(time.Second), http.StatusOK, "done")
	})
}

func TestAWaiterIsRefusedLateAndClaimsNoKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var ran atomic.Int32 // of the requests that wait
		r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/app/1ms/" {
				ran.Add(1)
			}
			napping(w, r)
		})
		r.crowd(10 * time.Second)
		time.Sleep(100 * time.Millisecond)
		for range 20 { // these take the places of requests that have run too long to count
			r.start("/app/10s/")
		}
		synctest.Wait()
		began := time.Now()
		plain, keyed := r.start("/app/1ms/"), r.start("/app/1ms/", "Idempotency-Key", "k")
		r.expect(<-r.start("/only"), http.StatusOK, "done") // other routes go on
		r.expect(<-plain, http.StatusServiceUnavailable, "refused")
		r.expect(<-keyed, http.StatusServiceUnavailable, "refused")
		if waited := time.Since(began); waited < overload.LongestWait || waited > overload.LongestWait+tickEvery {
			t.Errorf("refused after %v", waited)
		}
		time.Sleep(20 * time.Second)
		if ran.Load() > 0 {
			t.Error("a request that was refused has run")
		}
		runs := r.runs.Load()
		r.expect(r.post("/app/1ms/", "", "Idempotency-Key", "k"), http.StatusOK, "done", VersionHeader, "1")
		r.expectRuns(runs + 1)
	})
}

func TestAWaiterHoldsNoVersionAcrossACut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
	bubble.Test(t, func(t *testing.T) {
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

// A new gateway makes most of a burst wait, and later lets all of those go.
func TestWaitersCannotStartBeyondTheQuota(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		r.config.MaxRequests = 400
		for range 500 {
			r.start("/app/10s/")
			synctest.Wait()
		}
		first := r.runs.Load()
		time.Sleep(5 * time.Second)
		if runs := r.runs.Load(); runs == first || runs > 400 {
			t.Errorf("%d started at once, and %d in all", first, runs)
		}
		r.expect(r.post("/only", ""), http.StatusOK, "done")
		time.Sleep(time.Minute)
		if left := r.Totals().InFlight; left != 0 {
			t.Errorf("%d requests are left", left)
		}
	})
}

// It is not parallel, since the limit is the whole process's.
func TestWaitersLeaveDescriptorsFree(t *testing.T) {
	var before syscall.Rlimit
	must.Pass(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &before))
	must.Pass(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1000, Max: before.Max}))
	defer func() { must.Pass(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &before)) }()
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		for range 1000 {
			r.start("/app/10s/")
			synctest.Wait()
		}
		if held := r.Totals().InFlight; held != 700 {
			t.Errorf("with 1,000 descriptors, one route holds %d requests", held)
		}
		time.Sleep(time.Minute)
	})
}

func TestOnlyRequestsLikeThoseThatMetAQueueWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRigWithCallers(t, napping, "") // so that a key takes two writes
		r.store.swap = func(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
			time.Sleep(time.Second)
			return r.store.Store.Swap(ctx, w)
		}
		for i := range 300 {
			if r.post("/app/0s/?hotel="+strconv.Itoa(100+i), ""); i%60 == 0 {
				r.start("/app/0s/?hotel=7", "Idempotency-Key", strconv.Itoa(i))
			}
			time.Sleep(10 * time.Millisecond)
		}
		started := func(hotel string) int32 {
			before := r.runs.Load()
			for range 50 {
				r.start("/app/1s/?hotel=" + hotel)
			}
			synctest.Wait()
			return r.runs.Load() - before
		}
		if hot, other := started("7"), started("8"); hot > 10 || other != 50 {
			t.Errorf("of 50 each, %d started for the slow key, and %d for another", hot, other)
		}
		time.Sleep(time.Minute)
	})
}

// Until the first answers, a slow route looks like a swamped one.
func TestANewGatewayDelaysAFloodButRefusesNoneOnAGuess(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		var answers []<-chan *httptest.ResponseRecorder
		for range 500 {
			answers = append(answers, r.start("/app/5s/"))
		}
		if synctest.Wait(); r.runs.Load() > 150 {
			t.Errorf("%d started at once", r.runs.Load())
		}
		time.Sleep(2 * time.Second)
		synctest.Wait()
		r.expectRuns(500)
		for _, answer := range answers {
			r.expect(<-answer, http.StatusOK, "done")
		}
	})
}

func TestQueueingIsReadOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRigWithCallers(t, napping, "") // so that a key takes two writes
		r.add(2, napping)
		r.crowd(time.Second)
		if got := r.TakeQueueing(); got.Requests != 1+slowRequests || got.Queued.Round(time.Second) != 2*slowRequests*time.Second || got.Waiting != 1 {
			t.Errorf("after a quick request and some that waited twice for the store, it is %+v", got)
		}
		if got := r.TakeQueueing(); got.Requests != 0 || got.Queued != 0 {
			t.Errorf("read again, it is %+v", got)
		}
		time.Sleep(time.Minute)
	})
}
