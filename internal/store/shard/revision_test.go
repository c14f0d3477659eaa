package shard

import (
	"maps"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/store/kv"
)

// A shard goes back to any state that it has had, or is replaced by an empty one, or
// by one that is loaded with such a state's records. No revision is ever given twice.
func TestNoRevisionIsGivenTwice(t *testing.T) {
	key, today := kv.Key{Space: "s", Name: "k"}, time.Unix(1_800_000_000, 0)
	rapid.Check(t, func(t *rapid.T) {
		tb, given, states := newTable(t, oneShard), map[uint64]bool{}, []map[string][]byte{}
		reopen := func(rows map[string][]byte) {
			tb.rows, tb.reading.Clock = maps.Clone(rows), tb.reading.Clock+1
		}
		empty := func() {
			reopen(map[string][]byte{})
			tb.configure(kv.Settings{Map: oneShard})
		}
		earlier := func(t *rapid.T) map[string][]byte { return states[rapid.IntRange(0, len(states)-1).Draw(t, "state")] }
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				before := tb.get(key).Revision
				ticket := kv.Ticket{Client: 1, Sequence: uint64(len(given))}
				revision := tb.swap(kv.Request{Ticket: ticket, Write: kv.Write{Key: key, Always: true}}).Revision
				if given[revision] || revision <= before {
					t.Fatalf("revision %d follows %d, and those given so far are %v", revision, before, given)
				}
				given[revision] = true
			},
			"tick":    func(*rapid.T) { tb.pass(time.Millisecond) },
			"recover": func(t *rapid.T) { reopen(earlier(t)) },
			"put back unnoticed": func(t *rapid.T) {
				tb.rows = maps.Clone(earlier(t))
				tb.reading.Time += rapid.SampledFrom([]time.Duration{revisionTick, time.Second, 2 * maxPaced}).Draw(t, "after")
			},
			"wipe": func(*rapid.T) { empty() },
			"restore": func(t *rapid.T) {
				tb.rows = earlier(t)
				page := NewView(tb, nil).Page(kv.Listing{From: kv.Key{Space: key.Space}}, kv.Slots)
				empty()
				tb.run(func(b *Batch) {
					_, _ = b.Hold(b.Settings()) // The load fails if this has.
					defer b.Claim()
					if status, err := b.load(page.Append(nil), today); status != kv.OK || err != nil {
						t.Fatalf("the restore gave %v, %v", status, err)
					}
				})
			},
			"": func(*rapid.T) { states = append(states, maps.Clone(tb.rows)) },
		})
	})
}

// The new shard of a move loses the grant and what followed, and is granted the slots again.
func TestAGrantThatIsRepeatedRepeatsNoRevision(t *testing.T) {
	two := &kv.Map{Epoch: 3, Shards: [][]string{{"a"}, {"b"}}, Moving: true}
	key := kv.Key{Space: "s", Name: "k"}
	for two.Owner(kv.Slot(key.Name)) != 1 {
		key.Name += "k"
	}
	given := map[uint64]bool{}
	for clock := range uint64(20) {
		tb := newTable(t, two)
		tb.reading.Clock = 2 + clock
		tb.pass(time.Millisecond)
		tb.run(func(b *Batch) {
			tb.check(b.Configure(kv.Settings{Format: kv.RowFormat}))
			_, err := b.Take(kv.Transfer{Move: kv.Move{Layout: 2, Span: two.Spans(1)[0], ID: 1}, Grant: true, Revision: 1 << 55})
			tb.check(err)
		})
		revision := tb.swap(kv.Request{Ticket: kv.Ticket{Client: 1}, Write: kv.Write{Key: key}}).Revision
		if given[revision] || revision <= 1<<55 {
			t.Fatalf("revision %d came after %v", revision, given)
		}
		given[revision] = true
	}
}

func TestSkipsLeaveRoomForEver(t *testing.T) {
	b := &Batch{View: new(View)}
	for b.head.reading.Clock = range uint64(1_000_000) {
		b.counted = uncounted
		b.skipIfInherited()
	}
	if b.head.revision > maxRevision/2 {
		t.Errorf("a million skips reached %d", b.head.revision)
	}
}

// Most batches use only the first revision of their block. Those of two histories must seldom meet.
func TestEachClockStartsItsBlocksElsewhere(t *testing.T) {
	t.Parallel()
	places := map[uint64]bool{}
	for clock := range uint64(20) {
		tb := newTable(t, oneShard)
		tb.reading.Clock = 2 + clock
		tb.pass(time.Millisecond)
		tb.reading.Time += time.Millisecond
		tb.run(func(b *Batch) { places[b.nextID()%revisionBlock] = true })
	}
	if len(places) != 20 {
		t.Errorf("the blocks of 20 clocks start in %d places", len(places))
	}
}
