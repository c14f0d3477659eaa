package placewell_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

func TestWorkBeforeAPermanentRedirectIsNotRepeatedAtTheOtherHost(t *testing.T) {
	fees := state.NewTable[int]("redirect-fees")
	charge := func(ctx context.Context, key string) (int, error) {
		return fees.Update(ctx, key, func(n *int, _ bool) error { *n++; return nil })
	}
	remote := placewell.Method[string, int]("till.Charge")
	till := placewell.Define("till", placewell.New[empty],
		placewell.Bind(remote, func(_ *empty, ctx context.Context, key string) (int, error) { return charge(ctx, key) }))
	serve := func(_ *empty, w http.ResponseWriter, r *http.Request) {
		switch r.PathValue("how") {
		case "call":
			must.Get(remote.Call(r.Context(), r.URL.Path))
		case "transaction":
			must.Pass(t, state.Atomically(r.Context(), func(ctx context.Context) error {
				_, err := charge(ctx, r.URL.Path)
				return err
			}))
		default:
			must.Get(charge(r.Context(), r.URL.Path))
		}
		if http.Redirect(w, r, "http://b.example"+r.URL.Path, http.StatusPermanentRedirect); r.PathValue("how") == "flush" {
			must.Pass(t, http.NewResponseController(w).Flush())
		}
	}
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/{how}", serve), placewell.Route("/atomic/{how}", serve, placewell.Atomic()))
	for _, layout := range []placewelltest.Layout{placewelltest.Together, placewelltest.Apart} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			p := placewelltest.Start(t, layout, placewelltest.Config{Modules: []placewell.Module{front, till}})
			for _, path := range []string{"/write", "/call", "/transaction", "/flush", "/atomic/write", "/atomic/call"} {
				for _, host := range []string{"a.example", "b.example"} {
					request := must.Get(http.NewRequest(http.MethodPut, p.URL+path, nil))
					request.Host, request.Header["Idempotency-Key"] = host, []string{path}
					response, err := http.DefaultTransport.RoundTrip(request)
					must.Pass(t, err)
					response.Body.Close()
				}
				if n, _, err := fees.Get(p.Context(), path); n != 1 {
					t.Errorf("%s charged %d fees: %v", path, n, err)
				}
			}
		})
	}
}

func TestWorkOutsideTheStoreIsNotRepeatedAfterAPermanentRedirect(t *testing.T) {
	notes := state.NewTable[int]("redirect-notes")
	runs := make(chan context.Context, 3) // Each stands for a write to a database of the program's own.
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/fee", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		runs <- context.WithoutCancel(r.Context())
		http.Redirect(w, r, "http://b.example/fee", http.StatusPermanentRedirect)
	}))
	p := placewelltest.Start(t, placewelltest.Together, placewelltest.Config{Modules: []placewell.Module{front}})
	for _, hop := range []struct {
		host   string
		status int
	}{{"a.example", 308}, {"a.example", 308}, {"b.example", 422}} {
		request := must.Get(http.NewRequest(http.MethodPut, p.URL+"/fee", nil))
		request.Host, request.Header["Idempotency-Key"] = hop.host, []string{"one"}
		response, err := http.DefaultTransport.RoundTrip(request)
		must.Pass(t, err)
		if response.Body.Close(); len(runs) != 1 || response.StatusCode != hop.status {
			t.Errorf("one key has run %d times, and %s answers %s", len(runs), hop.host, response.Status)
		}
	}
	must.Pass(t, notes.Put(<-runs, "k", 1)) // The one run may go on after its answer.
}
