package restore

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/engine/embedded"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// A key that has moved is in the logs of two shards, which are read side by side.
func TestTheLastWriteOfALaterKeyWinsInAnyOrder(t *testing.T) {
	t.Parallel()
	ages := map[string]time.Duration{"released": time.Minute, "settled": time.Second}
	for _, order := range [][]string{{"released", "settled"}, {"settled", "released"}} {
		c := &shardCopy{Offline: must.Have(embedded.OpenOffline(t.TempDir(), func(string) error { return nil }))(t)}
		m, past := &kv.Map{Epoch: 1, Shards: [][]string{{"127.0.0.1:1"}}}, &Past{copies: map[int]*shardCopy{0: c}}
		must.Pass(t, c.change(func(b *shard.Batch) error { b.Adopt(kv.Settings{Map: m}, kv.RestoreMark{}, nil); return nil }))
		keys := kv.Listing{From: kv.Key{Space: "keys"}}
		for _, state := range order {
			e := kv.Entry{Name: "k", Record: kv.Record{Revision: 1, Value: []byte(state), Age: ages[state]}, Expiry: kv.Expiry{DeleteAfter: time.Hour}}
			must.Pass(t, past.load(m, &kv.Page{Next: keys, Entries: []kv.Entry{e}}))
		}
		if kept := c.view().Page(keys, kv.Slots).Entries; len(kept) != 1 || !slices.Equal(kept[0].Value, []byte("settled")) {
			t.Errorf("after %v it has %v", order, kept)
		}
		must.Pass(t, c.Close())
	}
}
