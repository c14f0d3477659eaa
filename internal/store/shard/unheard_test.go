package shard

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

func TestAPageIsTrimmedOnlyForALossThatItsGiverMissed(t *testing.T) {
	three := &kv.Map{Epoch: 5, Shards: [][]string{{"a"}, {"b"}, {"c"}}, Moving: true}
	key := kv.Key{Space: "s", Name: "k"}
	for three.Owner(kv.Slot(key.Name)) != 2 {
		key.Name += "k"
	}
	for name, test := range map[string]struct {
		heard     []uint64
		trimAfter time.Duration
		want      string
	}{
		"the giver knew of no loss":    {nil, time.Hour, "key"},
		"it knew of an earlier one":    {[]uint64{0, 6}, time.Hour, "key"},
		"it knew of this one":          {[]uint64{0, 7}, time.Hour, "key, answer"},
		"it knew of another too":       {[]uint64{3, 7}, time.Hour, "key, answer"},
		"the record is of plain state": {nil, 0, "key, answer"},
	} {
		taker := newTable(t, three)
		taker.run(func(b *Batch) { taker.check(b.HearOfLoss(kv.Loss{Shard: 1, ID: 7})) })
		taker.pass(time.Second)
		sent := kv.Record{Revision: 9, Value: []byte("key, answer")}
		page := kv.Page{
			Next:    kv.Listing{From: kv.Key{Space: key.Space}},
			Entries: []kv.Entry{{Name: key.Name, Record: sent, Expiry: kv.Expiry{TrimAfter: test.trimAfter, TrimTo: 3}}},
		}
		taker.run(func(b *Batch) {
			_, err := b.Load(kv.Load{Page: page.Append(nil), Heard: test.heard, Grant: kv.Span{To: kv.Slots}}, time.Time{})
			taker.check(err)
		})
		got := taker.get(key)
		if string(got.Value) != test.want || (got.Revision == sent.Revision) != (test.want == string(sent.Value)) {
			t.Errorf("%s: the record is %q at revision %d, want %q", name, got.Value, got.Revision, test.want)
		}
	}
}
