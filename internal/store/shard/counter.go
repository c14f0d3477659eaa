package shard

import (
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// deletedCounterLife is how long the row of a deleted counter stays. Its everGiven
// must not fall while a transaction that has found it short can still commit.
const deletedCounterLife = 10 * time.Minute

const (
	// A deletion that waits keeps new holds off its counter for closedFor, and renews that for as long as it asks.
	closedFor = time.Second
	// closedFormat is the first in which a counter can say so.
	closedFormat = 4
)

// A counter is the value of a record in a space of counters. It keeps the sums of its holds, so a
// take costs the same however many are open.
type counter struct {
	// quantity leaves out the holds.
	quantity int64
	// taken and given are the sums of the holds.
	taken, given int64
	// everGiven is the sum, modulo 2^64, of all the gives that were ever made, whatever became of them,
	// less what their own transactions took back. The most that the counter can be rises by no more than this does.
	everGiven uint64
	// closedUntil is when it takes new holds again, unless it is deleted first.
	closedUntil kv.Instant
}

func (v *View) counter(key string) (c counter) {
	if s := v.stored(key); s.revision != 0 {
		in := field.Read(s.value)
		c = counter{int64(in.Uint()), int64(in.Uint()), int64(in.Uint()), in.Uint(), 0}
		if in.More() {
			c.closedUntil = kv.Instant(in.Uint())
		}
		v.check(key, in.End())
	}
	return c
}

// record encodes c. kv.Bounds reads it too.
func (c counter) record() kv.Record {
	value := field.AppendUints(make([]byte, 0, 40), uint64(c.quantity), uint64(c.taken), uint64(c.given), c.everGiven)
	if c.closedUntil != 0 {
		value = field.AppendUints(value, uint64(c.closedUntil))
	}
	return kv.Record{Revision: 1, Value: value}
}

func (b *Batch) saveCounter(key string, c counter) {
	b.putWith(key, b.stored(key), c.record(), kv.Expiry{}, parts{})
}

// deleteCounter answers a kv.StepTake that deletes, once the counter has no holds.
func (b *Batch) deleteCounter(k kv.Key) kv.Answer {
	key := recordKey(k)
	if b.hasLocks(k) {
		b.closeCounter(key)
		return kv.Answer{Status: kv.Blocked}
	}
	if old := b.stored(key); old.revision != 0 {
		emptied := counter{everGiven: b.counter(key).everGiven}
		b.put(key, old, emptied.record(), kv.Expiry{DeleteAfter: deletedCounterLife})
	}
	return kv.Answer{}
}

func (b *Batch) closeCounter(key string) {
	c, now := b.counter(key), b.head.instant.Time()
	if b.head.format >= closedFormat && c.closedUntil < kv.InstantOf(now.Add(closedFor/2)) {
		c.closedUntil = kv.InstantOf(now.Add(closedFor))
		b.saveCounter(key, c)
	}
}

// isClosed ignores a time that is too far ahead, since the row may come from a shard with another clock.
func (v *View) isClosed(c counter) bool {
	return v.head.instant < c.closedUntil && c.closedUntil <= kv.InstantOf(v.head.instant.Time().Add(closedFor))
}

// bounds returns the least and the most that c can become, if the hold own is applied.
func (c counter) bounds(own lock) (least, most int64) {
	return max(c.quantity-c.taken+own.given, 0), c.quantity + c.given - own.taken
}

// givenByOthers is everGiven without the hold own.
func (c counter) givenByOthers(own lock) uint64 { return c.everGiven - uint64(own.given) }

func (v *View) count(t kv.Txn, k kv.Key) []byte {
	least, most := v.counter(recordKey(k)).bounds(v.lock(lockKey(k, t)))
	return field.AppendUints(nil, uint64(least), uint64(most))
}

// stillShort reports whether a take of t that fell short with the given mark would have done so ever since.
func (v *View) stillShort(t kv.Txn, k kv.Key, mark uint64) bool {
	return int64(v.counter(recordKey(k)).givenByOthers(v.lock(lockKey(k, t)))-mark) <= 0
}

// takeOrGive answers kv.StepTake and kv.StepGive.
func (b *Batch) takeOrGive(k kv.Key, step *kv.Step) kv.Answer {
	key, holdKey, amount := recordKey(k), lockKey(k, step.Txn), int64(step.Number)
	c, own := b.counter(key), b.lock(holdKey)
	var taken, given int64
	switch least, most := c.bounds(own); {
	case b.full:
		return kv.Answer{Status: kv.Full}
	case step.Txn.ID != 0 && own.txn.ID == 0 && b.isClosed(c):
		return kv.Answer{Status: kv.Blocked}
	case step.Kind == kv.StepGive && c.quantity+c.given+amount > kv.MaxQuantity:
		return kv.Answer{Status: kv.Overflow}
	case step.Kind == kv.StepGive:
		given = amount
	case amount <= least:
		taken = amount
	case amount <= most:
		return kv.Answer{Status: kv.Blocked}
	default:
		if row := b.stored(key); row.expires() {
			b.deleteCounter(k) // The row then outlasts the mark.
		}
		mark := c.givenByOthers(own) + uint64(amount-most-1)
		return kv.Answer{Status: kv.Lost, Record: kv.Record{Value: field.AppendUints(nil, mark)}}
	}
	c.everGiven += uint64(given)
	if step.Txn.ID == 0 {
		c.quantity += given - taken
		b.Freed = append(b.Freed, k)
	} else if amount > 0 {
		// A take is paid first from its transaction's gives. A give does not undo a take, which must still be covered at the commit.
		back := min(taken, own.given)
		taken, given, c.everGiven = taken-back, given-back, c.everGiven-uint64(back)
		c.taken, c.given = c.taken+taken, c.given+given
		b.saveHold(holdKey, lock{txn: step.Txn, taken: own.taken + taken, given: own.given + given})
	}
	b.saveCounter(key, c)
	return kv.Answer{}
}

// saveHold keeps no hold of nothing, since that would not show in its counter's sums.
func (b *Batch) saveHold(key string, hold lock) {
	if hold.taken == 0 && hold.given == 0 {
		b.set(key, nil)
	} else {
		b.set(key, hold.encode())
	}
}

func (b *Batch) resolveHold(key string, hold lock, fate kv.Fate) {
	c := b.counter(key)
	c.taken, c.given = c.taken-hold.taken, c.given-hold.given
	if fate == kv.Apply {
		c.quantity += hold.given - hold.taken
	}
	b.saveCounter(key, c)
}
