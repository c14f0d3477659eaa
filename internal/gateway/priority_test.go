package gateway

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// spareFromCrowd sends 100 requests a second that must be spared, and from the fifth second 1,000 more, to
// a module that can do 250. It returns how many of each kind were refused or late, once the crowd is 2 s old.
func spareFromCrowd(t *testing.T, callerHeader string, declare func(*rig), spared, crowd func(id int) *http.Request) (harmed, shed int32) {
	var counts [2]atomic.Int32
	bubble.Test(t, func(t *testing.T) {
		const work = 4 * time.Millisecond
		var mu sync.Mutex
		var busyUntil time.Time
		r := newRigWithCallers(t, func(_ http.ResponseWriter, r *http.Request) {
			mu.Lock()
			wait := max(time.Until(busyUntil), 0)
			busyUntil = time.Now().Add(wait + work)
			mu.Unlock()
			time.Sleep(wait)
			rpc.NoteQueued(r.Context(), wait)
			time.Sleep(work)
		}, callerHeader, declare)
		var requests sync.WaitGroup
		send := func(id int, request *http.Request, bad *atomic.Int32) {
			requests.Go(func() {
				w, began := httptest.NewRecorder(), time.Now()
				if r.ServeHTTP(w, request); id > 7000 && (w.Code != http.StatusOK || time.Since(began) > 150*time.Millisecond) {
					bad.Add(1)
				}
			})
		}
		for id := range 12000 {
			if id%10 == 0 {
				send(id, spared(id/10), &counts[0])
			}
			if id > 5000 {
				send(id, crowd(id), &counts[1])
			}
			time.Sleep(time.Millisecond)
		}
		requests.Wait()
		time.Sleep(time.Minute)
	})
	return counts[0].Load(), counts[1].Load()
}

func TestACrowdOfALowerPriorityIsShed(t *testing.T) {
	to := func(path string) func(int) *http.Request {
		return func(int) *http.Request { return httptest.NewRequest(http.MethodPost, path, nil) }
	}
	sheddable := func(r *rig) {
		for i := range r.program.Routes {
			if route := &r.program.Routes[i]; route.Pattern == "POST /only" {
				route.Priority = -1
			}
		}
	}
	if harmed, shed := spareFromCrowd(t, "", sheddable, to("/app/0s/"), to("/only")); harmed > 0 || shed < 4000 {
		t.Errorf("%d of the other route's were refused or late, and %d of the crowd's", harmed, shed)
	}
}

func TestAGreedyCallerIsKnownAsItsKeysAre(t *testing.T) {
	for name, c := range map[string]struct {
		callerHeader string
		name         func(r *http.Request, caller int)
	}{
		"by the CallerHeader": {"Customer", func(r *http.Request, caller int) {
			r.Header.Set("Customer", strconv.Itoa(caller))
			r.Header.Set("Authorization", time.Now().String())
		}},
		"by its credential": {"", func(r *http.Request, caller int) { r.Header.Set("Authorization", strconv.Itoa(caller)) }},
		"by its address":    {"", func(r *http.Request, caller int) { r.RemoteAddr = "10.0.0." + strconv.Itoa(caller) + ":5000" }},
	} {
		from := func(caller func(id int) int) func(int) *http.Request {
			return func(id int) *http.Request {
				r := httptest.NewRequest(http.MethodPost, "/only", nil)
				c.name(r, caller(id))
				return r
			}
		}
		others, greedy := from(func(id int) int { return 1 + id%10 }), from(func(int) int { return 0 })
		if harmed, shed := spareFromCrowd(t, c.callerHeader, func(*rig) {}, others, greedy); harmed > 0 || shed < 4000 {
			t.Errorf("%s: %d of the others' were refused or late, and %d of its own", name, harmed, shed)
		}
	}
}
