package haproxy

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
)

// A crowded proxy has one gateway, which marks the answers to a crowd while it is told to.
type crowded struct {
	running
	marks, refuses, invites atomic.Bool
	// told counts the requests that the proxy says it is throttling.
	told atomic.Int32
}

func startCrowded(t *testing.T, plan *admin.Gateways, kind string, inCrowd func(*http.Request) bool) *crowded {
	c := &crowded{running: start(t)}
	plan.Routes = []string{"/a", "/b"}
	plan.List = []admin.Gateway{machine(t, "m", 2, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Placewell-Surplus") == kind {
			c.told.Add(1)
		}
		if c.invites.Load() {
			w.Header().Set("Placewell-Surplus", "none")
		}
		if inCrowd(r) && c.marks.Load() {
			w.Header().Set("Placewell-Surplus", kind)
			if c.refuses.Load() {
				w.Header().Set("Placewell-Saturated", "true")
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}
	})}
	c.follow(plan)
	return c
}

// refused sends 200 requests, and counts those that the proxy refuses itself.
func (c *crowded) refused(path string, header http.Header) (count int) {
	for range 200 {
		request := must.Get(http.NewRequestWithContext(c.t.Context(), http.MethodGet, "http://x"+path, nil))
		request.Header = header
		response := must.Have(c.client.Do(request))(c.t) //nolint:bodyclose // It is closed below.
		if response.Header.Get("Placewell-Outcome") == "refused" && response.Header.Get("Placewell-Saturated") == "true" {
			count++
		}
		_, _ = io.Copy(io.Discard, response.Body) // A broken body fails the next request.
		if response.Body.Close(); response.Header.Get("Placewell-Surplus") != "" {
			c.t.Fatal("a mark reached the client")
		}
	}
	return count
}

func TestACrowdIsThrottledFromItsFirstRefusalUntilItsAnswersAreNoLongerMarked(t *testing.T) {
	t.Parallel()
	c := startCrowded(t, &admin.Gateways{}, "route", func(r *http.Request) bool { return r.URL.Path == "/a" })
	c.marks.Store(true)
	if refused := c.refused("/a", http.Header{"Placewell-Surplus": {"route"}}); refused > 0 || c.told.Load() > 0 {
		t.Errorf("before any refusal, %d were refused and %d were said to be throttled", refused, c.told.Load())
	}
	must.Eventually(t, "most of the crowd ends at the proxy", func() bool {
		began, anew := time.Now(), c.told.Swap(0) == 0 // The throttle has yet to begin, or has lapsed in a stall of the host.
		if anew {
			c.refuses.Store(true)
			c.servedBy("/a")
			c.refuses.Store(false)
		}
		refused := c.refused("/a", nil)
		if anew && c.told.Load() == 0 && time.Since(began) < 2*time.Second { // It lasts at least so long.
			t.Fatal("a refusal began no throttle")
		}
		return refused > 100 && c.told.Load() > 0
	})
	if refused := c.refused("/b", nil); refused > 0 {
		t.Errorf("%d requests of another route were refused", refused)
	}
	c.marks.Store(false)
	c.invites.Store(true)
	must.Eventually(t, "the throttle ends", func() bool {
		c.told.Store(0)
		return c.refused("/a", nil) == 0 && c.told.Load() == 0
	})
}

// A batch that follows a pause finds no recent answers, and so is refused in part for as long as the throttle lasts.
func TestAThrottleDoesNotKeepItselfGoing(t *testing.T) {
	t.Parallel()
	var batch sync.WaitGroup // Each of its requests is answered only once all have passed the proxy, or been refused there.
	c := startCrowded(t, &admin.Gateways{}, "route", func(r *http.Request) bool {
		if r.URL.RawQuery == "batch" {
			batch.Done()
			batch.Wait()
		}
		return r.URL.RawQuery == ""
	})
	c.marks.Store(true)
	c.refuses.Store(true)
	must.Eventually(t, "the route is throttled", func() bool { return c.refused("/a", nil) > 0 && c.told.Load() > 0 })
	const size = 40
	pauses := time.NewTicker(2 * time.Second)
	defer pauses.Stop()
	must.Eventually(t, "a whole batch is served", func() bool {
		<-pauses.C
		var clients sync.WaitGroup
		var refused atomic.Bool
		batch.Add(size)
		for range size {
			clients.Go(func() {
				if c.servedBy("/a?batch") != "m" {
					refused.Store(true)
					batch.Done()
				}
			})
		}
		clients.Wait()
		return !refused.Load()
	})
}

func TestRequestsThatMatchNoRuleAreNotRefusedForEachOther(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"route", "caller", ""} {
		c := startCrowded(t, &admin.Gateways{}, kind, func(r *http.Request) bool { return r.URL.Path == "/new" })
		c.marks.Store(true)
		c.refuses.Store(true)
		for range 10 {
			c.refused("/new", nil)
			if refused := c.refused("/other", nil); refused > 0 {
				t.Fatalf("with the mark %q, %d requests of another route were refused", kind, refused)
			}
		}
	}
}

func TestAGreedyCallerIsThrottledAlone(t *testing.T) {
	t.Parallel()
	for name, callers := range map[string][2]http.Header{
		"by the CallerHeader":   {{"Customer": {"greedy"}, "Authorization": {"same"}}, {"Customer": {"modest"}, "Authorization": {"same"}}},
		"by its credential":     {{"Authorization": {"greedy"}}, {"Authorization": {"modest"}}},
		"by another credential": {{"X-Api-Key": {"greedy"}}, {"X-Api-Key": {"modest"}}},
		"by its address":        {{"X-Forwarded-For": {"192.0.2.1"}}, {"X-Forwarded-For": {"192.0.2.2"}}},
		"behind a balancer":     {{"X-Forwarded-For": {"192.0.2.1", "10.0.0.1"}}, {"X-Forwarded-For": {"192.0.2.2", "10.0.0.1"}}},
		"by Forwarded":          {{"Forwarded": {"for=192.0.2.1"}}, {"Forwarded": {"for=192.0.2.2"}}},
		"by a CDN's header":     {{"True-Client-Ip": {"192.0.2.1"}}, {"True-Client-Ip": {"192.0.2.2"}}},
		"by a further line":     {{"X-Real-Ip": {"192.0.2.1"}}, {"X-Real-Ip": {"192.0.2.1", "192.0.2.2"}}},
		"by a further name":     {{"Customer": {"greedy"}}, {"Customer": {"modest", "greedy"}}},
		"with another's name":   {{"Authorization": {"greedy"}}, {"Customer": {"greedy"}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			greedy, modest := callers[0].Clone(), callers[1]
			greedy.Set("Crowd", "true")
			plan := &admin.Gateways{CallerHeader: "Customer", CredentialHeaders: []string{"X-Api-Key", "odd #'name"}}
			c := startCrowded(t, plan, "caller", func(r *http.Request) bool { return r.Header.Get("Crowd") != "" })
			c.marks.Store(true)
			c.refuses.Store(true)
			must.Eventually(t, "most of its requests end at the proxy", func() bool { return c.refused("/a", greedy) > 100 })
			if others, elsewhere := c.refused("/a", modest), c.refused("/b", callers[0]); others+elsewhere > 0 {
				t.Errorf("%d of another caller's were refused, and %d of its own on another route", others, elsewhere)
			}
		})
	}
}
