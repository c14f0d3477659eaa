package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// SessionLife is the least that a shard remembers a client after its last write.
const SessionLife = 24 * time.Hour

// outdated reports whether the shard may have applied a copy of the write and forgotten it. Every
// copy arrives after the ticket's date, so its verdict is kept for SessionLife from that date at least.
// A date from another generation, whose verdicts may be lost, is ages away.
func (b *Batch) outdated(t kv.Ticket) bool {
	return t.Issued != 0 && b.Date()-t.Issued >= ceil(SessionLife)
}

// A session is what a shard remembers of one client: at most kv.MaxUnsettled
// verdicts, and usually one or two.
type session struct {
	row      stored
	changed  bool
	forever  bool // it is a dismissal, which the holder may outlast by any time
	settled  uint64
	verdicts []verdict // by sequence, none below settled
}

// A verdict is on one write. Unless it was applied, only later tries may be.
type verdict struct {
	sequence uint64
	applied  bool
	number   uint64 // the revision if it was applied, and otherwise the try
}

func (b *Batch) session(client uint64) *session {
	s := b.sessions[client]
	if s == nil {
		key := numberedKey(sessionTag, client)
		s = &session{row: b.stored(key)}
		b.check(key, s.parse(s.row.value))
		b.sessions[client] = s
		b.size += len(s.row.value) // reserved for rewriting it
	}
	return s
}

func (b *Batch) saveSessions() {
	for _, client := range slices.Sorted(maps.Keys(b.sessions)) {
		if s := b.sessions[client]; s.changed {
			b.size -= len(s.row.value)
			// Counting from the end of the hour, it needs a new alarm only once an hour.
			hour := ceil(time.Hour)
			row := stored{revision: 1, value: s.encode(), expiry: kv.Expiry{DeleteAfter: SessionLife}, written: (b.now()/hour + 1) * hour}
			if s.forever {
				row.expiry = kv.Expiry{}
			}
			b.keep(numberedKey(sessionTag, client), row, s.row.alarm)
		}
	}
}

func (s *session) find(sequence uint64) (int, bool) {
	return slices.BinarySearchFunc(s.verdicts, sequence, func(v verdict, sequence uint64) int {
		return cmp.Compare(v.sequence, sequence)
	})
}

// recall returns the answer to a copy of a write that must not be applied.
func (s *session) recall(t kv.Ticket) (answer kv.Answer, known bool) {
	at, found := s.find(t.Sequence)
	switch {
	case found && s.verdicts[at].applied:
		return kv.Answer{Record: kv.Record{Revision: s.verdicts[at].number}}, true
	case found && t.Try <= s.verdicts[at].number, t.Sequence < s.settled:
		return kv.Answer{Status: kv.Stale}, true
	}
	return kv.Answer{}, false
}

// wrote reports whether a write that the session remembers was given the revision.
func (s *session) wrote(revision uint64) bool {
	return slices.ContainsFunc(s.verdicts, func(v verdict) bool { return v.applied && v.number == revision })
}

// remember keeps a verdict. A write that was not applied needs one only if an
// earlier copy may still be on its way: that must not succeed after the client
// has been told of failure.
func (s *session) remember(t kv.Ticket, answer kv.Answer) {
	v := verdict{t.Sequence, true, answer.Revision}
	if answer.Status != kv.OK {
		if t.Try == 0 {
			return
		}
		v = verdict{t.Sequence, false, t.Try}
	}
	s.changed, s.settled = true, max(s.settled, t.Settled)
	first, _ := s.find(s.settled)
	s.verdicts = s.verdicts[first:]
	if at, found := s.find(t.Sequence); found {
		s.verdicts[at] = v
	} else {
		s.verdicts = slices.Insert(s.verdicts, at, v)
	}
}

func (s *session) encode() []byte {
	buf := field.AppendUints(make([]byte, 0, 8+6*len(s.verdicts)), s.settled)
	previous := s.settled
	for _, v := range s.verdicts {
		buf = field.AppendUints(buf, (v.sequence-previous)<<1|field.Flags(v.applied), v.number)
		previous = v.sequence
	}
	return buf
}

func (s *session) parse(b []byte) error {
	if b == nil {
		return nil
	}
	in := field.Read(b)
	s.settled, s.verdicts = in.Uint(), make([]verdict, 0, 2+len(b)/4)
	for sequence := s.settled; in.More(); {
		step := in.Uint()
		sequence += step >> 1
		s.verdicts = append(s.verdicts, verdict{sequence, step&1 != 0, in.Uint()})
	}
	return in.End()
}
