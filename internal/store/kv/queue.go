package kv

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
)

// A queue is the records of one space and slot whose names have the same first byte, in order of name. Its steps read a
// range of them, and rename them atomically. They never wait for a scan's turn. Package queue gives the names their meaning.

// QueuePrefix begins the name of each space that has queues. It is part of the stored format.
const QueuePrefix = "@task/"

// MaxQueueRange is the highest Limit. Other operations wait for a step, so it must be short.
const MaxQueueRange = 256

// A QueueRange is the first records of a queue, at most Limit, with From <= name < To. The names leave out the slot.
type QueueRange struct {
	From, To string
	Limit    int
	// EverySlot makes a read give the range of each slot that the shard serves, and Values makes it give more than names.
	EverySlot, Values bool
	// Live makes a read leave out the cancelled tasks that have yet to be deleted, unless one is running. Only a shard that can have lines takes it.
	Live bool
	// Prefix replaces as many bytes at the front of each name that is claimed.
	Prefix string
}

// Append appends the encoding of r.
func (r QueueRange) Append(buf []byte) []byte {
	buf = field.AppendBytes(field.AppendBytes(field.AppendBytes(buf, r.From), r.To), r.Prefix)
	return field.AppendUints(buf, uint64(r.Limit), field.Flags(r.EverySlot, r.Values, r.Live))
}

// ParseQueueRange reverses Append.
func ParseQueueRange(b []byte) (QueueRange, error) {
	in := field.Read(b)
	r := QueueRange{From: string(in.Bytes()), To: string(in.Bytes()), Prefix: string(in.Bytes()), Limit: in.Int(MaxQueueRange)}
	in.Flags(&r.EverySlot, &r.Values, &r.Live)
	return r, in.End()
}

// A QueuePage is what a read has found, and the state of the shard in which it did.
type QueuePage struct {
	Instant Instant
	// Generation and Began are the Number and Began of the shard's.
	Generation uint64
	Began      Instant
	// Page has fewer records than were asked for if their values are large. Its Next has only the space.
	Page
}

// Append appends the encoding of p.
func (p *QueuePage) Append(buf []byte) []byte {
	return p.Page.Append(field.AppendUints(buf, uint64(p.Instant), p.Generation, uint64(p.Began)))
}

// ReadQueue reads a range as Peek does, without waiting for transactions.
func ReadQueue(ctx context.Context, s Store, space string, slot int, r QueueRange) (page QueuePage, _ error) {
	answer, err := s.Step(ctx, Write{Key: Pin(space, slot, ""), Value: r.Append(nil)}, Step{Kind: StepReadQueue})
	if err != nil {
		return page, err
	}
	return ParseQueuePage(answer.Value)
}

// ParseQueuePage reverses QueuePage.Append.
func ParseQueuePage(encoded []byte) (page QueuePage, _ error) {
	in := field.Read(encoded)
	page.Instant, page.Generation, page.Began = Instant(in.Uint()), in.Uint(), Instant(in.Uint())
	if err := page.Parse(in.Rest()); err != nil {
		return page, outcome.Refused("store: reading a queue: %w", err)
	}
	return page, nil
}

// QueueStampFormat is the first in which a shard keeps QueueStamps.
const QueueStampFormat = 6

// QueueStampNames are few, and spaces share them, so that a shard reads all stamps without a scan.
var QueueStampNames = func() (names [128]string) {
	for i := range names {
		names[i] = fmt.Sprintf("%02x", i)
	}
	return names
}()

// QueueStampName returns that of a space. It is part of the stored format.
func QueueStampName(space string) string { return QueueStampNames[Slot(space)%len(QueueStampNames)] }

// QueueStamps has a shard's stamps by name. That of a space changes whenever one of its queues gains a record.
// The one named QueuePrefix belongs to all spaces, and is missing if the shard keeps none.
type QueueStamps map[string]string

// Of returns the whole stamp of a space, or "".
func (s QueueStamps) Of(space string) string {
	if s[QueuePrefix] == "" {
		return ""
	}
	return s[QueuePrefix] + s[QueueStampName(space)]
}

// ReadQueueStamps reads those of the shard that holds a slot. An earlier release takes the request for that of an empty queue.
func ReadQueueStamps(ctx context.Context, s Store, slot int) (QueueStamps, error) {
	page, err := ReadQueue(ctx, s, QueuePrefix, slot, QueueRange{Limit: 1, EverySlot: true})
	stamps := make(QueueStamps, len(page.Entries))
	for i := 0; i < len(page.Entries) && err == nil; i++ {
		stamps[page.Entries[i].Name] = string(page.Entries[i].Value)
	}
	return stamps, err
}

// Enqueue writes a new record. Unlike a Swap, it is refused by a shard whose format has no pinned spaces.
func Enqueue(ctx context.Context, s Store, by Writer, key Key, value []byte) error {
	w := by.write(key)
	w.Always, w.Value = true, value
	_, err := s.Step(ctx, w, Step{Kind: StepEnqueue})
	return err
}

// ClaimQueue gives r.Prefix to the records of a range that no transaction has locked, and returns how many those were.
// A caller whose prefix is its own reads that to learn which, and so it can also after an unknown outcome.
// The range must begin where its queue does.
func ClaimQueue(ctx context.Context, s Store, by Writer, space string, slot int, r QueueRange) (count int, _ ClaimHints, _ error) {
	w := by.write(Pin(space, slot, ""))
	w.Value = r.Append(nil)
	answer, err := s.Step(ctx, w, Step{Kind: StepClaim})
	return int(answer.Revision), ClaimHints(new(field.Read(answer.Value)).Uint()), err
}

// ClaimHints are flags that come with the answer to a claim, unless that was lost.
type ClaimHints byte

// The hints.
const (
	MoreDue    ClaimHints = 1 << iota // the range has further records
	MoreParked                        // tasks are parked behind some of the claimed ones
)

// Rename replaces the record from by another in its slot. It reports whether from had a record, and otherwise does nothing.
// Unless revision is 0, the record must have that one.
func Rename(ctx context.Context, s Store, by Writer, from Key, revision uint64, to Key, value []byte) (bool, error) {
	w := by.write(from)
	w.If = revision
	_, found, err := won(s.Step(ctx, w, Step{Kind: StepRename, Writes: []Write{{Key: to, Value: value}}}))
	return found, err
}

// OnQueue reports whether s is one of the steps of a queue.
func (s *Step) OnQueue() bool {
	return s.Kind == StepReadQueue || s.Kind == StepEnqueue || s.Kind == StepClaim || s.Kind == StepRename
}

func (s *Step) validateOnQueue(w *Write) error {
	valid := strings.HasPrefix(w.Key.Space, QueuePrefix) && w.Expiry == Expiry{} && !w.Queue && !w.Guess
	var err error
	switch s.Kind {
	case StepReadQueue, StepClaim:
		r, malformed := ParseQueueRange(w.Value)
		valid = valid && malformed == nil && r.Limit > 0 && len(r.Prefix) <= MaxName-pinSize && (s.Kind != StepClaim || len(r.From) == 1)
	case StepRename:
		valid = valid && len(s.Writes) == 1 && s.Writes[0].Key.Space == w.Key.Space && s.Writes[0].Key.Slot() == w.Key.Slot()
		if valid {
			err = s.Writes[0].Validate()
		}
	}
	if !valid {
		return fmt.Errorf("%w: a malformed step on a queue of %s", ErrInvalid, w.Key.Space)
	}
	return cmp.Or(err, w.Validate())
}

// HomeSlot returns the first slot of the shard that owns the given one. The map may be nil.
func (m *Map) HomeSlot(slot int) (home int) {
	if m == nil {
		return 0
	}
	owner := m.Owner(slot)
	for _, run := range m.runs() {
		if run.Owner == owner {
			break
		}
		home = run.To
	}
	return home
}

// Probes returns some slots, such that each shard which holds any slot holds one of them. The map may be nil.
// A run moves from its first slot to its last, so those two find both ends of a move.
func (m *Map) Probes() (slots []int) {
	if m == nil {
		return []int{0}
	}
	var found [MaxShards]bool
	from := 0
	for _, run := range m.runs() {
		switch {
		case m.Moving && run.Giver != run.Owner:
			slots = append(slots, from, run.To-1)
		case !found[run.Owner]:
			slots, found[run.Owner] = append(slots, from), true
		}
		from = run.To
	}
	return slots
}
