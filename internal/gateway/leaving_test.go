package gateway

import (
	"context"
	"net/http"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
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
