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

// Each record is written twice for each page that is sent.
func TestTheMoveOfABusyLargeRecordEnds(t *testing.T) {
	const pages = 100
	for _, c := range []struct{ records, size int }{{1, 200_000}, {1, 300_000}, {5, 300_000}, {20, 50_000}} {
		p, written := newPair(t), map[kv.Key][]byte{}
		giver := p.shards[p.m.Owner(shuttled.From)]
		write := func(fill int) {
			for n := range c.records {
				w := kv.Write{Key: kv.Pin("@s", shuttled.From, fmt.Sprint(n)), Always: true, Value: bytes.Repeat([]byte{byte(fill)}, c.size)}
				if p.write(w).Status == kv.OK { // It is refused while nobody owns the slot.
					written[w.Key] = w.Value
				}
			}
		}
		write(0)
		p.turnAround()
		m := &mover{from: giver, shards: p.shards}
		for sent := 0; NewView(giver, nil).Giving() && sent < pages; {
			if m.advance(); len(m.sent) > 0 {
				sent, m.sent = sent+1, nil
				if NewView(giver, nil).serves(shuttled.From) {
					write(2 * sent)
					write(2*sent + 1)
				}
			}
		}
		if NewView(giver, nil).Giving() {
			t.Fatalf("the move of %+v has not ended after %d pages", c, pages)
		}
		taker := NewView(p.shards[p.m.Owner(shuttled.From)], nil)
		for key, want := range written {
			if got := taker.Get(&kv.Request{Write: kv.Write{Key: key}}); len(written) != c.records || !bytes.Equal(got.Value, want) {
				t.Errorf("after the move of %+v, %v lacks its last write", c, key)
			}
		}
	}
}
