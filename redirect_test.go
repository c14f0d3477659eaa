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

func TestWorkAfterAPermanentRedirectToTheSamePathIsRefused(t *testing.T) {
	notes := state.NewTable[int]("redirect-notes")
	detached := make(chan context.Context, 1)
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		detached <- context.WithoutCancel(r.Context())
		http.Redirect(w, r, "http://b.example/same", http.StatusPermanentRedirect)
	}))
	p := placewelltest.Start(t, placewelltest.Together, placewelltest.Config{Modules: []placewell.Module{front}})
	for path, refused := range map[string]bool{"/same": true, "/other": false} {
		request := must.Get(http.NewRequest(http.MethodPut, p.URL+path, nil))
		request.Header.Set("Idempotency-Key", path)
		response, err := http.DefaultTransport.RoundTrip(request)
		must.Pass(t, err)
		response.Body.Close()
		if err := notes.Put(<-detached, path, 1); placewell.Retryable(err) != refused {
			t.Errorf("a write after the redirect of %s gave %v", path, err)
		}
	}
}
