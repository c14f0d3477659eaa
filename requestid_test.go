package placewell_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
)

func TestEveryModuleKnowsTheRequestsID(t *testing.T) {
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		_, err := outer.Call(r.Context(), 0)
		fmt.Fprint(w, placewell.RequestID(r.Context()), " ", err)
	}))
	everywhere(t, func(t *testing.T, p *program) {
		// Only the first few are sure to be timed, and those take another path.
		for i := range 30 {
			request := must.Get(http.NewRequest(http.MethodGet, p.URL, nil))
			if i%2 == 0 {
				request.Header.Set("X-Request-Id", strings.Repeat("x", 1+4*i))
			}
			response, err := http.DefaultClient.Do(request)
			must.Pass(t, err)
			body, id := must.Get(io.ReadAll(response.Body)), response.Header.Get("Placewell-Request-Id")
			if response.Body.Close(); string(body) != id+" "+id || id == "" || len(response.Trailer) > 0 {
				t.Errorf("request %q got %q, and the trailer %v", id, body, response.Trailer)
			}
		}
		if id := placewell.RequestID(p.Context()); id != "" {
			t.Errorf("outside a request, the ID is %q", id)
		}
	}, front, module(outer, func(ctx context.Context, _ int) (int, error) {
		ctx, cancel := context.WithTimeout(placewell.WithMetadata(ctx, "k", "v"), time.Minute)
		defer cancel()
		return inner.Call(ctx, 0)
	}), module(inner, func(ctx context.Context, _ int) (int, error) { return 0, fmt.Errorf("%s", placewell.RequestID(ctx)) }))
}
