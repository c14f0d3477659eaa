package placewell_test

import (
	"context"
	"net/http"
	"strconv"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
)

func TestAnErrorGivesWayToAnUnknownOutcome(t *testing.T) {
	// The outer method hides what became of the inner call.
	hide := module(outer, func(ctx context.Context, n int) (int, error) {
		_, _ = inner.Call(ctx, n)
		return 0, nil
	})
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/{status}", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		_, _ = outer.Call(r.Context(), 0)
		if code := r.FormValue("grpc"); code != "" {
			w.Header().Set(r.FormValue("prefix")+"Grpc-Status", code)
		}
		w.WriteHeader(must.Get(strconv.Atoi(r.PathValue("status"))))
	}))
	everywhere(t, func(t *testing.T, p *program) {
		outcomeOf := func(method, path, key string) string {
			request := must.Get(http.NewRequest(method, p.URL+path, nil))
			if key != "" {
				request.Header.Set("Idempotency-Key", key)
			}
			response, err := http.DefaultClient.Do(request)
			must.Pass(t, err)
			defer response.Body.Close()
			return response.Header.Get("Placewell-Outcome")
		}
		for _, c := range []struct{ method, path, key, want string }{
			{"POST", "/201", "", "done"},
			{"POST", "/400", "", "unknown"},
			{"POST", "/409", "a", "unknown"},
			{"DELETE", "/429", "", "unknown"},
			{"POST", "/200?grpc=0", "", "done"},
			{"POST", "/200?grpc=14", "", "unknown"},
			{"POST", "/200?grpc=14&prefix=Trailer:", "", "unknown"},
			{"GET", "/404", "", "done"},
			{"GET", "/404", "b", "unknown"},
			{"GET", "/500", "", "unknown"},
		} {
			if got := outcomeOf(c.method, c.path, ""); got != "done" {
				t.Errorf("%+v with every outcome known: got %s", c, got)
			}
			p.LoseNextReply(inner)
			if got := outcomeOf(c.method, c.path, c.key); got != c.want {
				t.Errorf("%+v: got %s", c, got)
			}
			if c.key != "" && outcomeOf(c.method, c.path, c.key) != c.want {
				t.Errorf("%+v: the retry was told otherwise", c)
			}
		}
	}, front, hide, module(inner, func(context.Context, int) (int, error) { return 0, nil }))
}
