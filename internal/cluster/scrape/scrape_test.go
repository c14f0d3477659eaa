package scrape

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// A process closes its modules only once its calls have returned, and promhttp's handler ignores its context.
func TestAStuckHandlerHoldsNoCallAndDoesNotPileUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const stuckFor, patience = time.Hour, 2 * time.Second
		var runs atomic.Int32
		Handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			runs.Add(1)
			time.Sleep(stuckFor)
			fmt.Fprintln(w, "a 1")
		}))))
		r := newRenderer()
		for range 3 * maxRuns {
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			_, err := r.render(ctx, struct{}{})
			cancel()
			if took := time.Since(began); err == nil || took > patience {
				t.Fatalf("a scrape took %v, and ended with %v", took, err)
			}
		}
		if runs.Load() != maxRuns {
			t.Errorf("%d runs of the handler are stuck, want %d", runs.Load(), maxRuns)
		}
		if text := must.Have(r.render(t.Context(), struct{}{}))(t); string(text) != "a 1\n" {
			t.Errorf("once they had returned, the page was %q", text)
		}
	})
}
