package shard

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

// A pair is two shards between which the slots of shuttled go back and forth.
type pair struct {
	m      *kv.Map
	shards []*table
	writes uint64
}

var shuttled = kv.Span{From: 10, To: 13}

func newPair(t rapid.TB) *pair {
	p := &pair{m: must.Get(oneShard.Settled().Add([]string{"b"}))}
	p.shards = []*table{newTable(t, oneShard), newTable(t, p.m)}
	p.announce()
	p.shards[0].configure(kv.Settings{Floor: 4})
	p.finish()
	return p
}

func (p *pair) announce() {
	for i, tb := range p.shards {
		tb.configure(kv.Settings{Map: p.m, Index: i, Format: kv.RowFormat})
	}
}

func (p *pair) turnAround() {
	p.m = must.Get(p.m.Settled().Move(shuttled, 1-p.m.Owner(shuttled.From)))
	p.announce()
}

func (p *pair) finish() {
	for _, tb := range p.shards {
		for NewView(tb, nil).Giving() {
			(&mover{from: tb, shards: p.shards}).finishOne()
		}
	}
}

func (p *pair) write(w kv.Write) (answer kv.Answer) {
	p.writes++
	w.Always = true
	for _, tb := range p.shards {
		if answer = tb.swap(kv.Request{Ticket: kv.Ticket{Client: 1, Sequence: p.writes, Settled: p.writes}, Write: w}); answer.Status == kv.OK {
			break
		}
	}
	return answer
}

func (p *pair) read(key kv.Key) (found kv.Record, owners int) {
	for _, tb := range p.shards {
		if got := tb.get(key); got.Status == kv.OK {
			found, owners = got.Record, owners+1
		}
	}
	return found, owners
}

// Movers interleave and crash, pages come again and clocks stall, while a client writes. No key ever has
// two owners, or an owner with anything but its last write, and a record that has expired stays so.
func TestMovesSurviveRivalsAndCrashes(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		p := newPair(t)
		model, highest, brief := map[kv.Key]kv.Record{}, map[kv.Key]uint64{}, map[kv.Key]bool{}
		write := func(t *rapid.T) {
			n := rapid.IntRange(0, 5).Draw(t, "key")
			w := kv.Write{Key: kv.Pin(fmt.Sprint("@", n%2), shuttled.From+n%3, "k"), Delete: rapid.Bool().Draw(t, "deletes")}
			if !w.Delete {
				w.Value = append(make([]byte, rapid.SampledFrom([]int{0, 70, 70, transferBytes}).Draw(t, "size")), byte(p.writes))
				w.Expiry.DeleteAfter = rapid.SampledFrom([]time.Duration{0, 200 * time.Millisecond, time.Hour}).Draw(t, "life")
			}
			if answer := p.write(w); answer.Status == kv.OK {
				if !w.Delete && answer.Revision <= highest[w.Key] {
					t.Fatalf("revision %d follows %d", answer.Revision, highest[w.Key])
				}
				model[w.Key], highest[w.Key] = kv.Record{Revision: answer.Revision, Value: w.Value}, max(highest[w.Key], answer.Revision)
				brief[w.Key] = w.Expiry.DeleteAfter == 200*time.Millisecond
			}
		}
		verify := func(leastOwners int) {
			for key, want := range model {
				switch got, owners := p.read(key); {
				case owners > 1 || owners < leastOwners:
					t.Fatalf("%q has %d owners", key, owners)
				case owners == 1 && brief[key] && got.Revision == 0:
					model[key] = got
				case owners == 1 && (got.Revision != want.Revision || !bytes.Equal(got.Value, want.Value)):
					t.Fatalf("%q has revision %d and %d bytes, want %d and %d", key, got.Revision, len(got.Value), want.Revision, len(want.Value))
				}
			}
		}
		for range 6 {
			write(t)
		}
		var movers []*mover
		for i := range 4 {
			movers = append(movers, &mover{from: p.shards[i%2], shards: p.shards})
		}
		generation, pick, either := uint64(0), rapid.SampledFrom(movers), rapid.IntRange(0, 1)
		move := func(t *rapid.T) {
			if NewView(p.shards[0], nil).Settings().Settled && NewView(p.shards[1], nil).Settings().Settled {
				p.turnAround()
			}
			m := movers[2*either.Draw(t, "mover")+1-p.m.Owner(shuttled.From)]
			for range rapid.IntRange(1, 6).Draw(t, "steps") {
				m.advance()
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": write, "move": move, "move on": move, "write and move": func(t *rapid.T) { write(t); move(t) },
			"crash": func(t *rapid.T) { pick.Draw(t, "mover").next = nil },
			"stall": func(t *rapid.T) { p.shards[either.Draw(t, "running")].pass(200 * time.Millisecond) },
			"repeat": func(t *rapid.T) {
				for _, page := range pick.Draw(t, "mover").sent {
					p.shards[1-page.Move.Giver].take(page)
				}
			},
			"generation": func(*rapid.T) {
				generation++
				for _, tb := range p.shards {
					tb.resume(generation, p.m)
				}
			},
			"": func(*rapid.T) { verify(0) },
		})
		p.finish()
		verify(1)
		for i, tb := range p.shards {
			if s := NewView(tb, nil).Settings(); !s.Settled || s.Floor < 4 {
				t.Fatalf("shard %d has %+v", i, s)
			}
			if tb.count(changeTag) > 0 || p.m.Owner(shuttled.From) != i && tb.count(recordTag) > 0 {
				t.Fatalf("shard %d still has rows of the move", i)
			}
		}
	})
}

func (*mover) GoString() string { return "mover" }

func TestAnAlarmDeletesNoRecordThatHasComeBack(t *testing.T) {
	t.Parallel()
	p, key := newPair(t), kv.Pin("@s", shuttled.From, "k")
	p.write(kv.Write{Key: key, Expiry: kv.Expiry{DeleteAfter: 5 * time.Second}})
	for range 2 {
		p.turnAround()
		p.finish()
		p.write(kv.Write{Key: key, Value: []byte("for ever")})
	}
	p.shards[0].pass(20 * time.Second)
	if got, _ := p.read(key); got.Revision == 0 {
		t.Error("the record is gone")
	}
}

func TestAMoveCarriesRowsWithNoRevisionAsTheyAre(t *testing.T) {
	t.Parallel()
	p, key := newPair(t), recordKey(kv.Pin("@s", shuttled.From, "k"))
	row := (&stored{parts: parts{date: 7, intent: []byte("insert")}}).encode()
	p.shards[0].rows[key] = row
	p.turnAround()
	p.finish()
	if got := p.shards[1].rows[key]; !bytes.Equal(got, row) {
		t.Errorf("%x arrived as %x", row, got)
	}
}

func TestAFullTakerKeepsNoKeyWaiting(t *testing.T) {
	t.Parallel()
	for steps := range 10 {
		p, key := newPair(t), kv.Pin("@s", shuttled.From, "k")
		p.turnAround()
		m := mover{from: p.shards[0], shards: p.shards}
		for range steps {
			p.write(kv.Write{Key: key, Value: []byte("v")})
			m.advance()
		}
		p.shards[1].full = true
		m.finishOne()
		if _, owners := p.read(key); owners != 1 || steps < 3 && p.shards[1].count(recordTag) > 0 {
			t.Errorf("the disk filled after %d steps: %d owners, and it took %d rows", steps, owners, p.shards[1].count(recordTag))
		}
	}
}

// A giver of v0.6.0 released slots before it copied them, and discarded them while they were still leaving.
func TestAMoveThatAnEarlierReleaseLeftHalfDoneLosesNothing(t *testing.T) {
	t.Parallel()
	for _, granted := range []bool{false, true} {
		p := &pair{m: must.Get(oneShard.Settled().Add([]string{"b"}))}
		p.shards = []*table{newTable(t, oneShard), newTable(t, p.m)}
		span := kv.Span{From: kv.Slots / 2, To: kv.Slots/2 + 4096}
		first, second := kv.Pin("@s", span.From, "k"), kv.Pin("@s", span.To-1, "k")
		p.write(kv.Write{Key: first, Value: []byte("v")})
		p.write(kv.Write{Key: second, Value: []byte("v")})
		p.shards[0].run(func(b *Batch) {
			b.settings.shards, b.settings.leaving, b.settings.owned = p.m, span, everySlot.without(span)
			b.saveSettings()
		})
		p.shards[1].rows[recordKey(first)] = p.shards[0].rows[recordKey(first)]
		if granted {
			p.shards[1].rows[recordKey(second)] = p.shards[0].rows[recordKey(second)]
			p.shards[1].run(func(b *Batch) { b.settings.owned = spans{span}; b.saveSettings() })
			delete(p.shards[0].rows, recordKey(first))
		}
		if NewView(p.shards[0], nil).Giving() {
			t.Error("the move goes on before the shard has been upgraded")
		}
		p.announce()
		p.finish()
		for _, key := range []kv.Key{first, second} {
			if got := p.shards[1].get(key); string(got.Value) != "v" {
				t.Errorf("granted %v: %q reads as %+v", granted, key, got)
			}
		}
	}
}

func TestARecordThatHasExpiredAtTheGiverDoesNotReturnAtTheTaker(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{2 * time.Second, time.Minute} {
		p, key := newPair(t), kv.Pin("@s", shuttled.From, "k")
		p.write(kv.Write{Key: key, Expiry: kv.Expiry{DeleteAfter: stall - time.Second}})
		p.turnAround()
		m := mover{from: p.shards[0], shards: p.shards}
		for p.shards[1].count(recordTag) == 0 {
			m.advance()
		}
		p.shards[0].pass(stall)
		for unowned := 0; NewView(m.from, nil).Giving(); m.advance() {
			got, owners := p.read(key)
			if unowned += 1 - owners; got.Revision != 0 || unowned > 10 {
				t.Fatalf("after a stall of %v, the record is %+v, and had no owner for %d steps", stall, got, unowned)
			}
			for _, tb := range p.shards {
				tb.reading.Time += 5 * time.Millisecond
			}
		}
	}
}

func TestAPageThatComesAgainUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	p, key := newPair(t), kv.Pin("@s", shuttled.From, "k")
	p.write(kv.Write{Key: key, Value: []byte("old")})
	p.turnAround()
	m := mover{from: p.shards[0], shards: p.shards}
	for p.shards[1].count(recordTag) == 0 {
		m.advance()
	}
	late := m.sent[len(m.sent)-1]
	p.write(kv.Write{Key: key, Delete: true})
	for p.shards[1].count(recordTag) > 0 {
		m.advance()
	}
	if p.shards[1].take(late).Taken || p.shards[1].count(recordTag) > 0 {
		t.Error("the deleted record is back")
	}
}

// A giver that has gone back in time releases its slots again, and maybe in other spans.
func TestAGrantMayOverlapWhatIsOwned(t *testing.T) {
	t.Parallel()
	const half = kv.Slots / 2
	fresh := newTable(t, must.Get(oneShard.Settled().Add([]string{"b"})))
	fresh.configure(kv.Settings{Format: kv.RowFormat})
	for i, span := range []kv.Span{{From: half, To: half + 16}, {From: half, To: kv.Slots}} {
		fresh.take(kv.Transfer{Move: kv.Move{Layout: 2, Span: span, ID: uint64(1 + i)}, Grant: true})
	}
	if v := NewView(fresh, nil); !v.Settings().Settled {
		t.Fatalf("it owns only %v", v.settings.owned)
	}
}
