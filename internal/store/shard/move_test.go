package shard

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/store/kv"
)

// A mover takes one step of a move at each call, and may be dropped at any.
type mover struct {
	from, to *table
	step     int
	grant    kv.Load
	page     kv.Page
}

func (m *mover) advance(width int) {
	load := func(l kv.Load) {
		m.to.run(func(b *Batch) {
			_, err := b.Load(l, time.Time{})
			m.to.check(err)
		})
	}
	switch span := m.grant.Grant; m.step % 6 {
	case 0:
		m.from.run(func(b *Batch) { m.grant = b.Release(width) })
	case 1:
		m.page = NewView(m.from, nil).Page(kv.Listing{From: kv.Key{Space: "s"}, Slot: span.From}, span.To)
	case 2:
		load(kv.Load{Page: m.page.Append(nil), Generation: m.grant.Generation})
	case 3:
		load(m.grant)
	case 4:
		m.from.run(func(b *Batch) { b.Discard(span, "s", "") })
	case 5:
		m.from.run(func(b *Batch) { b.Forget(span) })
	}
	m.step++
}

// Two movers interleave and crash while a client writes. No key ever has two
// owners, or an owner with anything but its last write.
func TestMovesSurviveRivalsAndCrashes(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		two := &kv.Map{Epoch: 3, Shards: [][]string{{"a"}, {"b"}}, Moving: true}
		old, fresh := newTable(t, oneShard), newTable(t, two)
		model, sequence := map[kv.Key]kv.Record{}, uint64(0)
		highest := map[kv.Key]uint64{}
		write := func(name int, deletes bool) {
			sequence++
			w := kv.Write{
				Key: kv.Key{Space: "s", Name: fmt.Sprint(name)}, Always: true,
				Delete: deletes, Expiry: kv.Expiry{DeleteAfter: time.Hour},
			}
			if !deletes {
				w.Value = fmt.Appendf(nil, "%70d", sequence)
			}
			for _, tb := range []*table{old, fresh} {
				if answer := tb.swap(kv.Request{Ticket: kv.Ticket{Client: 1, Sequence: sequence}, Write: w}); answer.Status == kv.OK {
					if !deletes && answer.Revision <= highest[w.Key] {
						t.Fatalf("revision %d follows %d", answer.Revision, highest[w.Key])
					}
					model[w.Key], highest[w.Key] =
						kv.Record{Revision: answer.Revision, Value: w.Value}, max(highest[w.Key], answer.Revision)
				}
			}
		}
		verify := func(leastOwners int) {
			for key, want := range model {
				owners := 0
				for _, tb := range []*table{old, fresh} {
					if got := tb.get(key); got.Status == kv.OK {
						if owners++; !same(got.Record, want) {
							t.Fatalf("%v is %+v, want %+v", key, got.Record, want)
						}
					}
				}
				if owners > 1 || owners < leastOwners {
					t.Fatalf("%v has %d owners", key, owners)
				}
			}
		}
		for name := range 8 {
			write(name, false)
		}
		old.configure(kv.Settings{Map: two, Floor: 4})
		movers := []*mover{{from: old, to: fresh}, {from: old, to: fresh}}
		pick := rapid.SampledFrom(movers)
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) { write(rapid.IntRange(0, 7).Draw(t, "key"), rapid.Bool().Draw(t, "deletes")) },
			"move": func(t *rapid.T) {
				m := pick.Draw(t, "mover")
				for range rapid.IntRange(1, 4).Draw(t, "steps") {
					m.advance(kv.Slots / 6)
				}
			},
			"crash": func(t *rapid.T) { pick.Draw(t, "mover").step = 0 },
			"":      func(*rapid.T) { verify(0) },
		})
		for last := (mover{from: old, to: fresh}); !NewView(old, nil).Settings().Settled; {
			last.advance(kv.Slots)
		}
		verify(1)
		if s := NewView(fresh, nil).Settings(); !s.Settled || s.Floor != 4 {
			t.Fatalf("the new shard has %+v", s)
		}
		for key := range model {
			if two.Owner(kv.Slot(key.Name)) == 1 && old.rows[recordKey(key)] != nil {
				t.Fatalf("the old shard still has %v", key)
			}
		}
	})
}

// A giver that has gone back in time releases its slots again, in other spans.
func TestAGrantMayOverlapWhatIsOwned(t *testing.T) {
	const half = kv.Slots / 2
	fresh := newTable(t, &kv.Map{Epoch: 3, Shards: [][]string{{"a"}, {"b"}}, Moving: true})
	for _, span := range []kv.Span{{From: half, To: half + 16}, {From: half, To: kv.Slots}} {
		fresh.run(func(b *Batch) {
			_, err := b.Load(kv.Load{Grant: span}, time.Time{})
			fresh.check(err)
		})
	}
	if v := NewView(fresh, nil); !v.Settings().Settled {
		t.Fatalf("it owns only %v", v.settings.owned)
	}
}
