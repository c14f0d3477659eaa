package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAClientSendsNothingToServersThatHaveBeenSilentForTwoSeconds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newStore(t, 1, nearby)
		client := w.newClient(pki.Process, w.network.Join(t.Context(), "writer", w.latency))
		client.SetMap(must.Have(w.operator().Stores(t.Context()))(w))
		write := func(name string) error {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			_, _, err := client.Swap(ctx, kv.Write{Key: kv.Key{Space: "doubt", Name: name}})
			return err
		}
		must.Pass(t, write("first"))
		w.network.Sever(func(_, to string) bool { return to == "writer" })
		if err := write("sent"); !errors.Is(err, outcome.ErrUnknown) {
			t.Errorf("a write without a reply gave %v", err)
		}
		if err := write("unsent"); !errors.Is(err, outcome.ErrRefused) {
			t.Errorf("the next gave %v", err)
		}
		w.network.Sever(nil)
	})
}
