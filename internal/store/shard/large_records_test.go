package shard

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func (p *pair) mustWrite(t *testing.T, key kv.Key, value []byte) {
	t.Helper()
	if status := p.write(kv.Write{Key: key, Value: value}).Status; status != kv.OK {
		t.Fatalf("a write got status %d", status)
	}
}

func TestABurstOfLargeWritesCostsAFollowerNoScan(t *testing.T) {
	const records = 100
	p := newPair(t)
	tb := p.shards[0]
	tb.run(func(b *Batch) { tb.check(b.Follow("cards")) })
	follow := func(cursor uint64) kv.Followed {
		v := NewView(tb, nil)
		reply := v.Followed(kv.Following{Table: "cards", Cursor: cursor})
		tb.check(v.Err())
		return reply
	}
	reply := follow(0)
	for n, written := 0, 0; written < records; n++ {
		if key := (kv.Key{Space: "cards", Name: fmt.Sprint(n)}); p.m.Owner(key.Slot()) == 0 {
			p.mustWrite(t, key, make([]byte, 100_000))
			written++
		}
	}
	changes := 0
	for reply.Behind = true; reply.Behind; {
		reply = follow(reply.Cursor)
		for range reply.Changes.All() {
			changes++
		}
	}
	var wrong error
	if changes < records {
		wrong = fmt.Errorf("the log gave %d of %d changes, and the slots %v must be scanned again", changes, records, reply.Broken)
	}
	knownbug.Expect(t, "burst-of-large-writes-reloads-copied-table", wrong)
}

// The record is written twice for each page that is sent.
func TestTheMoveOfABusyLargeRecordEnds(t *testing.T) {
	const pages = 100
	ends := func(size int) bool {
		p, key := newPair(t), kv.Pin("@s", shuttled.From, "busy")
		giver := p.shards[p.m.Owner(shuttled.From)]
		p.mustWrite(t, key, make([]byte, size))
		p.turnAround()
		m := &mover{from: giver, shards: p.shards}
		for sent := 0; NewView(giver, nil).Giving() && sent < pages; {
			if m.advance(); len(m.sent) > 0 {
				sent, m.sent = sent+1, nil
				for i := range 2 { // These may be refused, as while nobody owns the slot.
					p.write(kv.Write{Key: key, Value: bytes.Repeat([]byte{byte(2*sent + i)}, size)})
				}
			}
		}
		return !NewView(giver, nil).Giving()
	}
	if !ends(200_000) {
		t.Fatal("the move of a record that is smaller than a page does not end")
	}
	var wrong error
	if !ends(300_000) {
		wrong = fmt.Errorf("the move of one record has not ended after %d pages", pages)
	}
	knownbug.Expect(t, "hot-large-record-never-moves", wrong)
}
