package kv

import (
	"cmp"
	"fmt"

	"github.com/placewell/placewell/internal/base/field"
)

// A Step turns a Request into an operation of a transaction, or on a counter or a queue.
type Step struct {
	Kind StepKind
	Txn  Txn
	// Number is the amount to take or give, the Mark to check, or how many Keys are Beside a commit.
	// In a StepAsk it is 1 if the asker knows of the Fate Staged, and otherwise that is given as Open.
	Number uint64
	// Keys and Writes are those of a Decision.
	Keys   []Key
	Writes []Write
	// Locks are those to ask about or to resolve. The answer has a Fate for each.
	Locks []Lock
	// Riders are further steps, for Carry, or else the deferred writes of a Leg.
	Riders []Rider
	// Watcher may be nil, and stays in the caller's process.
	Watcher LockWatcher
}

// A LockWatcher is told whenever a step is about to wait for another transaction.
type LockWatcher interface {
	NoteBlocked(key Key, riders []Rider)
}

// NoteBlocked tells the Watcher of r's step, if there is one.
func (r *Request) NoteBlocked() {
	if r.Step != nil && r.Step.Watcher != nil {
		r.Step.Watcher.NoteBlocked(r.Key, r.Step.Riders)
	}
}

// A StepKind says what a Step does.
type StepKind uint8

// The kinds of steps. Those before StepBegin change nothing.
const (
	StepGet StepKind = iota
	StepPeek
	StepCount
	StepLocks // lists the locks on a key
	StepRange // lists entries of an index
	StepCheck // is Lost unless a Read still holds
	StepReadQueue
	StepBegin
	StepLock
	StepSwap
	StepTake
	StepGive
	StepEnqueue
	StepClaim
	StepRename
	StepCommit
	StepDiscard
	StepAbort
	StepAsk
	StepResolve
	StepDecide // commits or withdraws staged commits
	StepApply  // makes deferred writes
	StepFinish // does so too, and commits or stages the commit
)

// StepNames are the kinds' names in metrics, in order. A step of any other kind is malformed.
var StepNames = [...]string{
	"txn_get", "peek", "count", "list_locks", "range", "check", "read_queue", "begin", "lock", "txn_swap", "take", "give",
	"enqueue", "claim_tasks", "rename", "commit", "discard", "abort", "ask", "resolve", "decide", "apply", "finish",
}

// Reads reports whether s changes nothing.
func (s *Step) Reads() bool { return s.Kind < StepBegin }

// NeedsTicket reports whether a second copy of s would do harm.
func (s *Step) NeedsTicket() bool {
	return StepBegin <= s.Kind && s.Kind <= StepDiscard && s.Kind != StepLock || s.Defers()
}

// Defers reports whether s is a Leg.
func (s *Step) Defers() bool { return s.Kind == StepApply || s.Kind == StepFinish }

// Txn returns the transaction to which r belongs, or the zero Txn. A claim that waits for a lock belongs to none yet.
func (r *Request) Txn() Txn {
	if r.Step == nil || r.Step.Kind == StepBegin {
		return Txn{}
	}
	return r.Step.Txn
}

// Validate reports whether r is well formed and within the limits.
func (r *Request) Validate() error {
	if r.Step == nil {
		return r.Write.Validate()
	}
	return r.Step.validate(&r.Write)
}

func (s *Step) validate(w *Write) error {
	if s.OnQueue() {
		return s.validateOnQueue(w)
	}
	counts := s.Kind == StepCount || s.Kind == StepTake || s.Kind == StepGive
	// The key of these only chooses the shard.
	onLocks := s.Kind == StepLocks || StepAsk <= s.Kind && s.Kind <= StepApply
	ends := StepCommit <= s.Kind && s.Kind <= StepAbort || s.Kind == StepFinish
	switch {
	case s.Txn.Slot < 0 || s.Txn.Slot >= Slots, s.Txn.ID == 0 && !counts && !onLocks && s.Kind != StepPeek && s.Kind != StepRange:
		return fmt.Errorf("%w: %+v names no transaction", ErrInvalid, s.Txn)
	case s.Kind != StepCheck && !onLocks && counts != w.Key.IsCounter():
		return fmt.Errorf("%w: %s cannot be used both for records and for counters", ErrInvalid, w.Key.Space)
	case counts && s.Number > MaxQuantity:
		return fmt.Errorf("%w: an amount must be from 0 to 2^60, not %d", ErrInvalid, int64(s.Number))
	case w.Queue || w.Guess || w.OnGuess(), s.Kind != StepBegin && w.Expiry != Expiry{}:
		return fmt.Errorf("%w: a transaction's write cannot queue, guess or be a lease", ErrInvalid)
	case s.Kind == StepBegin && w.Key.Slot() != s.Txn.Slot, ends && w.Key != s.Txn.Key():
		return fmt.Errorf("%w: a transaction begins and ends in its own slot", ErrInvalid)
	}
	err, size := cmp.Or(w.Validate(), s.validateRiders()), 0
	if s.Defers() {
		err = cmp.Or(err, s.validateDeferred())
	}
	for _, key := range s.Keys {
		err = cmp.Or(err, key.Validate())
	}
	for i := range s.Writes {
		other := &s.Writes[i]
		size += len(other.Value)
		if other.Key.Slot() != s.Txn.Slot || other.Key.IsCounter() || size > MaxValue {
			return fmt.Errorf("%w: a decision's writes must be to records in its slot, with at most %d bytes", ErrInvalid, MaxValue)
		}
		err = cmp.Or(err, other.Validate())
	}
	return err
}

func (s *Step) append(buf []byte) []byte {
	buf = AppendRiders(s.Txn.Append(field.AppendUints(buf, uint64(s.Kind), s.Number)), s.Riders)
	return AppendWrites(AppendLocks(AppendKeys(buf, s.Keys), s.Locks), s.Writes)
}

// AppendWrites appends the encoding of at most MaxTxnKeys writes.
func AppendWrites(buf []byte, writes []Write) []byte {
	buf = field.AppendUints(buf, uint64(len(writes)))
	for _, w := range writes {
		// The value is kept apart, so that it is copied only once.
		bare := Request{Write: w}
		bare.Value = nil
		buf = field.AppendBytes(field.AppendBytes(buf, bare.Append(make([]byte, 0, 128))), w.Value)
	}
	return buf
}

func readStep(in *field.Reader) (_ *Step, err error) {
	s := &Step{Kind: StepKind(in.Int(len(StepNames) - 1)), Number: in.Uint(), Txn: ReadTxn(in)}
	s.Riders, s.Keys, s.Locks = ReadRiders(in), ReadKeys(in), readLocks(in)
	if s.Writes, err = ReadWrites(in); err != nil {
		return nil, err
	}
	return s, nil
}

// ReadWrites reverses AppendWrites. The values refer to the input.
func ReadWrites(in *field.Reader) (writes []Write, _ error) {
	for range in.Int(MaxTxnKeys) {
		var bare Request
		if err := bare.Parse(in.Bytes()); err != nil {
			return nil, err
		}
		bare.Value = in.Bytes()
		writes = append(writes, bare.Write)
	}
	return writes, nil
}

// Append appends the encoding of t.
func (t Txn) Append(buf []byte) []byte { return field.AppendUints(buf, uint64(t.Slot), t.ID, t.Born) }

// ReadTxn reverses Txn.Append.
func ReadTxn(in *field.Reader) Txn { return Txn{in.Int(Slots - 1), in.Uint(), in.Uint()} }

// Append appends the encoding of k.
func (k Key) Append(buf []byte) []byte {
	return field.AppendBytes(field.AppendBytes(buf, k.Space), k.Name)
}

// ReadKey reverses Key.Append.
func ReadKey(in *field.Reader) Key { return Key{string(in.Bytes()), string(in.Bytes())} }

// AppendKeys appends the encoding of at most MaxTxnKeys keys.
func AppendKeys(buf []byte, keys []Key) []byte {
	buf = field.AppendUints(buf, uint64(len(keys)))
	for _, key := range keys {
		buf = key.Append(buf)
	}
	return buf
}

// ReadKeys reverses AppendKeys.
func ReadKeys(in *field.Reader) []Key {
	keys := make([]Key, in.Int(MaxTxnKeys))
	for i := range keys {
		keys[i] = ReadKey(in)
	}
	return keys
}
