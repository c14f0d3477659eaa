package sim

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAClientThatOnlyPostsLeavesAPathThroughAFollower(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		w, key := newStore(t, 0, nearby), kv.Key{Space: "posted"}
		w.sever(fromOneMachine, w.leader(w.shards[0]), "machine-0")
		client := w.txnClient("machine-0")
		must.Have(client.Get(w.Context(), key))(w)
		time.Sleep(time.Second) // The read's own watch on the path ends.
		if _, ready := client.Leader(key); ready {
			t.Fatal("it would post through a follower")
		}
		w.network.Sever(nil)
		must.Eventually(t, "it can post", func() bool {
			_, ready := client.Leader(key)
			return ready
		})
	})
}
