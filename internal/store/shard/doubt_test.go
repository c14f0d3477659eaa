package shard

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

func TestARestoredGiverSendsNoWriteInDoubtElsewhere(t *testing.T) {
	f := newFleet(t)
	giver, key := f.shards[0], kv.Key{Space: "s"}
	for i := 0; key.Name == "" || kv.Unlisted(2).Owner(kv.Slot(key.Name)) != 1; i++ {
		key.Name = fmt.Sprint(i)
	}
	backup := maps.Clone(giver.rows)
	write := kv.Request{Ticket: kv.Ticket{Client: 1, Issued: NewView(giver, nil).Date()}, Write: kv.Write{Key: key, Value: []byte("once")}}
	if got := giver.swap(write); got.Status != kv.OK {
		t.Fatalf("the first try gave %+v", got)
	}
	f.begin()
	for f.step(0) {
	}
	f.rewind(0, backup)
	f.finish()
	giver.pass(time.Second)
	if got := f.shards[1].get(key); string(got.Value) != "once" {
		t.Fatalf("the record has not moved: %+v", got)
	}
	write.Try++
	if got := giver.swap(write); got.Status != kv.Outdated {
		t.Errorf("the writer is told %+v, as if no copy had been applied", got)
	}
}
