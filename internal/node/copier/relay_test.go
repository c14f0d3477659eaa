package copier

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/copied"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// loaded returns a whole copy from two shards, each of which has half of the slots and was last heard at the given time.
func loaded(t *testing.T, heard [2]clock.Time) *table {
	file := must.Have(copied.NewFile())(t)
	c := New(Config{File: file, Limit: 1 << 20})
	t.Cleanup(func() { c.close(); file.Close() })
	c.Apply(control.CopiedTables{Tables: []string{"rates"}, Serving: 1, InUse: 1})
	rates := c.tables[0]
	rates.checkpoint.Cursors = []uint64{1, 1}
	rates.checkpoint.setSlots([][]kv.Span{{{To: kv.Slots / 2}}, {{From: kv.Slots / 2, To: kv.Slots}}})
	for bucket := range copied.Buckets {
		rates.copy.RaiseMark(bucket, heard[2*bucket/copied.Buckets])
	}
	return rates
}

// While a shard is down, a child of the root turns to the store and back again and again.
func TestAShardThatIsDownCostsAFollowerNoScanOfAnother(t *testing.T) {
	now := clock.Now().Add(time.Hour)
	down := now.Add(-20 * time.Second)
	root, child := loaded(t, [2]clock.Time{now, down}), loaded(t, [2]clock.Time{now.Add(-time.Second), down})
	var f follow
	for more := true; more; {
		u, _ := root.answer(child.want(&f), now, 0)
		more = child.follow(&f, u, now)
	}
	if child.copy.Mark(0) != now {
		t.Fatal("the child has had no news of the healthy shard")
	}
	var wrong error
	if lacking := child.checkpoint.lacking(); slices.ContainsFunc(lacking, func(s kv.Span) bool { return s.From < kv.Slots/2 }) {
		wrong = fmt.Errorf("at its next turn to the store, the child would scan the slots %v", lacking)
	}
	knownbug.Expect(t, "down-shard-ages-other-shards-keys", wrong)
}
