package gateway

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/relay"
)

const keyHeader = "Idempotency-Key"

func TestEachOutcomeAndItsReplay(t *testing.T) {
	ending := func(result relay.Result) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Secret", "half done")
			fmt.Fprint(w, "half done")
			panic(result)
		}
	}
	status := func(code int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
	}
	for name, c := range map[string]struct {
		handler http.HandlerFunc
		status  int
		outcome string
		headers []string
	}{
		"done":        {echo, 200, "done", nil},
		"own error":   {status(500), 500, "done", []string{HandlerStatusHeader, ""}},
		"own 503":     {status(503), 500, "done", []string{HandlerStatusHeader, "503"}},
		"failed":      {ending(relay.Result{Outcome: relay.Failed}), 500, "failed", []string{RetryableHeader, "", "Secret", ""}},
		"retryable":   {ending(relay.Result{Outcome: relay.Failed, Retryable: true}), 500, "failed", []string{RetryableHeader, "true"}},
		"unknown":     {ending(relay.Result{Outcome: relay.Unknown}), 504, "unknown", nil},
		"out of time": {func(http.ResponseWriter, *http.Request) { time.Sleep(routeTimeout + time.Second) }, 504, "unknown", nil},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, c.handler)
				r.expect(r.post("/only", "body"), c.status, c.outcome, c.headers...)
				first := r.post("/only", "body", keyHeader, `a"b`)
				r.expect(first, c.status, c.outcome, append(c.headers, VersionHeader, "1", OriginalVersionHeader, "")...)
				again := r.post("/only", "body", keyHeader, `"a\"b"`)
				r.expect(again, c.status, c.outcome, append(c.headers, VersionHeader, "", OriginalVersionHeader, "1")...)
				if c.outcome != "unknown" && first.Body.String() != again.Body.String() {
					t.Errorf("got %q and then %q", first.Body, again.Body)
				}
				r.expectRuns(2)
			})
		})
	}
}

func TestAHandlersStatusHasNoClientRepeatAnUnkeyedWrite(t *testing.T) {
	for _, status := range []int{408, 417, 421} {
		r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
			if w.WriteHeader(status); r.PathValue("name") == "stream" {
				w.(http.Flusher).Flush()
			}
		})
		for _, path := range []string{"/app/whole/", "/app/stream/"} {
			r.expect(r.post(path, "body"), 400, "done", HandlerStatusHeader, strconv.Itoa(status))
			r.expect(r.post(path, "body", keyHeader, path), status, "done", HandlerStatusHeader, "")
			r.expect(r.post(path, "body", keyHeader, path), status, "done", OriginalVersionHeader, "1")
		}
		address, client := r.listen(1)
		read, err := client.Get("http://" + address + "/app/whole/")
		if err != nil {
			t.Fatal(err)
		}
		if read.Body.Close(); read.StatusCode != status {
			t.Errorf("a GET got %s in place of %d", read.Status, status)
		}
	}
}

func TestOnlyTheSameRequestGetsAReplay(t *testing.T) {
	r := newRigWithCallers(t, echo, "x-tenant")
	r.expect(r.post("/only", "a", keyHeader, "k", "Authorization", "alice"), 200, "done")
	for _, other := range [][]string{
		{"/only", "b", "Authorization", "alice"},
		{"/only?q", "a", "Authorization", "alice"},
		{"/app/a/", "a", "Authorization", "alice"},
		{"/only", "a"},
		{"/only", "a", "Authorization", "bob"},
		{"/only", "a", "Cookie", "alice"},
		{"/only", "a", "Authorization", "alice", "X-Token", "t"},
	} {
		r.expect(r.post(other[0], other[1], append(other[2:], keyHeader, "k")...), 422, "mismatch", OriginalVersionHeader, "")
	}
	r.expectRuns(1)

	r.expect(r.post("/only", "a", keyHeader, "k", "X-Tenant", "one", "Authorization", "old"), 200, "done", VersionHeader, "1")
	r.expect(r.post("/only", "a", keyHeader, "k", "X-Tenant", "one", "Authorization", "new"), 200, "done", OriginalVersionHeader, "1")
	r.expect(r.post("/only", "b", keyHeader, "k", "X-Tenant", "two"), 200, "done", VersionHeader, "1")
}

func TestAKeyIsTiedToItsHostWhetherOrNotTheRouteIs(t *testing.T) {
	r := newRig(t, echo)
	r.program.Routes = []control.Route{
		{Pattern: "POST a.test/", Timeout: routeTimeout},
		{Pattern: "b.test/", Timeout: routeTimeout}, {Pattern: "POST /", Timeout: routeTimeout},
	}
	r.add(2, echo)
	r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: 2, Until: forever}})
	r.expect(r.post("http://a.test/", "", keyHeader, "k"), 200, "done")
	r.expect(r.post("http://b.test/", "", keyHeader, "k"), 422, "mismatch")
	r.expect(r.post("http://one.test/", "", keyHeader, "other"), 200, "done")
	r.expect(r.post("http://two.test/", "", keyHeader, "other"), 422, "mismatch")
}

func TestARetryGetsItsAnswerAfterItsRouteGainsOrLosesAHost(t *testing.T) {
	r := newRig(t, echo)
	for i, pattern := range []string{"POST /", "POST a.test/", "POST /", "POST /elsewhere"} {
		r.program.Routes = []control.Route{{Pattern: pattern, Timeout: routeTimeout}}
		r.cutTo(control.Version(2+i), "")
		for key := range min(i+1, 3) {
			r.expect(r.post("http://a.test:8080/", "", keyHeader, strconv.Itoa(key)), 200, "done")
		}
	}
	r.expectRuns(3)
}

func TestAHostThatChoosesTheRouteCountsEvenIfHostsMayChange(t *testing.T) {
	r := newRig(t, echo)
	r.program.AttemptHeaders = []string{"Host"}
	r.program.Routes = []control.Route{{Pattern: "a.test/", Timeout: routeTimeout}, {Pattern: "b.test/", Timeout: routeTimeout}}
	r.cutTo(2, "")
	r.expect(r.post("http://a.test/", "", keyHeader, "k"), 200, "done")
	r.expectWithheld(r.post("http://b.test/", "", keyHeader, "k"), "credentials")
}

func TestAKeyThroughItsLife(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, napping)
		retry := func(status int, outcome string, headers ...string) {
			t.Helper()
			r.expect(r.post("/app/2s/", "", keyHeader, "k"), status, outcome, headers...)
		}
		r.refusals.Store(2)
		retry(503, "refused", VersionHeader, "")

		leaves, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		go r.postWith(leaves, "/app/2s/", "", keyHeader, "k")
		time.Sleep(time.Second)
		retry(409, "running")
		time.Sleep(2 * time.Second)
		retry(200, "done", OriginalVersionHeader, "1")

		r.program.Routes = nil
		r.add(2, napping)
		r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: 2, Until: forever}})
		retry(200, "done", OriginalVersionHeader, "1")
		time.Sleep(ledger.DefaultRetention.Answers)
		retry(504, "unknown", OriginalVersionHeader, "1")
		time.Sleep(ledger.DefaultRetention.Keys)
		retry(404, "done", VersionHeader, "2")
		r.expectRuns(1)
	})
}

func TestAnAnswerThatIsNotStoredIsNotGiven(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, echo)
		r.store.swap = func(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
			if r.runs.Load() > 0 {
				return kv.Record{}, false, kv.ErrFull
			}
			return r.store.Store.Swap(ctx, w)
		}
		r.expect(r.post("/only", "", keyHeader, "k"), 504, "unknown")
		r.expect(r.post("/only", "", keyHeader, "other"), 503, "refused")
		r.store.swap = nil
		r.expect(r.post("/only", "", keyHeader, "k"), 409, "running")
		time.Sleep(routeTimeout)
		r.expect(r.post("/only", "", keyHeader, "k"), 504, "unknown")
		r.expectRuns(1)
	})
}

func TestAClaimInDoubtIsReleasedWhenTheStoreReturns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, echo)
		back := time.Now().Add(20 * time.Second)
		r.store.swap = func(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
			if time.Now().After(back) {
				return r.store.Store.Swap(ctx, w)
			}
			_, _, _ = r.store.Store.Swap(ctx, w)
			return kv.Record{}, false, outcome.Unknown("the reply was lost")
		}
		r.expect(r.post("/only", "", keyHeader, "k"), 503, "refused")
		time.Sleep(time.Until(back) + 2*time.Second)
		r.expect(r.post("/only", "", keyHeader, "k"), 200, "done", VersionHeader, "1")
		r.expectRuns(1)
	})
}

func TestLargeAnswersAreGivenOnceAndKeptIfTheyFit(t *testing.T) {
	r := newRig(t, echo)
	for size, kept := range map[int]bool{
		relay.MaxBuffered: true, relay.MaxBuffered + 1: true, ledger.MaxAnswer: false, 3 * ledger.MaxAnswer: false,
	} {
		body, key := strings.Repeat("x", size), strconv.Itoa(size)
		first, again := r.post("/only", body, keyHeader, key), r.post("/only", body, keyHeader, key)
		r.expect(first, 200, "done")
		if first.Body.String() != body || (again.Body.String() == body) != kept {
			t.Errorf("of %d bytes, got %d and then %d", size, first.Body.Len(), again.Body.Len())
		}
		if !kept {
			r.expect(again, 504, "unknown", OriginalVersionHeader, "1")
		}
	}
	r.expectRuns(4)
}

func TestBadRequestsAreRejected(t *testing.T) {
	r := newRig(t, echo)
	for _, key := range []string{"", `""`, `"open`, `"a"b`, `"\n"`, "é", strings.Repeat("k", maxKey+1)} {
		r.expect(r.post("/only", "", keyHeader, key), 400, "refused", RetryableHeader, "false", "Retry-After", "")
	}
	r.expect(r.post("/only", "", keyHeader, "a", keyHeader, "b"), 400, "refused")
	r.expect(r.post("/only", strings.Repeat("x", maxKeyedBody+1), keyHeader, "k"), 413, "refused")
	r.expect(r.post("/nowhere", ""), 404, "done", VersionHeader, "1")
	r.expect(r.post("/app/a", ""), 307, "done", "Location", "/app/a/")
	r.expectRuns(0)
	if held := r.bodyBytes.Load() + r.requests.Load(); held != 0 {
		t.Errorf("%d is still held", held)
	}
}

func TestOwnHeadersCannotBeForged(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Saw", r.Header.Get(VersionHeader))
		w.Header().Set(OutcomeHeader, "refused")
		w.Header()["placewell-retryable"] = []string{"true"}
		w.Header().Set(http.TrailerPrefix+VersionHeader, "9")
	})
	r.expect(r.post("/only", "", VersionHeader, "9"), 200, "done",
		"Saw", "", VersionHeader, "1", "placewell-retryable", "", http.TrailerPrefix+VersionHeader, "")
}

func TestGRPCClientsMayResendOnlyARefusal(t *testing.T) {
	r := newRig(t, func(http.ResponseWriter, *http.Request) { panic(relay.Result{Outcome: relay.Unknown}) })
	r.expect(r.post("/only", "", "Content-Type", "application/grpc"), 200, "unknown", "Grpc-Status", "2")
	r.refusals.Store(2)
	r.expect(r.post("/only", "", "Content-Type", "application/grpc"), 200, "refused", "Grpc-Status", "14")
}

func FuzzParseKey(f *testing.F) {
	for _, seed := range []string{"bare", `"quoted"`, `"a\"\\"`, `"\`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		key, err := ParseKey([]string{text})
		if err != nil {
			return
		}
		if again, err := ParseKey([]string{strconv.Quote(key)}); again != key || key == "" || len(key) > maxKey {
			t.Fatalf("%q gave %q, which quoted gave %q, %v", text, key, again, err)
		}
	})
}
