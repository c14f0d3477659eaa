package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
)

// If slow writes brought pings and searches, a shard that is slow from its load would get more load.
func TestASlowShardIsSentLittleButItsWrites(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{15 * time.Millisecond, 40 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			const writes = 100
			w := newStore(t, 1, nearby)
			distant := w.network.Join(w.Context(), "machine-0", latency)
			client := w.newClient(pki.Process, distant)
			client.SetMap(must.Have(w.operator().Stores(w.Context()))(w))
			write := func(count int) {
				for i := range count {
					_, _, err := client.Swap(w.Context(), kv.Write{Key: kv.Key{Space: "slow", Name: fmt.Sprint(i)}, Always: true})
					must.Pass(t, err)
					time.Sleep(time.Second / 4)
				}
			}
			write(10)
			distant.Sent.Store(0)
			write(writes)
			if sent := distant.Sent.Load(); sent > writes*11/10 {
				t.Errorf("with a latency of %v, %d writes took %d packets", latency, writes, sent)
			}
		})
	}
}
