package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestACutHoldsThenSwitchesThenDrains(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		r.add(2, napping)
		early, late := r.now().Add(time.Second), r.now().Add(time.Second+5*time.Millisecond)
		blue := lease.Window{Version: 1, Until: early}
		r.SetRights(lease.Rights{Until: forever, Newer: blue})
		slow := r.start("/app/2s/")
		time.Sleep(time.Second)
		held := r.start("/app/0s/") // before the outcome of the cut is heard
		time.Sleep(2 * time.Millisecond)
		r.SetRights(lease.Rights{Until: forever, Older: blue, Newer: lease.Window{Version: 2, From: late, Until: forever}})
		r.expect(<-held, 200, "done", VersionHeader, "2")
		if r.now() != late || r.MaxHold(2) != 5*time.Millisecond {
			t.Errorf("answered %v after the late bound, with a hold of %v", r.now().Sub(late), r.MaxHold(2))
		}
		synctest.Wait()
		if r.Drained(1) {
			t.Error("drained with a request in flight")
		}
		changes := r.changes.Load()
		r.expect(<-slow, 200, "done", VersionHeader, "1")
		if !r.Drained(1) || r.Drained(2) || r.changes.Load() == changes {
			t.Errorf("drained: blue %v, green %v; told: %v", r.Drained(1), r.Drained(2), r.changes.Load() != changes)
		}
		r.TakeProfiles()
		r.RemoveVersion(1)
		totals := r.Totals()
		if app := totals.Routes["/app/{name}/{rest...}"]; app.Outcomes["done"] != 2 || app.Time != 2*time.Second ||
			totals.Holds != 1 || totals.Held != 5*time.Millisecond || totals.Admitting != 2 {
			t.Errorf("the totals of both versions are %+v", totals)
		}
	})
}

// It hangs if a renewal takes the mutex.
func TestARenewalDoesNotQueueBehindRequests(t *testing.T) {
	g := New(Config{})
	defer g.Close()
	rights := lease.Rights{Until: 1, Newer: lease.Window{Version: 1, Until: 1}}
	g.SetRights(rights)
	g.mu.Lock()
	defer g.mu.Unlock()
	rights.Until, rights.Newer.Until = forever, forever
	if g.SetRights(rights); !g.leased(&version{number: 1}) {
		t.Error("the renewal had no effect")
	}
}

func TestAnIdleGatewayReportsItsDrain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		cut := r.now().Add(time.Second)
		r.SetRights(lease.Rights{
			Until: forever, Older: lease.Window{Version: 1, Until: cut},
			Newer: lease.Window{Version: 2, From: cut, Until: forever},
		})
		changes, before := r.changes.Load(), r.Drained(1)
		time.Sleep(time.Second)
		synctest.Wait()
		if before || !r.Drained(1) || r.changes.Load() == changes {
			t.Errorf("drained: before %v, after %v; told: %v", before, r.Drained(1), r.changes.Load() != changes)
		}
	})
}

func TestNothingIsAnsweredWithoutALease(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		r.expect(r.post(HealthPath, ""), 200, "done")
		r.SetRights(lease.Rights{Until: r.now().Add(time.Second), Newer: lease.Window{Version: 1, Until: r.now().Add(time.Second / 2)}})
		outlives := r.start("/app/2s/", "Idempotency-Key", "k")
		time.Sleep(time.Second / 2)
		r.expect(r.post("/app/0s/", ""), 503, "refused", "Retry-After", "1", VersionHeader, "") // never heard of the cut
		r.expect(<-outlives, 504, "unknown")
		r.expect(r.post("/app/2s/", "", "Idempotency-Key", "k"), 503, "refused")
		r.expect(r.post(HealthPath, ""), 503, "refused")

		r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: 1, Until: forever}})
		r.expect(r.post("/app/2s/", "", "Idempotency-Key", "k"), 200, "done", OriginalVersionHeader, "1")
		r.expectRuns(1)
		r.SetLeaving()
		r.expect(r.post(HealthPath, ""), 503, "refused")
		r.expect(r.post("/app/0s/", ""), 200, "done")
	})
}

func TestRightsMayComeBeforeTheRelease(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: 2, Until: forever}})
		r.expect(r.post("/app/0s/", ""), 503, "refused")
		waiting := r.start("/app/0s/")
		time.Sleep(time.Second)
		r.add(2, napping)
		r.expect(<-waiting, 200, "done", VersionHeader, "2")
	})
}

func TestRequestsPastTheLimitAreRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		r.config.MaxRequests = 2
		admitted := []<-chan *httptest.ResponseRecorder{r.start("/app/1s/"), r.start("/app/1s/")}
		synctest.Wait()
		r.expect(r.post("/app/0s/", ""), 503, "refused")
		for _, answer := range admitted {
			r.expect(<-answer, 200, "done")
		}
		r.expect(r.post("/app/0s/", ""), 200, "done")
	})
}

func TestProfilesCountEachRequestOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		r.post("/app/1s/", "")
		r.refusals.Store(3)
		r.post("/app/0s/", "")
		r.post("/app/0s/", "", "Idempotency-Key", "k")
		got := r.TakeProfiles()[0].Routes[0]
		if got.Requests != 3 || got.Hops != 2 || got.Keyed != 1 || got.Outcomes["done"] != 2 || got.Outcomes["refused"] != 1 ||
			len(got.Latency) != control.LatencyBucket(time.Second)+1 || r.TakeProfiles() != nil {
			t.Errorf("got %+v", got)
		}
	})
}

func TestBadRoutesAreRejected(t *testing.T) {
	r := newRig(t, echo)
	for _, routes := range [][]control.Route{
		{{Pattern: "/a"}},
		{{Pattern: "/{", Timeout: 1}},
		{{Pattern: "/a", Timeout: 1}, {Pattern: "/a", Timeout: 1}},
	} {
		if r.AddVersion(&control.Release{Version: 2, Program: control.Program{Routes: routes}}, nil) == nil {
			t.Errorf("%v was accepted", routes)
		}
	}
}

func TestKeyedRoutesNameTheirKey(t *testing.T) {
	request := httptest.NewRequest(http.MethodGet, "/?from=query", nil)
	request.SetPathValue("from", "path")
	for want, wildcards := range map[string][]string{"path": {"from"}, "query": {"other"}} {
		e := entry{Route: control.Route{KeyParam: "from"}, wildcards: wildcards}
		if got := e.target(request); !got.Keyed || got.Key != want {
			t.Errorf("got %+v, want the key %q", got, want)
		}
	}
}

func TestARequestIsNotHeldForACutThatNeverComes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, echo)
		r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: 1, Until: r.now()}})
		began := time.Now()
		if r.expect(r.post("/only", ""), 503, "refused"); time.Since(began) != longestHold {
			t.Errorf("it was held for %v", time.Since(began))
		}
	})
}
