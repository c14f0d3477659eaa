package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

// An expiryRun has two shards with wall clocks of their own, and records that move between them.
type expiryRun struct {
	*pair
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	// wrongBy is how far each shard's wall clock is ahead. One that is unknown gives no time, as under a new leader.
	wrongBy [2]time.Duration
	unknown [2]bool
	written map[kv.Key]time.Duration
	// byLead counts the records that went before the calendar itself had come to their date.
	byLead int
}

func (r *expiryRun) batch(shard int, work func(*Batch)) {
	r.shards[shard].run(func(b *Batch) {
		var wall kv.Instant
		if !r.unknown[shard] {
			wall = kv.InstantOf(time.Unix(1_800_000_000, 0).Add(r.now + r.wrongBy[shard]))
		}
		b.SetWallClock(wall)
		work(b)
	})
}

func (r *expiryRun) upTo(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

// expire has a manager whose clock is far ahead, so only the shard protects the records.
func (r *expiryRun) expire(shard int, key kv.Key, keepFor time.Duration) {
	chore := kv.Chore{KeepFor: keepFor, Now: 1 << 52, Page: kv.Page{Next: kv.Listing{From: kv.Key{Space: key.Space}, Slot: key.Slot()}}}
	r.batch(shard, func(b *Batch) {
		before := b.stored(recordKey(key))
		b.Tend(&chore, []kv.Entry{{Name: key.Name}})
		deleted := before.revision != 0 && b.row(recordKey(key)) == nil
		if !deleted || time.Duration(before.date)*time.Second <= b.head.calendar.date-keepFor {
			return
		}
		if r.byLead++; r.now-r.written[key] < keepFor {
			r.t.Fatalf("a record that is kept for %v was deleted after %v", keepFor, r.now-r.written[key])
		}
	})
}

func (r *expiryRun) step(keys []kv.Key) {
	shard, key := r.random.IntN(2), keys[r.random.IntN(len(keys))]
	switch choice := r.random.IntN(40); {
	case choice == 0:
		r.wrongBy[shard] = []time.Duration{0, r.upTo(2 * time.Second), r.upTo(time.Hour), -r.upTo(time.Hour), 365 * day}[r.random.IntN(5)]
	case choice == 1: // A shard is down, and its next leader has yet to learn the time.
		outage := r.upTo(time.Minute)
		r.now += outage
		r.shards[1-shard].reading.Time += outage
		r.unknown[shard] = true
	case choice < 4:
		r.turnAround()
		r.finish()
	case choice < 8:
		r.unknown[shard] = false
	case choice < 14:
		r.writes++
		request := kv.Request{Ticket: kv.Ticket{Client: 1, Sequence: r.writes, Settled: r.writes}, Write: kv.Write{Key: key, Always: true}}
		r.batch(r.m.Owner(key.Slot()), func(b *Batch) { must.Pass(r.t, b.Swap(&request).Status.Err()) })
		r.written[key] = r.now
	case choice < 26:
		r.expire(r.m.Owner(key.Slot()), key, time.Second+r.upTo(30*time.Second))
	default:
		passed := r.upTo(10 * time.Second)
		r.now += passed
		for i, tb := range r.shards {
			tb.reading.Time += passed
			r.batch(i, func(*Batch) {})
		}
	}
}

func TestALeadOfTheWallClockDeletesNoRecordEarlyThroughMovesAndOutages(t *testing.T) {
	t.Parallel()
	var keys []kv.Key
	for i := 0; len(keys) < 4; i++ {
		if key := (kv.Key{Space: "s", Name: fmt.Sprint(i)}); shuttled.From <= key.Slot() && key.Slot() < shuttled.To {
			keys = append(keys, key)
		}
	}
	byLead := 0
	for seed := range uint64(20) {
		r := &expiryRun{pair: newPair(t), t: t, random: rand.New(rand.NewPCG(seed, 0)), written: map[kv.Key]time.Duration{}}
		for _, tb := range r.shards {
			tb.reading.Exact = true
		}
		for range 300 {
			r.step(keys)
		}
		byLead += r.byLead
	}
	if byLead < 20 {
		t.Errorf("only %d records went by a lead, which is too few to show anything", byLead)
	}
}

func TestALeadOfTheWallClockDeletesNoRestoredRecordEarly(t *testing.T) {
	t.Parallel()
	d := newDated(t)
	d.keepFor = 3 * day
	dated := parts{date: uint64(d.wall().Time().Add(3 * day).Unix())}
	for _, passed := range []time.Duration{0, 0, 3 * day} { // Its calendar starts, its clock goes wrong, and that lasts.
		d.reading.Time += passed
		d.run(func(b *Batch) {
			b.SetWallClock(d.wall())
			b.today()
		})
		d.wrongBy = 20 * day
	}
	restore := d.beginRestore(1)
	page, next := kv.Page{Next: kv.Listing{From: kv.Key{Space: "s"}}}, restore.mark
	page.Entries = []kv.Entry{{Name: "k", Record: kv.Record{Revision: 1}, Parts: dated.appendParts(nil)}}
	next.Pages++
	if !restore.step(kv.RestoreStep{To: next, Page: page.Append(nil)}) || !restore.reach(kv.Loaded) || !restore.reach(kv.Opened) {
		t.Fatal("the restore failed")
	}
	if days := d.daysKept("k"); days != 3 {
		t.Errorf("it was kept for %d days", days)
	}
}
