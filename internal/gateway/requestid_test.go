package gateway

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/failure"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/relay"
)

func TestEveryResponseHasAnID(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(RequestIDHeader, "forged")
		_, _ = w.Write([]byte(w.(*relay.Exchange).RequestID()))
	})
	seen := map[string]bool{}
	for _, c := range []struct {
		want    string // or "" for a new one
		headers []string
	}{
		{}, {},
		{"mine-1", []string{RequestIDHeader, "mine-1", proxyIDHeader, "proxy-1"}},
		{"Root=1-5759e988", []string{proxyIDHeader, "Root=1-5759e988"}},
		{"", []string{proxyIDHeader, "has a space"}},
		{"", []string{proxyIDHeader, strings.Repeat("x", maxRequestID+1)}},
		{"", []string{proxyIDHeader, "a", proxyIDHeader, "b"}},
	} {
		w := r.post("/only", "", c.headers...)
		id := w.Header().Get(RequestIDHeader)
		if r.expect(w, 200, "done"); w.Body.String() != id || seen[id] || c.want != "" && id != c.want || c.want == "" && len(id) != 16 {
			t.Errorf("%q: the client has %q, and the handler %q", c.headers, id, w.Body)
		}
		seen[id] = true
	}
	for _, bad := range []string{"", "a\"b", "é", strings.Repeat("x", maxRequestID+1)} {
		w := r.post("/only", "", RequestIDHeader, bad)
		if r.expect(w, 400, "refused"); !strings.Contains(w.Body.String(), RequestIDHeader) || len(w.Header().Get(RequestIDHeader)) != 16 {
			t.Errorf("%q: got %v %s", bad, w.Header(), w.Body)
		}
	}
	r.expect(r.post("/nowhere", "", proxyIDHeader, "lost"), 404, "done", RequestIDHeader, "lost")
}

func TestAnIDHasNoSayInAReplay(t *testing.T) {
	r := newRig(t, echo)
	const auth = "Authorization"
	r.expect(r.post("/only", "a", keyHeader, "k", auth, "alice", RequestIDHeader, "one"), 200, "done", RequestIDHeader, "one")
	r.expect(r.post("/only", "a", keyHeader, "k", auth, "alice", proxyIDHeader, "two"), 200, "done", RequestIDHeader, "two")
	r.expect(r.post("/only", "a", keyHeader, "k", auth, "alice"), 200, "done")
	r.expect(r.post("/only", "a", keyHeader, "k", auth, "bob", RequestIDHeader, "one"), 422, "mismatch")
	r.expectRuns(1)
}

func TestTheGatewayRecordsItsPartOfEachFailure(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
			switch r.PathValue("name") {
			case "own":
				w.WriteHeader(http.StatusBadGateway)
			case "slow":
				time.Sleep(routeTimeout + time.Second)
			case "broken":
				w.(http.Flusher).Flush()
				panic(relay.Result{Outcome: relay.Failed})
			}
		})
		r.config.Failures = failure.NewBook(1 << 20)
		expect := func(name, outcome, cause string, headers ...string) {
			t.Helper()
			func() {
				defer func() { _ = recover() }() // as net/http does for a response that breaks off
				r.post("/app/"+name+"/", "", append(headers, RequestIDHeader, name)...)
			}()
			got := r.config.Failures.Find(failure.Query{RequestID: name, Limit: 9})
			if outcome == "" && len(got) == 0 {
				return
			}
			if len(got) != 1 || got[0].Outcome != outcome || !strings.Contains(got[0].Cause, cause) || got[0].Version != 1 || got[0].Route == "" {
				t.Errorf("%s: got %+v", name, got)
			}
		}
		expect("well", "", "")
		expect("own", "done", "")
		expect("slow", "unknown", "deadline exceeded")
		expect("broken", "failed", "broke off")
		r.refusals.Store(2)
		expect("homeless", "refused", "the module is not here")
		r.store.swap = func(context.Context, kv.Write) (kv.Record, bool, error) { return kv.Record{}, false, kv.ErrFull }
		expect("full", "refused", "disk is full", keyHeader, "k")
		time.Sleep(time.Minute)
	})
}
