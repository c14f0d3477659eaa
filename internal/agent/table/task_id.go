package table

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"sync"

	"github.com/placewell/placewell/internal/base/field"
)

// A task that is sent by another gets an ID which is derived from its parent's ID, its kind, its argument, any key, and a name or a number.
//
// An attempt that fails may leave some of its tasks behind, and the next may repeat them or go on with others that are equal.
// Only the program knows which. So an attempt that sends equal tasks must name them, and a program that does not is refused
// in its first run without a fault. The exception is the transaction of an atomic task, which leaves nothing.
// There the number counts the equal tasks that the attempt has sent. Equal tasks are interchangeable, so an attempt
// gives the same IDs whatever the order of its sends, and whichever goroutines and processes make them.
//
// Invariant: no two tasks that an attempt was told were stored have one number. A send that fails gives its number back,
// and so does a transaction that is known not to have committed. So the IDs do not depend on how often the program had to try.

// TallyKey is the context key under which the work of a task finds the Tally of its attempt.
type TallyKey struct{}

// A Tally numbers the tasks that one attempt sends. It is kept in the process that runs the attempt.
type Tally interface {
	// Apply makes a change, and returns the number if that is a Take. The context is that of the operation.
	Apply(context.Context, TallyChange) (number uint64, _ error)
}

// ErrTallyOutlived is for work that is meant to go on by itself, and that can no longer reach its attempt's process.
var ErrTallyOutlived = errors.New("the work has outlived the call that led to it")

var (
	errSentBefore = errors.New("this attempt has already sent an equal task, or may have, and a retry could not tell the two apart; " +
		`give each piece of work a name of its own, as with placewell.Named("instalment 3")`)
	errOutlived = errors.New("this work has outlived the call that led to it, so its task cannot be compared with the attempt's others; " +
		`give it a name of its own, as with placewell.Named("instalment 3")`)
)

// noNumber is the answer to a take for a task that has been sent, and cannot be numbered.
const noNumber = math.MaxUint64

// A TallyChange has a fixed size, so that package binary can send it.
type TallyChange struct {
	Kind TallyChangeKind
	// Task stands for the parent, the kind, the argument and the name, if it is Named.
	Task  [16]byte
	Named bool
	// Txn is the ID of the transaction, or 0.
	Txn    uint64
	Number uint64
}

// A TallyChangeKind says what has happened.
type TallyChangeKind uint8

// The kinds of change.
const (
	TakeNumber        TallyChangeKind = iota // Task is about to be sent in Txn
	ReturnNumber                             // the send of Task with Number has failed, outside any transaction
	ReturnTxnsNumbers                        // Txn has not committed, and never will
)

// LocalTally is the Tally in the attempt's own process. The zero value is empty.
type LocalTally struct {
	// Own is the ID of the attempt's transaction, if the task is atomic.
	Own uint64

	mu sync.Mutex
	// issued counts the numbers of each task, and returned has those that are free again.
	issued   map[[16]byte]uint64
	returned map[[16]byte][]uint64
	// taken has what each transaction would give back, and aborted has those that have done so.
	taken   map[uint64][]TallyChange
	aborted map[uint64]bool
	// lackedName is set once a task has been refused for want of a name.
	lackedName bool
}

// ErrNeedsNames marks the failure of an attempt that must not be retried. A retry that went on where it
// stopped would be allowed its next equal task, and give that the ID of the first.
var ErrNeedsNames = errors.New("it is not retried, since its equal tasks have no names")

// Ended returns the error of an attempt that has ended with err.
func (t *LocalTally) Ended(err error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil && t.lackedName {
		return fmt.Errorf("%w; %w", err, ErrNeedsNames)
	}
	return err
}

// Apply implements Tally.
func (t *LocalTally) Apply(_ context.Context, change TallyChange) (uint64, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.issued == nil {
		t.issued, t.returned = map[[16]byte]uint64{}, map[[16]byte][]uint64{}
		t.taken, t.aborted = map[uint64][]TallyChange{}, map[uint64]bool{}
	}
	switch change.Kind {
	case TakeNumber:
		return t.take(change), nil
	case ReturnNumber:
		t.giveBack(change)
	case ReturnTxnsNumbers:
		for _, each := range t.taken[change.Txn] {
			t.giveBack(each)
		}
		delete(t.taken, change.Txn)
		t.aborted[change.Txn] = true
	}
	return 0, nil
}

// take returns the lowest free number. A task that is named, or that a failed attempt may leave behind, has only 0.
func (t *LocalTally) take(change TallyChange) uint64 {
	numbered := !change.Named && t.Own != 0 && change.Txn == t.Own
	switch free := t.returned[change.Task]; {
	case t.aborted[change.Txn]: // A call has outlasted its transaction, and its task will never exist.
		return 0
	case !numbered && len(free) == 0 && t.issued[change.Task] > 0:
		t.lackedName = t.lackedName || !change.Named
		return noNumber
	case len(free) > 0:
		change.Number, t.returned[change.Task] = free[0], free[1:]
	default:
		change.Number = t.issued[change.Task]
		t.issued[change.Task]++
	}
	if change.Txn != 0 {
		t.taken[change.Txn] = append(t.taken[change.Txn], change)
	}
	return change.Number
}

func (t *LocalTally) giveBack(change TallyChange) {
	place, _ := slices.BinarySearch(t.returned[change.Task], change.Number)
	t.returned[change.Task] = slices.Insert(t.returned[change.Task], place, change.Number)
}

// tellTally reports a failure to the tally of ctx, if it has one. If the tally is out of reach, no later send can reach it either.
func tellTally(ctx context.Context, change TallyChange) {
	if tally, ok := ctx.Value(TallyKey{}).(Tally); ok {
		_, _ = tally.Apply(ctx, change)
	}
}

// taskID returns the ID of a task that is about to be sent, and a function for the case that the send fails.
// That is for an unknown outcome too: a program that then sends the task again means the same one.
func (o *operation) taskID(ctx context.Context, d *Declaration, argument any, how Sending) (id string, failed func(), _ error) {
	failed = func() {}
	tally, inTask := ctx.Value(TallyKey{}).(Tally)
	switch {
	case how.ID != "":
		return how.ID, failed, nil
	case !inTask:
		return rand.Text(), failed, nil
	}
	form, err := canonical(d.forms[0].root, reflect.ValueOf(argument).Elem(), o.use(d).Lacked)
	if err != nil {
		return "", failed, err
	}
	sum := sha256.Sum256(append(pair([]byte(how.Parent), []byte(d.schema.Name)), form...))
	if how.Name != "" {
		sum = sha256.Sum256(append(sum[:], how.Name...))
	}
	if how.Key != nil {
		sum = sha256.Sum256(pair(sum[:], []byte(*how.Key)))
	}
	change := TallyChange{Kind: TakeNumber, Task: [16]byte(sum[:]), Named: how.Name != ""}
	if o.txn != nil {
		change.Txn = o.txn.ID()
	}
	number, err := tally.Apply(ctx, change)
	switch outlived := errors.Is(err, ErrTallyOutlived); {
	case outlived && !change.Named:
		return "", failed, errOutlived
	case number == noNumber:
		return "", failed, errSentBefore
	case outlived:
		number, err = 0, nil
	case o.txn == nil:
		failed = func() { tellTally(ctx, TallyChange{Kind: ReturnNumber, Task: change.Task, Number: number}) }
	}
	return hashedID(field.AppendUints(sum[:], number)), failed, err
}

// FallbackID returns the ID of the task of a kind that replaces one which has given up.
func FallbackID(id, kind string) string { return hashedID(pair([]byte(id), []byte(kind))) }

func hashedID(of []byte) string {
	sum := sha256.Sum256(of)
	return base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(sum[:16])
}
