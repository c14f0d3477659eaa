// Package timing says where sampled requests spend their time: in which module, in the
// network or in the store.
//
// Each instant of a request is charged to exactly one place, so the parts add up to its
// duration. Of calls that overlap, the one that ends last is charged, since the request waited
// for that one. A call to another process brings back that process's parts in its reply.
package timing

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/cluster/control"
)

// Timing a call costs about half a microsecond. Work may have freeSpans timed, and one more
// for each spanGap that it lasts, up to maxSpans. The rest of its time is control.Untimed.
const (
	freeSpans = 200
	spanGap   = 50 * time.Microsecond
	maxSpans  = 4096
)

// tree holds the spans of one request's stay in this process.
type tree struct {
	began time.Time
	// closed is set once no more spans are added.
	closed atomic.Bool

	mu       sync.Mutex
	spans    int
	closedAt time.Duration
}

// A Span is a handler's or a method's run, a call to another process, or an operation on a table.
// A nil Span times nothing. Its methods may be called from any goroutine.
type Span struct {
	tree  *tree
	place int
	// tree.mu guards these. The times are since tree.began.
	start, end time.Duration
	ended      bool
	children   []*Span
	// remote is not nil if the call ran in another process, which spent its time so.
	remote []control.TimePart
}

// Start begins to time work that enters the process at a module.
func Start(module int) *Span { return &Span{tree: &tree{began: time.Now()}, place: module} }

// Open reports whether s may have more children.
func (s *Span) Open() bool { return s != nil && !s.tree.closed.Load() }

// Child begins a span within s, or returns nil.
func (s *Span) Child(place int) *Span {
	if !s.Open() {
		return nil
	}
	t := s.tree
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Since(t.began)
	if t.spans++; t.spans > min(freeSpans+int(now/spanGap), maxSpans) {
		if !t.closed.Swap(true) {
			t.closedAt = now
		}
		return nil
	}
	child := &Span{tree: t, place: place, start: now}
	s.children = append(s.children, child)
	return child
}

// End ends a span that Child began.
func (s *Span) End() {
	if s != nil {
		s.tree.mu.Lock()
		defer s.tree.mu.Unlock()
		s.end, s.ended = time.Since(s.tree.began), true
	}
}

// Stop ends the span that Start began, and returns where its time went.
func (s *Span) Stop() (parts []control.TimePart, total time.Duration) {
	t := s.tree
	t.mu.Lock()
	defer t.mu.Unlock()
	total = time.Since(t.began)
	if !t.closed.Swap(true) {
		return s.charge(nil, total), total
	}
	return control.AddTime(s.charge(nil, t.closedAt), control.Untimed, total-t.closedAt), total
}

// charge adds the time from the span's start up to until. It works backwards, always to the
// child that ended last of those that had started.
func (s *Span) charge(parts []control.TimePart, until time.Duration) []control.TimePart {
	if s.remote != nil {
		return s.chargeRemote(parts, until)
	}
	endOf := func(child *Span) time.Duration {
		if !child.ended {
			return until
		}
		return min(child.end, until)
	}
	slices.SortFunc(s.children, func(a, b *Span) int { return cmp.Compare(endOf(b), endOf(a)) })
	var own time.Duration
	for _, child := range s.children {
		if end := endOf(child); child.start < end {
			own += until - end
			parts, until = child.charge(parts, end), child.start
		}
	}
	return control.AddTime(parts, s.place, own+until-s.start)
}

// chargeRemote shares the time in the proportions of the whole call.
func (s *Span) chargeRemote(parts []control.TimePart, until time.Duration) []control.TimePart {
	var served time.Duration
	for _, part := range s.remote {
		served += part.Time
	}
	left := until - s.start
	share := float64(left) / float64(max(s.end-s.start, served, left))
	for _, part := range s.remote {
		d := min(time.Duration(share*float64(part.Time)), left)
		parts, left = control.AddTime(parts, part.Place, d), left-d
	}
	return control.AddTime(parts, control.InNetwork, left)
}

// AppendTo stops s, and appends its parts so that they can be read from the end of a reply.
func (s *Span) AppendTo(reply []byte) []byte {
	parts, _ := s.Stop()
	before := len(reply)
	for _, part := range parts {
		reply = field.AppendUints(reply, uint64(part.Place-control.Untimed), uint64(part.Time))
	}
	size := len(reply) - before
	return append(reply, byte(size>>8), byte(size))
}

// CutFrom takes what AppendTo wrote off a reply. It reports false if that is malformed.
func (s *Span) CutFrom(reply []byte) (rest []byte, ok bool) {
	end := len(reply) - 2
	if end < 0 {
		return nil, false
	}
	start := end - (int(reply[end])<<8 | int(reply[end+1]))
	if start < 0 {
		return nil, false
	}
	parts, in := []control.TimePart{}, field.Read(reply[start:end])
	for in.More() {
		parts = append(parts, control.TimePart{Place: in.Int(1<<20) + control.Untimed, Time: time.Duration(in.Uint())})
	}
	s.served(parts)
	return reply[:start], !in.Failed()
}

// Undelivered says that the call reached no module, so that all its time was the network's.
func (s *Span) Undelivered() { s.served([]control.TimePart{}) }

func (s *Span) served(parts []control.TimePart) {
	if s != nil {
		s.tree.mu.Lock()
		defer s.tree.mu.Unlock()
		s.remote = parts
	}
}
