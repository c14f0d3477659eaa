package consensus

// A process that crashes stores nothing. So a replica keeps what its heir needs in its host's memory, which outlasts
// the process, and does not go back when the disk does. That memory may be old all the same: it may come from a snapshot
// of the host, or the disk may have been used on another host since. So the heir still needs its witnesses.

// A Stamp stands for all that a disk has promised. Two logs that end alike are the same.
type Stamp struct {
	Term, Vote uint64
	Last       Position
}

// after returns the stamp of the disk once it has w.
func (s Stamp) after(w *Write) Stamp {
	if n := len(w.Entries); n > 0 {
		s.Last = PositionOf(w.Entries[n-1])
	} else if w.Install != nil {
		s.Last = w.Install.Position
	}
	s.Term, s.Vote = w.Hard.Term, w.Hard.Vote
	return s
}

// A Mark is what a replica keeps in its host's memory. It has no pointers.
type Mark struct {
	Group, Seat uint64
	// The disk has one of these stamps, since a crash may or may not undo the write that is under way.
	Written, Writing Stamp
	Claim            Claim
	Witnessed        [MaxSeats + 1]token // the tokens that it has given
}

// Mark returns the present mark. Store it after each input, before any of the Work is begun.
func (c *Core) Mark() Mark {
	d := &c.disk
	mark := Mark{c.group, c.seat, d.stamp, d.stamp, c.parting.marked, c.tokens}
	if d.writing {
		mark.Writing = d.stamp.after(d.writes[0])
	}
	return mark
}

// describes reports whether the mark is of the disk from which c has just started.
func (m *Mark) describes(c *Core) bool {
	return m.Group == c.group && m.Seat == c.seat && (m.Written == c.disk.stamp || m.Writing == c.disk.stamp)
}
