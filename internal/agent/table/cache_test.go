package table

import (
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
)

func TestTheCacheFollowsAStoreThatWentBackButNotALateRead(t *testing.T) {
	var g recordCache
	key := kv.Key{Space: "s"}
	for _, step := range []struct{ put, want uint64 }{{1 << 42, 1 << 42}, {1<<42 - 900, 1 << 42}, {1 << 41, 1 << 41}} {
		if g.put(key, kv.Record{Revision: step.put}); g.get(key).Revision != step.want {
			t.Errorf("after revision %d the guess is %d, want %d", step.put, g.get(key).Revision, step.want)
		}
	}
}
