package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/relay"
)

func TestOnlyOpenEndedStreamsAreNotWaitedFor(t *testing.T) {
	handler := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", r.Header.Get("Accept"))
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}
	eachProtocol(t, handler, func(t *testing.T, r *rig, url string, client *http.Client) {
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		for _, kind := range []string{"text/csv", "text/event-stream", "text/event-stream; charset=utf-8"} {
			request := posting(url, nil).WithContext(ctx)
			request.Header.Set("Accept", kind)
			send(t, client, request)
			if got := r.Unfinished(); got != 1 {
				t.Errorf("with a stream of %s, %d requests are unfinished, want only the download", kind, got)
			}
		}
		hangUp()
		must.Eventually(t, "the streams end", func() bool { return r.Totals().InFlight == 0 })
		if got := r.Unfinished(); got != 0 {
			t.Errorf("%d requests are unfinished in an idle gateway", got)
		}
	})
}

func TestAnEventStreamThatTheRuntimeEndsIsNoFailure(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		w.(http.Flusher).Flush()
		panic(relay.Result{Outcome: relay.Unknown, Retryable: true})
	})
	address, client := r.listen(1)
	response, err := client.Post("http://"+address+"/only", "", nil)
	must.Pass(t, err)
	defer response.Body.Close()
	if _, err := io.ReadAll(response.Body); err == nil {
		t.Error("it ended cleanly")
	}
	must.Eventually(t, "it is counted as done", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.versions[1].entries[1].total.outcomes[done] == 1
	})
}

// The server asks for that when it is short of descriptors, and event streams often say "keep-alive".
func TestAHandlerCannotKeepAConnectionThatTheServerEnds(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Connection", "keep-alive") })
	w := httptest.NewRecorder()
	w.Header().Set("Connection", "close")
	r.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/only", nil))
	r.expect(w, http.StatusOK, "done", "Connection", "close")
}
