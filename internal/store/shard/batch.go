package shard

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// TickEvery is how often a server must run a batch, even an empty one, to
	// keep the shard's time.
	TickEvery = 250 * time.Millisecond
	// maxStep is the most that one batch advances the time. It limits the harm
	// from a database whose clock is set forward.
	maxStep = 4 * TickEvery
	// minExpiry is how many rows a batch may expire, beside two for each write.
	minExpiry = 128
	// minTail is the size of the smallest tail that is worth a row.
	minTail = 48
)

// A Batch applies requests in order within one transaction. What it returns
// counts only once the Changes from Finish have been committed, unless it is a guess.
type Batch struct {
	*View
	full     bool
	changed  []engine.Row // some keys more than once
	size     int          // of the changes
	counted  uint64       // head.revision, unless it was inherited from another clock or shard
	sessions map[uint64]*session
	alarms   map[millis][]byte
	ids      int // how many nextID has given
	// The batch drops the rows with dropFrom <= key < dropTo.
	dropFrom, dropTo string
	// elapsed is the time that was seen to pass since the last batch, and wall the time since 1970, or 0.
	elapsed, wall time.Duration
	previous      kv.Instant // of the commit before
	ownedBefore   spans
	// queued are the rows of queues that the batch has set, and discards counts the cancelled tasks that it has deleted.
	queued   []string
	discards int

	// KeepsCommands makes the commands for a line pile up in a record, in place of being carried out.
	KeepsCommands bool

	// Reserved, if it is set, names the keys that no rider may lock.
	Reserved func(kv.Key) bool
	// Transacted says that the batch has had a step of a transaction or on a counter.
	Transacted bool
	// Freed are the keys on which it may have unblocked an operation.
	Freed []kv.Key
	// Ended are the locks that the transactions which it has ended still hold. They are for kv.Conclude.
	Ended []kv.Lock
}

// NewBatch starts a batch that will be given the writes. It advances the time,
// and deletes some of what has expired.
func NewBatch(txn engine.Txn, writes []*kv.Request) *Batch {
	b := &Batch{
		View: NewView(txn, writes), full: txn.Full(), changed: make([]engine.Row, 0, 8+3*len(writes)),
		sessions: map[uint64]*session{}, alarms: map[millis][]byte{},
	}
	reading := b.reading
	b.paceRevisions(reading)
	if reading.Exact {
		b.elapsed = reading.Time - b.head.reading.Time
		b.advance(b.elapsed)
	} else if reading.Clock == b.head.reading.Clock {
		b.elapsed = min(max(reading.Time-b.head.reading.Time, 0), maxStep)
		b.advance(surely(b.elapsed))
	}
	b.head.reading = reading
	b.previous, b.ownedBefore = b.head.instant, b.settings.owned
	b.After(b.previous)
	b.expire(minExpiry + 2*len(writes))
	return b
}

// surely returns the least time in which a clock that runs 10% fast can have gone so far.
func surely(d time.Duration) time.Duration { return d * 10 / 11 }

// Room reports whether the batch can take one more request, of any size.
func (b *Batch) Room() bool {
	return b.size < engine.MaxChanges-5*kv.MaxValue/2 && b.ids < revisionBlock-4*kv.MaxTxnKeys
}

func (b *Batch) set(key string, value []byte) {
	if value == nil {
		b.stampDeletion(key)
	}
	old, known := b.rows[key]
	b.rows[key], b.changed = value, append(b.changed, engine.Row{Key: key, Value: value, New: known && old == nil})
	b.size += len(key) + len(value) + 8
	b.logChange(key)
	if value != nil && inQueue(key) {
		b.queued = append(b.queued, key)
		b.lowerFront(key)
	}
}

// Swap answers a write, and applies it unless some copy of it has been.
func (b *Batch) Swap(r *kv.Request) kv.Answer {
	if r.Step != nil && !r.Step.NeedsTicket() {
		return b.swap(r, nil)
	}
	s := b.session(r.Client)
	s.forever = r.Dismisses()
	if answer, known := s.recall(r.Ticket); known {
		return answer
	}
	if b.outdated(r.Ticket) {
		return kv.Answer{Status: kv.Outdated}
	}
	answer := b.swap(r, s)
	if answer.Status != kv.Blocked || r.NeedsVerdict() {
		s.remember(r.Ticket, answer)
	}
	return answer
}

func (b *Batch) swap(r *kv.Request, s *session) kv.Answer {
	switch {
	case r.Holder != 0 && b.session(r.Holder).settled > 0:
		// See kv.Dismissal. This comes first, or the writer would be sent to a shard that was added since.
		return kv.Answer{Status: kv.Dismissed}
	case !b.serves(r.Key.Slot()):
		return b.elsewhere(r.Epoch)
	case b.settings.refuses(&r.Write):
		return kv.Answer{Status: kv.Fenced}
	case r.Step != nil:
		return b.step(r, s)
	}
	return b.write(r, s)
}

// write replaces or deletes a record outside any transaction.
func (b *Batch) write(r *kv.Request, s *session) kv.Answer {
	key := recordKey(r.Key)
	old := b.stored(key)
	current := b.visible(old)
	if r.OnGuess() {
		current = b.record(old)
	}
	switch {
	case old.intent != nil:
		return kv.Answer{Status: kv.Blocked}
	case b.waitsForHead(kv.Txn{}, &r.Write):
		return kv.Answer{Status: kv.Blocked}
	case !r.Matches(current) && (!r.Follows(current) || !s.wrote(current.Revision)):
		return lost(r, b.record(old))
	case b.lacksRoomFor(&r.Write) && r.Key != kv.CursorSecret:
		return kv.Answer{Status: kv.Full}
	}
	b.noteUse(key)
	if r.Delete {
		b.cancel(old.alarm)
		b.deleteRecord(r.Key, key)
		return kv.Answer{}
	}
	revision := b.nextID()
	switch line, commanded := r.Key.CommandedLine(); {
	case !commanded:
		b.put(key, old, kv.Record{Revision: revision, Value: r.Value}, r.Expiry)
	case b.KeepsCommands:
		b.put(key, old, kv.Record{Revision: revision, Value: slices.Concat(old.value, r.Value)}, r.Expiry)
	default:
		b.carryOut(line, r.Value)
	}
	return kv.Answer{Record: kv.Record{Revision: revision}}
}

// lost gives a guess if it may. A later try needs a commit, to bar the earlier ones.
func lost(r *kv.Request, to kv.Record) kv.Answer {
	if r.Guess && r.Try == 0 && to.Revision != 0 {
		to = to.Guess()
	}
	return kv.Answer{Status: kv.Lost, Record: to}
}

// put replaces old by a record. The part of its value that expires first goes
// into a tail. Tails are in order of time, so an engine appends them, drops them
// wholesale without reading them, and has only small rows to keep sorted.
func (b *Batch) put(key string, old stored, r kv.Record, e kv.Expiry) {
	var dated parts
	if e == (kv.Expiry{}) {
		dated.date = b.today()
	}
	b.putWith(key, old, r, e, dated)
}

func (b *Batch) putWith(key string, old stored, r kv.Record, e kv.Expiry, more parts) {
	s := stored{revision: r.Revision, value: r.Value, parts: more}
	if e.TrimAfter > 0 || e.DeleteAfter > 0 {
		s.expiry = kv.Expiry{
			TrimAfter: duration(ceil(e.TrimAfter)), TrimTo: min(e.TrimTo, kv.MaxValue),
			DeleteAfter: duration(ceil(e.DeleteAfter)),
		}
		s.generation = b.generation.number
		s.written = ceil(b.head.now) - millis(r.Age/time.Millisecond)
		kept := 0
		if e.TrimAfter > 0 {
			kept = s.expiry.TrimTo
		}
		if len(r.Value)-kept >= minTail && s.tailDue() > b.now() {
			s.value, s.tail, s.tailSize = r.Value[:kept], b.nextID(), len(r.Value)-kept
			b.set(b.tailKey(s), slices.Clone(r.Value[kept:]))
			b.head.tailsTo = max(b.head.tailsTo, s.tailDue())
		}
	}
	b.keep(key, s, old.alarm)
}

// Finish returns the batch's changes. If idle is set, it changed only the time
// and nothing waits for the time, so it need not be committed.
func (b *Batch) Finish() (changes engine.Changes, idle bool, err error) {
	b.logFollowed()
	b.saveSessions()
	b.saveAlarms()
	b.skipIfInherited()
	idle = len(b.changed) == 0 && !b.Giving() && b.head.nextAlarm == "" && !b.head.hasTails() && b.head.calendar.date == 0
	changes.Format = b.head.format
	b.dropTails()
	changes.DropFrom, changes.DropTo = b.dropFrom, b.dropTo
	b.set(headKey, b.head.append(nil))
	changes.Rows = b.changedRows()
	if b.err == nil && b.size > engine.MaxChanges {
		b.err = fmt.Errorf("a batch of %d bytes is over the limit of %d", b.size, engine.MaxChanges)
	}
	return changes, idle, b.err
}

// changedRows returns the last value of each key that has changed, in order.
func (b *Batch) changedRows() []engine.Row {
	slices.SortFunc(b.changed, func(x, y engine.Row) int { return strings.Compare(x.Key, y.Key) })
	rows := b.changed[:0]
	for _, row := range b.changed {
		if last := len(rows) - 1; last >= 0 && rows[last].Key == row.Key {
			rows[last] = engine.Row{Key: row.Key, Value: b.rows[row.Key]}
		} else {
			rows = append(rows, row)
		}
	}
	return rows
}
