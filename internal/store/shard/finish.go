package shard

import (
	"slices"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// These are the shard's halves of the steps in kv/finish.go. A staged row has no expiry, outlasts a generation, and cannot be
// aborted, since its client may have been told that it has committed. Only decideStaged replaces it.

// barSpace has a row for each slot in which a deferred write has been barred, and that row moves with its slot.
// A write that is barred is then made as an ordinary one, so a bar needs no end, and may cover other transactions too.
const barSpace = "@bar"

// namedBars is how many transactions such a row names. It bars all that are no younger than those that it has dropped.
const namedBars = 16

// A barred is the value of such a row. No clock matters for safety, since through only rises.
type barred struct {
	// through is one more than the latest Born that it bars, or 0.
	through uint64
	named   []kv.Txn
}

func barKey(slot int) string { return recordKey(kv.Pin(barSpace, slot, "")) }

func (v *View) barredIn(slot int) (bars barred) {
	in := field.Read(v.stored(barKey(slot)).value)
	for bars.through = in.Uint(); in.More(); {
		bars.named = append(bars.named, kv.ReadTxn(&in))
	}
	return bars
}

func (v *View) isBarred(t kv.Txn, slot int) bool {
	bars := v.barredIn(slot)
	return t.ID != 0 && t.Born < bars.through || slices.Contains(bars.named, t)
}

func (b *Batch) bar(t kv.Txn, slot int) {
	if b.isBarred(t, slot) {
		return
	}
	bars := b.barredIn(slot)
	bars.named = append(bars.named, t)
	if slices.SortFunc(bars.named, kv.Txn.Compare); len(bars.named) > namedBars {
		bars.through, bars.named = bars.named[0].Born+1, bars.named[1:]
	}
	row := stored{revision: 1, value: field.AppendUints(nil, bars.through)}
	for _, named := range bars.named {
		row.value = named.Append(row.value)
	}
	b.set(barKey(slot), row.encode())
}

// fits reports whether a deferred write can be made now, whatever becomes of the other open transactions, or whether a read still holds.
func (b *Batch) fits(t kv.Txn, r *kv.Rider) bool {
	switch slot := r.Key.Slot(); {
	case !b.serves(slot):
		return false
	case r.Kind == kv.StepCheck:
		return b.readHolds(t, r.Key, r.Number)
	case b.isBarred(t, slot), b.lacksRoomFor(&r.Write):
		return false
	case b.waitsForHead(kv.Txn{}, &r.Write):
		return false
	case r.Kind == kv.StepSwap:
		return !b.hasLocks(r.Key) && r.Matches(b.visible(b.stored(recordKey(r.Key)))) && (b.Reserved == nil || !b.Reserved(r.Key))
	}
	c := b.counter(recordKey(r.Key))
	room, most := c.bounds(lock{})
	if r.Kind == kv.StepGive {
		room = kv.MaxQuantity - most
	}
	return int64(r.Number) <= room && !b.isClosed(c)
}

// allFit also bounds the records that the writes would lock, since the batch must have room to write them again.
func (b *Batch) allFit(step *kv.Step) bool {
	size := 0
	for i := range step.Riders {
		r := &step.Riders[i]
		if !b.fits(step.Txn, r) {
			return false
		}
		if r.Kind == kv.StepSwap {
			size += len(b.row(recordKey(r.Key)))
		}
		if b.cancelledBy(&r.Write) != nil {
			size += cancelBytes
		}
	}
	return size <= kv.MaxValue
}

// makeDeferred makes writes that fit, as locks of t. Those of the zero Txn take effect at once.
func (b *Batch) makeDeferred(t kv.Txn, deferred []kv.Rider) {
	for i := range deferred {
		r := &deferred[i]
		switch step := r.Step(t); {
		case r.Kind == kv.StepCheck:
		case r.Kind == kv.StepSwap && t.ID == 0:
			b.write(&kv.Request{Write: r.Write}, nil)
		default:
			b.lockAndWrite(&kv.Request{Write: r.Write, Step: &step})
		}
	}
}

// apply answers kv.StepApply. It makes all its writes or none.
func (b *Batch) apply(step *kv.Step) kv.Answer {
	if !b.allFit(step) {
		return kv.Answer{Status: kv.Lost}
	}
	b.makeDeferred(step.Txn, step.Riders)
	return kv.Answer{Record: kv.Record{Revision: 1}}
}

// finish answers kv.StepFinish. It changes nothing unless the answer is OK.
func (b *Batch) finish(step *kv.Step, s *session) kv.Answer {
	t, key := step.Txn, recordKey(step.Txn.Key())
	if b.isBarred(t, t.Slot) || !b.allFit(step) {
		return kv.Answer{Status: kv.Lost}
	}
	if len(step.Beside()) == 0 {
		answer := b.commit(step, s)
		if answer.Status == kv.OK {
			b.makeDeferred(kv.Txn{}, step.Riders)
		}
		return answer
	}
	if status := b.mayCommit(key, step); status != kv.OK {
		return kv.Answer{Status: status}
	}
	b.makeDeferred(t, step.Riders)
	d := decision{stage: staged, txn: t, beside: step.Beside(), writes: step.Writes, generation: b.generation.number}
	d.keys = (&kv.Decision{Keys: step.Keys, Deferred: step.Riders}).AllKeys()
	for _, w := range step.Writes {
		b.intend(&kv.Request{Write: kv.Write{Key: w.Key}, Step: &kv.Step{Kind: kv.StepLock, Txn: t}}) // A retry waits for the decision.
	}
	row := stored{revision: 1, value: d.encode()}
	b.set(key, row.encode())
	b.Ended = d.appendLocks(b.Ended)
	return kv.Answer{Record: kv.Record{Revision: 1}}
}

// verify looks for a deferred write, and bars it if it is missing.
func (b *Batch) verify(l kv.Lock) kv.Fate {
	if b.holds(l.Txn, l.Key) {
		return kv.Apply
	}
	b.bar(l.Txn, l.Key.Slot())
	return kv.Drop
}

func (v *View) holds(t kv.Txn, k kv.Key) bool { return v.row(lockKey(k, t)) != nil }

// decideStaged answers for one lock of a kv.StepDecide, whose Fate says whether all the deferred writes have landed.
// Afterwards the transaction is not staged, and never will be. Drop says only that it has ended.
func (b *Batch) decideStaged(l kv.Lock) kv.Fate {
	if !b.serves(l.Txn.Slot) || !b.Room() {
		return kv.Unheard
	}
	key := recordKey(l.Txn.Key())
	switch d := b.decision(key, b.stored(key)); d.stage {
	case committed:
		return kv.Apply
	case aborted:
		return kv.Drop
	case staged:
		if fate := b.unstage(key, d, l.Fate); fate != kv.Open {
			return fate
		}
	}
	b.bar(l.Txn, l.Txn.Slot)
	return kv.Open
}

// unstage commits a staged transaction, or withdraws its commit.
func (b *Batch) unstage(key string, d decision, verdict kv.Fate) kv.Fate {
	b.Freed = append(b.Freed, d.txn.Key())
	for _, w := range d.writes {
		claim := b.stored(recordKey(w.Key))
		b.resolve(d.txn, w.Key, kv.Drop)
		// A whole claim that outlasts its transaction proves an abort, so it must go. One that has expired is another's
		// by now, and one that a generation has trimmed must vouch for nothing. A restored file's claims are whole.
		if verdict == kv.Apply && claim.owner() == d.txn && !b.generation.trims(claim) {
			b.replace(&w)
		}
	}
	switch {
	case verdict == kv.Apply:
		b.decide(key, decision{stage: committed, txn: d.txn, keys: d.keys})
	case d.generation == b.generation.number: // A later one may have lost locks.
		b.pend(key, d.txn)
		return kv.Open
	default:
		b.decide(key, decision{stage: aborted, txn: d.txn, keys: d.keys})
	}
	return verdict
}

// replace makes a write that has been decided, even on a full disk.
func (b *Batch) replace(w *kv.Write) {
	full := b.full
	b.full, w.Always = false, true
	b.write(&kv.Request{Write: *w}, nil)
	b.full = full
}

// hasCommitted reports whether d has committed, in a store in which nothing lands any more.
func (v *View) hasCommitted(d decision, viewOf func(slot int) *View) bool {
	return d.stage >= committed && !slices.ContainsFunc(d.beside, func(k kv.Key) bool {
		owner := viewOf(k.Slot())
		landed := owner.holds(d.txn, k)
		v.check(lockKey(k, d.txn), owner.err)
		return !landed
	})
}
