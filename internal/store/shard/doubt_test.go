package shard

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestARestoredGiverSendsNoWriteInDoubtElsewhere(t *testing.T) {
	f := newFleet(t)
	giver, key := f.shards[0], kv.Key{Space: "s"}
	for i := 0; key.Name == "" || kv.OwnerAmong(2, kv.Slot(key.Name)) != 1; i++ {
		key.Name = fmt.Sprint(i)
	}
	backup := maps.Clone(giver.rows)
	write := kv.Request{Ticket: kv.Ticket{Client: 1}, Write: kv.Write{Key: key, Value: []byte("once")}}
	if got := giver.swap(write); got.Status != kv.OK {
		t.Fatalf("the first try gave %+v", got)
	}
	f.begin()
	f.finish()
	f.rewind(0, backup, 0)
	f.finish()
	if got := f.shards[1].get(key); string(got.Value) != "once" {
		t.Fatalf("the record has not moved: %+v", got)
	}
	write.Try++
	var wrong error
	if giver.swap(write).Status == kv.Elsewhere {
		wrong = errors.New("the writer is told that no copy was applied, so it will send another to the new shard")
	}
	knownbug.Expect(t, "write-in-doubt-applies-twice-after-giver-restore", wrong)
}
