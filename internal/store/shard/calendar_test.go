package shard

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

const day = 24 * time.Hour

// A dated shard has a wall clock that may be wrong.
type dated struct {
	*table
	wrongBy time.Duration
	// keepFor is five days if it is 0.
	keepFor time.Duration
}

func newDated(t *testing.T) *dated {
	d := &dated{table: newTable(t, oneShard)}
	d.reading.Exact = true
	d.configure(kv.Settings{Format: kv.RowFormat})
	return d
}

func (d *dated) wall() kv.Instant {
	return kv.InstantOf(time.Unix(1_800_000_000, 0).Add(d.reading.Time + d.wrongBy))
}

func (d *dated) write(name string) {
	d.run(func(b *Batch) {
		b.SetWallClock(d.wall())
		b.Swap(&kv.Request{Ticket: kv.Ticket{Client: uint64(kv.Slot(name))}, Write: kv.Write{Key: kv.Key{Space: "s", Name: name}}})
	})
}

// daysKept returns how long a record lasts from now, or 30.
func (d *dated) daysKept(name string) (days int) {
	for ; days < 30 && d.rows[recordKey(kv.Key{Space: "s", Name: name})] != nil; days++ {
		d.reading.Time += day
		chore := kv.Chore{KeepFor: cmp.Or(d.keepFor, 5*day), Now: d.wall(), Page: kv.Page{Next: kv.Listing{From: kv.Key{Space: "s"}, Slot: kv.Slot(name)}}}
		d.run(func(b *Batch) {
			b.SetWallClock(d.wall())
			page, _ := b.Expiring(&chore)
			b.Tend(&chore, page.Entries)
		})
	}
	return days
}

func TestAWrongClockDeletesNoRecordEarly(t *testing.T) {
	t.Parallel()
	const year = 365 * day
	for name, c := range map[string]struct{ atWrite, afterwards time.Duration }{
		"right": {}, "set forward": {0, year}, "set back for the write": {-year, 0},
	} {
		d := newDated(t)
		d.write("first")
		d.wrongBy = c.atWrite
		d.write("k")
		d.wrongBy = c.afterwards
		if days := d.daysKept("k"); days != 5 {
			t.Errorf("with every clock %s, it was kept for %d days", name, days)
		}
	}
}

func TestAShardThatWasDownForLongComesToBelieveTheDate(t *testing.T) {
	t.Parallel()
	d := newDated(t)
	d.keepFor = 20 * day
	d.write("k")
	d.wrongBy = 100 * day
	if days := d.daysKept("k"); days != 8 {
		t.Errorf("it was kept for %d days", days)
	}
}

func TestAnOutageDelaysTheExpiryOfNoLaterRecord(t *testing.T) {
	t.Parallel()
	d := newDated(t)
	d.write("first")
	for outage := range 3 {
		d.keepFor, d.wrongBy = 2*day, d.wrongBy+3*day // The shard did not see this time pass.
		name := fmt.Sprint("k", outage)
		if d.write(name); d.daysKept(name) != 2 {
			t.Errorf("after outage %d, a record was not kept for 2 days", outage+1)
		}
	}
}

func TestExpiryDatesAnOldRecordAndSparesALockedOne(t *testing.T) {
	t.Parallel()
	d := newDated(t)
	d.rows[recordKey(kv.Key{Space: "s", Name: "undated"})] = (&stored{revision: 1}).encode()
	d.rows[recordKey(kv.Key{Space: "s", Name: "locked"})] = (&stored{revision: 2, parts: parts{date: 1, intent: []byte{1}}}).encode()
	if undated, locked := d.daysKept("undated"), d.daysKept("locked"); undated != 6 || locked != 30 {
		t.Errorf("they were kept for %d and %d days", undated, locked)
	}
}

func TestTheDaysAfterAnOutageDoNotVouchForAWrongClock(t *testing.T) {
	t.Parallel()
	d := newDated(t)
	d.write("first")
	d.wrongBy = 3 * time.Hour // The shard did not see this time pass.
	d.write("second")
	d.reading.Time += 6 * day
	d.write("k")
	d.wrongBy = 365 * day
	if days := d.daysKept("k"); days < 5 {
		t.Errorf("it was kept for %d days", days)
	}
}

func TestANewShardTakesItsCalendarFromItsGiver(t *testing.T) {
	t.Parallel()
	giver := newDated(t)
	giver.write("first")
	two := must.Get(oneShard.Settled().Add([]string{"taker:1"}))
	name := "k"
	for two.Owner(kv.Slot(name)) != 1 {
		name += "k"
	}
	giver.write(name)
	taker := &dated{table: newTable(t, two), wrongBy: 365 * day}
	taker.reading.Exact = true
	taker.configure(kv.Settings{Format: kv.RowFormat})
	giver.configure(kv.Settings{Map: two})
	m := &mover{from: giver.table, shards: []*table{giver.table, taker.table}}
	m.advance()
	m.advance()
	page, _ := NewView(giver, nil).Transfer([]byte(recordTag), false)
	for _, transfer := range []kv.Transfer{m.sent[0], page} {
		taker.run(func(b *Batch) {
			b.SetWallClock(taker.wall())
			must.Have(b.Take(transfer))(t)
		})
	}
	for NewView(giver, nil).Giving() {
		m.finishOne()
	}
	if days := taker.daysKept(name); days != 5 {
		t.Errorf("with every clock set forward, it was kept for %d days", days)
	}
}

func TestANewLeaderDoesNotStartTheSevenDaysAgain(t *testing.T) {
	t.Parallel()
	d := newDated(t)
	d.keepFor = 20 * day
	d.write("k")
	d.wrongBy = 100 * day
	d.write("first")
	d.reading.Time += 6 * day
	d.write("second")
	d.run(func(b *Batch) { b.SetWallClock(0) }) // It has yet to ask the other servers for the time.
	if days := d.daysKept("k"); days != 2 {
		t.Errorf("it was kept for %d more days", days)
	}
}

func TestAChoreLeavesARecordThatItsBatchHasJustWritten(t *testing.T) {
	t.Parallel()
	d := newDated(t)
	for i := range 100 {
		d.write(fmt.Sprint(i))
	}
	page := NewView(d.table, nil).Page(kv.Listing{From: kv.Key{Space: "s"}}, kv.Slots)
	chore, raced := kv.Chore{Page: kv.Page{Next: kv.Listing{From: page.Next.From}}}, page.Key(page.Entries[7])
	d.run(func(b *Batch) {
		b.Swap(&kv.Request{Ticket: kv.Ticket{Client: kv.Slots}, Write: kv.Write{Key: raced, Always: true, Value: []byte("later")}})
		if left, _ := b.Tend(&chore, page.Entries); len(left) != 1 || left[0].Name != raced.Name {
			t.Errorf("it left %v", left)
		}
	})
	if got := d.get(raced); string(got.Value) != "later" {
		t.Errorf("the record reads as %+v", got)
	}
}

func TestARecordIsOverdueOnceItHasOutlivedItsExpiryByATenth(t *testing.T) {
	t.Parallel()
	for age, want := range map[time.Duration]bool{19 * day: false, 21 * day: false, 23 * day: true} {
		d := newDated(t)
		d.write("k")
		d.reading.Time += age
		chore := kv.Chore{KeepFor: 20 * day, Now: d.wall(), Page: kv.Page{Next: kv.Listing{From: kv.Key{Space: "s"}}}}
		d.run(func(b *Batch) {
			b.SetWallClock(d.wall())
			page, _ := b.Expiring(&chore)
			if b.Overdue(chore, page) != want {
				t.Errorf("at the age of %v, overdue is not %v", age, want)
			}
		})
	}
}

func TestRecordsFromAFileExpireWithoutALaterWrite(t *testing.T) {
	t.Parallel()
	d := newDated(t)
	d.rows[recordKey(kv.Key{Space: "s", Name: "k"})] = (&stored{revision: 1, parts: parts{date: uint64(d.wall().Time().Unix())}}).encode()
	if days := d.daysKept("k"); days != 5 {
		t.Errorf("it was kept for %d days", days)
	}
}

func TestARecordsExpiryCountsFromWhenItsLockIsResolved(t *testing.T) {
	t.Parallel()
	d, key := newDated(t), kv.Key{Space: "s", Name: "k"}
	x := kv.Txn{Slot: key.Slot(), ID: 1}
	step := func(client uint64, step kv.Step) {
		d.run(func(b *Batch) {
			b.SetWallClock(d.wall())
			if answer := b.Swap(&kv.Request{Ticket: kv.Ticket{Client: client}, Write: kv.Write{Key: key}, Step: &step}); answer.Status != kv.OK {
				t.Fatalf("step %d got %+v", client, answer)
			}
		})
	}
	step(1, kv.Step{Kind: kv.StepSwap, Txn: x})
	d.reading.Time += 3 * day
	step(2, kv.Step{Kind: kv.StepResolve, Locks: []kv.Lock{{Txn: x, Key: key, Fate: kv.Apply}}})
	if days := d.daysKept("k"); days != 5 {
		t.Errorf("it was kept for %d days", days)
	}
}
