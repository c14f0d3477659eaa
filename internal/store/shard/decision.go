package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// A transaction's row is written once, before its first lock, and is then pending. A commit makes it a decision,
// which stays until all the locks are resolved. An abort deletes it. So a lock whose transaction has
// no row may be dropped: either that aborted, or the lock has been resolved since it was seen.
//
// A pending row loses its stage to trimming when its time is up, and by a new generation. It then counts as aborted.

// The stages of a transaction.
const (
	aborted = iota
	pending
	wounded   // it is pending, and an older transaction has waited for it
	committed = kv.CommittedStage
	staged    = committed + 1 // see finish.go
)

// waitFormat is the first in which a pending row may name a key.
const waitFormat = 4

// A decision is the value of a transaction's row. While it is pending, its only key is the last for which it has waited long.
type decision struct {
	stage int
	txn   kv.Txn
	keys  []kv.Key
	// The rest is set if it is staged. Beside are those of its keys whose writes may not have landed.
	beside     []kv.Key
	writes     []kv.Write
	generation uint64
}

func (d decision) encode() []byte {
	value := kv.AppendKeys(append(d.txn.Append(make([]byte, 0, 32+32*len(d.keys))), byte(d.stage)), d.keys)
	if d.stage == staged {
		value = kv.AppendWrites(field.AppendUints(kv.AppendKeys(value, d.beside), d.generation), d.writes)
	}
	return value
}

func (d decision) open() bool { return d.stage == pending || d.stage == wounded }

// appendLocks appends the locks that remain to be resolved, or to be looked for.
func (d decision) appendLocks(locks []kv.Lock) []kv.Lock {
	keys := d.keys
	if d.stage == staged {
		keys = d.beside
	}
	for _, key := range keys {
		locks = append(locks, kv.Lock{Txn: d.txn, Key: key, Fate: d.fate(), Expected: d.stage == staged})
	}
	return locks
}

func (d decision) fate() kv.Fate {
	switch d.stage {
	case committed:
		return kv.Apply
	case staged:
		return kv.Staged
	}
	return kv.Drop
}

func (v *View) decision(key string, s stored) (d decision) {
	in := field.Read(v.visible(s).Value)
	d.txn = kv.ReadTxn(&in)
	if !in.More() {
		return d
	}
	var err error
	if d.stage, d.keys = in.Int(staged), kv.ReadKeys(&in); d.stage == staged {
		d.beside, d.generation = kv.ReadKeys(&in), in.Uint()
		d.writes, err = kv.ReadWrites(&in)
	}
	v.check(key, cmp.Or(err, in.End()))
	return d
}

// begin answers kv.StepBegin.
func (b *Batch) begin(r *kv.Request, s *session) (answer kv.Answer) {
	if r.Key.Space != kv.TxnSpace {
		answer = b.write(r, s)
	}
	if key := recordKey(r.Step.Txn.Key()); answer.Status == kv.OK && b.row(key) == nil {
		b.pend(key, r.Step.Txn)
	}
	return answer
}

// pend writes a pending row.
func (b *Batch) pend(key string, t kv.Txn) {
	lease := kv.Expiry{TrimAfter: kv.MaxTxnTime, TrimTo: len(t.Append(make([]byte, 0, 32)))}
	b.put(key, stored{}, kv.Record{Revision: 1, Value: decision{stage: pending, txn: t}.encode()}, lease)
}

// mayCommit returns OK if a transaction is pending, and the Writes of its step would win.
func (b *Batch) mayCommit(key string, step *kv.Step) kv.Status {
	switch d := b.decision(key, b.stored(key)); {
	case d.stage == staged:
		return kv.Blocked
	case !d.open():
		return kv.Aborted
	}
	for _, w := range step.Writes {
		if old := b.stored(recordKey(w.Key)); old.intent != nil || !w.Matches(b.visible(old)) {
			return kv.Lost
		}
		if b.full && !w.Delete {
			return kv.Full
		}
	}
	return kv.OK
}

// commit answers kv.StepCommit and kv.StepDiscard. It changes nothing unless the answer is OK.
func (b *Batch) commit(step *kv.Step, s *session) kv.Answer {
	key := recordKey(step.Txn.Key())
	if status := b.mayCommit(key, step); status != kv.OK {
		return kv.Answer{Status: status}
	}
	for _, w := range step.Writes {
		b.write(&kv.Request{Write: w}, s)
	}
	d := decision{stage: aborted, txn: step.Txn, keys: step.Keys}
	if step.Kind != kv.StepDiscard {
		d.stage = committed
	}
	b.decide(key, d)
	return kv.Answer{Record: kv.Record{Revision: 1}}
}

// abort answers kv.StepAbort.
func (b *Batch) abort(step *kv.Step) kv.Status {
	key := recordKey(step.Txn.Key())
	switch b.decision(key, b.stored(key)).stage {
	case staged:
		return kv.Blocked
	case committed:
	default:
		b.decide(key, decision{stage: aborted, txn: step.Txn, keys: step.Keys})
	}
	return kv.OK
}

// decide resolves the locks that lie on this shard, and keeps a commit's decision only for the others.
func (b *Batch) decide(key string, d decision) {
	var left []kv.Key
	for _, k := range d.keys {
		if b.serves(k.Slot()) && b.Room() {
			b.resolve(d.txn, k, d.fate())
		} else {
			left = append(left, k)
		}
	}
	d.keys = left
	b.Ended = d.appendLocks(b.Ended)
	if d.stage == committed && len(left) > 0 {
		row := stored{revision: 1, value: d.encode()}
		b.set(key, row.encode())
	} else {
		b.set(key, nil)
	}
}

// ask returns the fate of one lock of a kv.StepAsk.
func (b *Batch) ask(l kv.Lock, knowsStaged bool) kv.Fate {
	if !b.serves(l.Txn.Slot) {
		return kv.Unheard
	}
	key := recordKey(l.Txn.Key())
	row := b.stored(key)
	notesWait := l.Waiting && l.Fate == kv.Open && b.head.format >= waitFormat
	switch d := b.decision(key, row); {
	case d.stage == staged:
		b.Ended = d.appendLocks(b.Ended)
		if knowsStaged {
			return kv.Staged
		}
	case d.stage == committed && slices.Contains(d.keys, l.Key):
		return kv.Apply
	case d.stage == committed, row.revision == 0:
		return kv.Drop
	case d.stage == aborted, d.stage == wounded && l.Waiting && !notesWait:
		// The row is deleted, so that the verdict does not depend on any clock from now on.
		b.set(key, nil)
		return kv.Drop
	case l.Served && slices.Contains(d.keys, l.Key):
		d.keys = nil
		row.value = d.encode()
		b.set(key, row.encode())
	case notesWait:
		if !slices.Contains(d.keys, l.Key) {
			d.keys = []kv.Key{l.Key}
			row.value = d.encode()
			b.set(key, row.encode())
		}
		if d.stage == wounded {
			return kv.Suspect
		}
	case d.stage == pending && l.Wounded:
		d.stage = wounded
		row.value = d.encode()
		b.set(key, row.encode())
	}
	return kv.Open
}

// obey resolves one lock of a kv.StepResolve, or looks for a deferred write, or deletes a decision.
func (b *Batch) obey(l kv.Lock) kv.Fate {
	switch {
	case !b.serves(l.Key.Slot()) || !b.Room():
		return kv.Unheard
	case l.Fate == kv.Staged && l.Expected && !b.holds(l.Txn, l.Key) && !b.isBarred(l.Txn, l.Key.Slot()):
		return kv.Open
	case l.Fate == kv.Staged:
		return b.verify(l)
	case l.Key.Space == kv.TxnSpace:
		b.set(recordKey(l.Key), nil)
	default:
		b.resolve(l.Txn, l.Key, l.Fate)
	}
	return l.Fate
}

// Leftovers are what a page of the hunt has found.
type Leftovers struct {
	// Decided are for kv.Conclude, and Overdue for kv.ClearEnded.
	Decided, Overdue []kv.Lock
	// Rows counts those that were read, overdue or not.
	Rows int
	// Next continues the hunt, unless it is empty.
	Next string
}

// Hunt looks for what crashes have left of transactions, starting at the key from, which is empty at first.
// Today is the wall clock's time. It only chooses which locks are worth a question.
func (v *View) Hunt(from string, today time.Time) (found Leftovers) {
	space := kv.TxnSpace
	if locks := position(lockSpace, 0, ""); from < locks {
		found.Next = locks
	} else {
		space = lockSpace
	}
	for _, row := range v.scan(max(from, position(space, 0, "")), position(space, kv.Slots, ""), pageRows) {
		found.Next = row.Key + "\x00"
		key, err := splitKey(row.Key)
		if v.check(row.Key, err); !v.serves(key.Slot()) {
			continue
		}
		found.Rows++
		if space == kv.TxnSpace {
			v.huntDecision(row.Key, row.Value, &found)
		} else if l := v.lockIn(row.Key, row.Value); today.Sub(time.UnixMicro(int64(l.Txn.Born))).Abs() > kv.MaxTxnTime {
			found.Overdue = append(found.Overdue, l)
		}
	}
	return found
}

func (v *View) huntDecision(key string, row []byte, found *Leftovers) {
	var s stored
	v.check(key, s.parse(row))
	d := v.decision(key, s)
	if d.stage == committed || d.stage == staged {
		found.Decided = d.appendLocks(found.Decided)
	}
	if d.stage == aborted {
		found.Overdue = append(found.Overdue, kv.Lock{Txn: d.txn, Key: d.txn.Key()})
	}
}
