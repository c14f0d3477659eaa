package kv

import (
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/lifetime"
)

const (
	// ReceiptTimeout is the least that a client waits for the receipt of a posted write.
	ReceiptTimeout = 100 * time.Millisecond
	// earlyReceipts is how many receipts that nobody awaits must follow one before it is forgotten.
	earlyReceipts = 4096
)

// An Inbox holds the receipts of posted writes. A receipt may overtake the message that tells of its write.
type Inbox struct {
	// Name is the client's incarnation.
	Name uint64

	overdue lifetime.SlowList
	waits   sync.Pool // of *receiptWait

	mu      sync.Mutex
	waiting map[uint64]Recipient
	// early and earlier map the tags that nobody has awaited to their revisions.
	early, earlier map[uint64]uint64
}

// A Recipient takes a posted write's revision, or 0 if the write will never be applied. It must not block.
type Recipient interface{ Receive(revision uint64) }

// NewInbox returns that of the client with the given incarnation.
func NewInbox(name uint64) *Inbox {
	return &Inbox{
		Name: name, overdue: lifetime.SlowList{Delay: ReceiptTimeout}, waits: sync.Pool{New: newReceiptWait},
		waiting: map[uint64]Recipient{}, early: map[uint64]uint64{}, earlier: map[uint64]uint64{},
	}
}

// Deliver passes a receipt to its recipient, or keeps it for one.
func (in *Inbox) Deliver(r Receipt) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if to := in.waiting[r.Sequence]; to != nil {
		delete(in.waiting, r.Sequence)
		to.Receive(r.Revision)
		return
	}
	if len(in.early) == earlyReceipts {
		clear(in.earlier)
		in.early, in.earlier = in.earlier, in.early
	}
	in.early[r.Sequence] = r.Revision
}

// Expect has the receipt with a tag given to a recipient, at most once, until Forget.
func (in *Inbox) Expect(tag uint64, to Recipient) {
	tag = sequenceOf(tag)
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, kept := range [...]map[uint64]uint64{in.early, in.earlier} {
		if revision, came := kept[tag]; came {
			delete(kept, tag)
			to.Receive(revision)
			return
		}
	}
	in.waiting[tag] = to
}

// Forget undoes Expect, and reports whether the receipt had yet to come.
func (in *Inbox) Forget(tag uint64) (waiting bool) {
	tag = sequenceOf(tag)
	in.mu.Lock()
	defer in.mu.Unlock()
	_, waiting = in.waiting[tag]
	delete(in.waiting, tag)
	return waiting
}

// Await returns what a Recipient would be given, unless ReceiptTimeout passes first.
func (in *Inbox) Await(tag uint64) (revision uint64, came bool) {
	w := in.waits.Get().(*receiptWait)
	defer in.waits.Put(w)
	*w = receiptWait{inbox: in, tag: tag, done: w.done}
	in.Expect(tag, w)
	in.overdue.Add(&w.timeout, time.Now(), w)
	<-w.done
	in.overdue.Remove(&w.timeout)
	return w.revision, w.came
}

// receiptWait is one call of Await. Whoever takes it out of Inbox.waiting signals done.
type receiptWait struct {
	inbox         *Inbox
	tag, revision uint64
	came          bool
	timeout       lifetime.SlowEntry
	done          chan struct{}
}

func newReceiptWait() any { return &receiptWait{done: make(chan struct{}, 1)} }

func (w *receiptWait) Receive(revision uint64) {
	w.revision, w.came = revision, true
	w.done <- struct{}{}
}

// Run implements lifetime.Runner, for the timeout.
func (w *receiptWait) Run() {
	if w.inbox.Forget(w.tag) {
		w.done <- struct{}{}
	}
}
