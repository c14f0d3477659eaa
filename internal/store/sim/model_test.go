package sim

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// A kind is one of the three writes of a request.
type kind string

const (
	claim   kind = "claim"
	booking kind = "booking"
	answer  kind = "answer"
)

// A write has an effect that no other has, and that no later write hides.
type write struct {
	kind          kind
	request       int
	version       uint64 // of a booking
	name, machine string
	began, ended  time.Time
	err           error
}

func (w write) String() string {
	return fmt.Sprintf("the %s of request %d (%s, slot %d, %s to %s)", w.kind, w.request, w.machine, kv.Slot(w.name),
		w.began.Format("4:05.000"), w.ended.Format("4:05.000"))
}

// A loss is what an operator accepted: writes to some slots that ended in a span of time.
type loss struct {
	from, to time.Time
	slots    func(slot int) bool
	// copied is when the backup ended, if the loss is a restore. It began at from.
	copied time.Time
}

func (l loss) covers(w write) bool {
	return !w.ended.Before(l.from) && !w.ended.After(l.to) && l.slots(kv.Slot(w.name))
}

// A lineage is the losses in the past of one state of the store. A restore goes
// back to its backup's lineage, and so may undo a later loss.
type lineage []loss

func (past lineage) excuses(w write) bool {
	return slices.ContainsFunc(past, func(l loss) bool { return l.covers(w) })
}

// The model knows every write that has ended, and what may have become of it.
type model struct {
	// past is used only by the test's own goroutine.
	past lineage

	mu         sync.Mutex
	requests   int
	writes     []write
	values     map[revision]uint32 // checksums
	violations []string
}

type revision struct {
	key    kv.Key
	number uint64
}

func newModel() *model { return &model{values: map[revision]uint32{}} }

func (m *model) newRequest() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.requests++
	return m.requests
}

func (m *model) record(w write, run func() error) error {
	w.began = time.Now()
	w.err = run()
	w.ended = time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.writes = append(m.writes, w)
	return w.err
}

func (m *model) ended() []write {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clip(m.writes)
}

func (m *model) violate(format string, args ...any) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.violations = append(m.violations, fmt.Sprintf(format, args...))
}

func (m *model) verdict() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.violations)
}

// observe requires that a revision name one value for ever, since caches rely on it.
func (m *model) observe(key kv.Key, number uint64, value []byte) {
	r, sum := revision{key, number}, crc32.ChecksumIEEE(value)
	m.mu.Lock()
	was, seen := m.values[r]
	m.values[r] = sum
	m.mu.Unlock()
	if seen && was != sum {
		m.violate("revision reused: %s has had two values at revision %d", key.Name, number)
	}
}

// judge checks what a reader found of the writes that had ended before it began to read.
func (m *model) judge(reader string, writes []write, copies func(write) int) {
	for _, w := range writes {
		switch n := copies(w); {
		case n == 0 && w.err == nil && !m.past.excuses(w):
			m.violate("lost write: %s lacks %v", reader, w)
		case n > 0 && w.kind == booking && errors.Is(w.err, outcome.ErrRefused) && !m.past.interrupts(w):
			m.violate("refused write: %s has %v", reader, w)
		case n == 0 && w.kind == booking && copies(write{kind: answer, request: w.request}) > 0 && !m.past.interrupts(w):
			m.violate("false answer: %s would replay done, and lacks %v", reader, w)
		case n > 1:
			m.violate("repeated write: %s has %v %d times", reader, w, n)
		}
	}
	for i, l := range m.past {
		if !l.copied.IsZero() {
			m.judgeCut(l, slices.Delete(slices.Clone(m.past), i, i+1), writes, copies)
		}
	}
}

// interrupts reports whether one shard may have lost w, or the verdict on one of its
// tries. The survivor may then hold a try that its lost peers had overwritten.
func (past lineage) interrupts(w write) bool {
	return slices.ContainsFunc(past, func(l loss) bool {
		return l.copied.IsZero() && w.began.Before(l.to) && w.ended.After(l.from) && l.slots(kv.Slot(w.name))
	})
}

// judgeCut requires a restored backup to be of one instant: if it has a write, it
// has all that were confirmed before that one began.
func (m *model) judgeCut(restore loss, others lineage, writes []write, copies func(write) int) {
	var latest write
	for _, w := range writes {
		if restore.covers(w) && copies(w) > 0 && w.began.After(latest.began) {
			latest = w
		}
	}
	if latest.began.After(restore.copied) {
		m.violate("stale write: %v outlived the restore of an earlier backup", latest)
		return
	}
	for _, w := range writes {
		if restore.covers(w) && w.err == nil && w.ended.Before(latest.began) && copies(w) == 0 && !others.excuses(w) {
			m.violate("torn backup: it has %v, and lacks %v", latest, w)
		}
	}
}
