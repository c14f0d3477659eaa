package kv

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
)

// MaxLocks is the most locks that one step names.
const MaxLocks = 512

// decideEvery is how often Conclude decides the staged commits that it can, while it waits for some shard.
const decideEvery = 20 * time.Millisecond

// patientLooks is how often a write that is Expected may be missed before it is barred. A look can overtake a write, as when
// their shard wakes from a stall, and a commit that is withdrawn costs both shards several more writes.
const patientLooks = 3

// longestClearPause is the most time between two questions about a staged commit.
const longestClearPause = 100 * time.Millisecond

// ErrUndecided ends a read that has waited in vain for a staged commit. It also matches outcome.ErrRefused.
var ErrUndecided = outcome.Refused("a transaction may have committed, and the store's shards have not yet been able to tell; see `placewell status`")

// A Lock is a transaction's intent on a record, or its hold on a counter. With the transaction's own Key, it stands for its row.
type Lock struct {
	Txn  Txn
	Key  Key
	Fate Fate
	// In a question, Wounded says that an older transaction waits for Txn, and Waiting that Txn waits for Key.
	// That aborts a wounded Txn, unless the question has the Fate Open and the shard's format can note the wait.
	Wounded, Waiting bool
	// Served, in a question, says that Txn no longer waits for Key.
	Served bool
	// Expected, in a look for a deferred write, says that the write may still be on its way. If so, the answer is Open.
	Expected bool
}

// A Fate is what the deciding shard says of a lock.
type Fate uint8

// The fates.
const (
	Unheard Fate = iota // the shard has not answered, or does not own the slot
	Open                // the transaction is pending
	Apply               // it has committed
	Drop                // it has aborted, or the lock has been resolved since it was seen
	Suspect             // it is pending, wounded and waiting; only an answer has this
	Staged              // it may have committed, and the deciding shard is finding out
)

func (l Lock) hasEnded() bool { return l.Fate == Apply || l.Fate == Drop }

// These return the key whose owner has the lock, and that whose owner decides it.
func (l Lock) place() Key { return l.Key }
func (l Lock) home() Key  { return l.Txn.Key() }

// Ask sets the Fate of each lock whose deciding shard answers. That aborts a transaction that is overdue or deadlocked.
func Ask(ctx context.Context, s Store, locks []Lock) error {
	fates, err := scatter(ctx, s, StepAsk, locks, Lock.home)
	for i, fate := range fates {
		locks[i].Fate = fate
	}
	return err
}

// Resolve applies or drops locks, as their fates say, and is harmless to repeat. It returns Unheard for each that may remain.
// A lock that is Staged is only looked for. That gives Apply if it is there, and Drop once its deferred write has been barred.
func Resolve(ctx context.Context, s Store, locks []Lock) ([]Fate, error) {
	return scatter(ctx, s, StepResolve, locks, Lock.place)
}

// Conclude resolves locks of transactions that have ended, and then deletes the decisions whose locks are all
// gone. It also has those that are Staged decided. The locks of one decision must all be given, one after another.
func Conclude(ctx context.Context, s Store, locks []Lock) error {
	answers, gathered, decided := &answers{fates: make([]Fate, len(locks))}, make(chan error, 1), map[Txn]bool{}
	go func() { gathered <- answers.gather(ctx, s, StepResolve, locks, Lock.place) }()
	var err error
	for waiting := true; waiting; {
		select {
		case err = <-gathered:
			waiting = false
		case <-time.After(decideEvery): // A shard that is slow or down must not hold up the staged commits that do not name it.
			_ = decideStaged(ctx, s, locks, answers.soFar(), decided)
		}
	}
	fates := answers.fates
	keep := map[Txn]bool{}
	for i, l := range locks {
		if fates[i] == Unheard {
			keep[l.Txn] = true
		}
	}
	var decisions []Lock
	for i, l := range locks {
		if l.Fate == Apply && !keep[l.Txn] && (i == 0 || l.Txn != locks[i-1].Txn) {
			decisions = append(decisions, Lock{Txn: l.Txn, Key: l.Txn.Key(), Fate: Apply})
		}
	}
	var staged errgroup.Group
	staged.Go(func() error { return decideStaged(ctx, s, locks, fates, decided) })
	_, deleteErr := Resolve(ctx, s, decisions)
	return cmp.Or(err, deleteErr, staged.Wait())
}

// Clear resolves the locks of every commit that may have been confirmed. Any that remain are of transactions that had
// not committed when it was called. So it waits for the decision of a staged commit, and fails if that takes RetryTimeout.
func Clear(ctx context.Context, s Store, locks []Lock) error {
	giveUp := time.Now().Add(RetryTimeout)
	for backoff := (sleep.Backoff{First: time.Millisecond, Longest: longestClearPause}); ; {
		err := ClearEnded(ctx, s, locks)
		if locks = slices.DeleteFunc(slices.Clone(locks), func(l Lock) bool { return l.Fate != Staged }); err != nil || len(locks) == 0 {
			return err
		}
		if time.Now().After(giveUp) || !sleep.For(ctx, backoff.Next()) {
			return ErrUndecided
		}
	}
}

// ClearEnded asks about locks, as Ask does, and resolves those whose transactions have ended. It is not
// for a reader, since it passes over a staged commit, which may have been confirmed.
func ClearEnded(ctx context.Context, s Store, locks []Lock) error {
	err := Ask(ctx, s, locks)
	ended := slices.DeleteFunc(slices.Clone(locks), func(l Lock) bool { return !l.hasEnded() || l.Waiting || l.Key.Space == TxnSpace })
	_, resolveErr := Resolve(ctx, s, ended)
	return cmp.Or(err, resolveErr)
}

// answers are those to one step for each of several shards.
type answers struct {
	mu    sync.Mutex
	fates []Fate
}

func (a *answers) soFar() []Fate {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.fates)
}

// scatter sends each lock to the owner of its place, with one step for many, and returns the owners' answers.
// A step is routed by its first lock. The shard passes over any other whose slot has moved, which is then sent again.
func scatter(ctx context.Context, s Store, kind StepKind, locks []Lock, place func(Lock) Key) ([]Fate, error) {
	a := &answers{fates: make([]Fate, len(locks))}
	return a.fates, a.gather(ctx, s, kind, locks, place)
}

// gather is scatter for a caller that may read the answers meanwhile.
func (a *answers) gather(ctx context.Context, s Store, kind StepKind, locks []Lock, place func(Lock) Key) error {
	groups := map[uint8][]int{}
	for i, l := range locks {
		owner := LikelyOwner(s, place(l).Slot())
		groups[owner] = append(groups[owner], i)
	}
	var all errgroup.Group
	for _, left := range groups {
		all.Go(func() error { return a.ask(ctx, s, kind, locks, left, place) })
	}
	return all.Wait()
}

// ask gets the answers for the locks at some indexes, which probably share a shard.
func (a *answers) ask(ctx context.Context, s Store, kind StepKind, locks []Lock, left []int, place func(Lock) Key) error {
	for misses := 0; len(left) > 0; {
		step := Step{Kind: kind, Locks: make([]Lock, min(len(left), MaxLocks)), Number: field.Flags(kind == StepAsk)}
		for i := range step.Locks {
			step.Locks[i] = locks[left[i]]
			step.Locks[i].Expected = misses < patientLooks && step.Locks[i].Expected
		}
		answer, err := s.Step(ctx, Write{Key: place(step.Locks[0])}, step)
		if err != nil {
			return err
		}
		missed := false
		a.mu.Lock()
		for i, fate := range answer.Value {
			if step.Locks[i].Expected && Fate(fate) == Open {
				missed = true
			} else {
				a.fates[left[i]] = Fate(fate)
			}
		}
		left = slices.DeleteFunc(left, func(i int) bool { return a.fates[i] != Unheard })
		a.mu.Unlock()
		if missed {
			misses++
		}
	}
	return nil
}

// AppendLocks appends the encoding of at most MaxLocks locks.
func AppendLocks(buf []byte, locks []Lock) []byte {
	buf = field.AppendUints(buf, uint64(len(locks)))
	for _, l := range locks {
		buf = field.AppendUints(l.Key.Append(l.Txn.Append(buf)), uint64(l.Fate), field.Flags(l.Wounded, l.Waiting, l.Expected, l.Served))
	}
	return buf
}

func readLocks(in *field.Reader) (locks []Lock) {
	count := in.Int(MaxLocks)
	locks = slices.Grow(locks, count)
	for range count {
		l := Lock{Txn: ReadTxn(in), Key: ReadKey(in), Fate: Fate(in.Int(int(Staged)))}
		in.Flags(&l.Wounded, &l.Waiting, &l.Expected, &l.Served)
		locks = append(locks, l)
	}
	return locks
}
