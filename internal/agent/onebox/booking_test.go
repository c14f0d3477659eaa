package onebox_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/examples/settle/freight"
	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/onebox"
	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
)

// lapsingStore drops the first booking that is written down, and reports what lapse returns.
type lapsingStore struct {
	*memory.Store
	lapse  func(context.Context) error
	lapsed atomic.Bool
}

func (s *lapsingStore) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	if strings.Contains(w.Key.Space, "open-bookings") && !s.lapsed.Swap(true) {
		return kv.Record{}, false, s.lapse(ctx)
	}
	return s.Store.Swap(ctx, w)
}

// No sweeper can find such a booking, so its handler must see to its answer after the request has ended.
func TestABookingThatWasNotWrittenDownGetsAnAnswer(t *testing.T) {
	for want, lapse := range map[string]func(context.Context) error{
		"ann has place 1": func(context.Context) error { return outcome.Unknown("the store is silent") },
		"nothing was booked": func(ctx context.Context) error {
			<-ctx.Done()
			return outcome.Refused("the store is away")
		},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			program := must.Have(decl.Compile(freight.Modules))(t)
			box := must.Have(onebox.Start(t.Context(), onebox.Config{
				Program: program, Settings: must.Have(settings.Parse(nil, program.Modules))(t),
				Store: &lapsingStore{Store: memory.New(), lapse: lapse},
			}, onebox.Together(len(freight.Modules))))(t)
			defer box.Close()
			var w *httptest.ResponseRecorder
			must.Eventually(t, "the booking has an answer", func() bool {
				request := httptest.NewRequest(http.MethodPost, "/bookings/lisbon?customer=ann", nil)
				request.Header.Set("Idempotency-Key", "k")
				w = httptest.NewRecorder()
				box.Gateway.ServeHTTP(w, request)
				return w.Header().Get("Placewell-Outcome") == "done"
			})
			if !strings.HasPrefix(w.Body.String(), want) {
				t.Errorf("the answer is %d %s", w.Code, w.Body)
			}
		})
	}
}
