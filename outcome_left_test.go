package placewell_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state"
)

func TestWorkThatAHandlerLeavesRunning(t *testing.T) {
	begun := make(chan struct{})
	hang := func(ctx context.Context) error {
		begun <- struct{}{}
		<-ctx.Done()
		return ctx.Err()
	}
	leaving := func(work func(context.Context)) func(*empty, http.ResponseWriter, *http.Request) {
		return func(_ *empty, w http.ResponseWriter, r *http.Request) {
			go work(r.Context())
			<-begun
			if w.WriteHeader(http.StatusNoContent); r.URL.Path == "/flushed" {
				w.(http.Flusher).Flush()
			}
		}
	}
	front := placewell.Define("front", placewell.New[empty],
		placewell.Route("/transaction", leaving(func(ctx context.Context) { _ = state.Atomically(ctx, hang) })),
		placewell.Route("/flushed", leaving(func(ctx context.Context) { _, _ = inner.Call(ctx, 0) })),
		placewell.Route("/outside", leaving(func(ctx context.Context) { _, _ = inner.Call(state.Outside(ctx), 0) }), placewell.Atomic()))
	everywhere(t, func(t *testing.T, p *program) {
		for path, want := range map[string]string{"/transaction": "unknown", "/flushed": "unknown", "/outside": "done"} {
			response, err := http.Post(p.URL+path, "", nil)
			must.Pass(t, err)
			if response.Body.Close(); response.Header.Get("Placewell-Outcome") != want {
				t.Errorf("%s was told %s", path, response.Header.Get("Placewell-Outcome"))
			}
		}
	}, front, module(inner, func(ctx context.Context, _ int) (int, error) { return 0, hang(ctx) }))
}
