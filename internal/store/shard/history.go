package shard

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

// A database that starts from older files has nothing in it to say so. But each write that was
// acknowledged was committed by one of the shard's servers, and a server checks its last commit
// before it makes another. So the rows have lost nothing if they hold the last commit of every
// server. After each new start of the database that must be shown, or the shard notes a loss.
// A machine that is resumed from a snapshot of its memory shows no new start. So a server that
// has been away also asks the others, but it cannot take their silence for a loss: it would
// then end the stored answers at every restart or stall while another server is down.

const (
	// startKey is the row with the kv.Mark at which the rows stood at each start of the database, latest first.
	startKey = "p"
	// startsKept bounds that row. A server whose last commit is older cannot vouch for the rows.
	startsKept = 256
)

func (b *Batch) starts() (starts []kv.Mark) {
	in := field.Read(b.row(startKey))
	for in.More() {
		starts = append(starts, kv.Mark{Clock: in.Uint(), Time: time.Duration(in.Uint())})
	}
	b.check(startKey, in.End())
	return starts
}

func (b *Batch) noteStart() {
	var row []byte
	starts := slices.Insert(b.starts(), 0, b.found())
	for _, start := range starts[:min(len(starts), startsKept)] {
		row = field.AppendUints(row, start.Clock, uint64(start.Time))
	}
	b.set(startKey, row)
}

// found returns the mark of the last batch that the rows hold.
func (b *Batch) found() kv.Mark {
	last := kv.Mark{Clock: b.before.reading.Clock, Time: b.before.now}
	if last.Clock == b.head.reading.FormerClock {
		last.Clock = b.head.reading.Clock
	}
	return last
}

// Restarted reports whether the database has started again since the last batch.
func (b *Batch) Restarted() bool {
	return b.head.reading.MayRewind && b.found().Clock != b.head.reading.Clock
}

// holds reports whether the rows descend from a commit.
func (b *Batch) holds(commit kv.Mark) bool {
	last, at := b.found(), max(commit.Time, commit.Since)
	if commit.Clock == 0 {
		// The server knows of none, or has seen the shard empty since. Records with no origin are then from a dump of v0.5.0.
		return at == 0 || b.head.reading.Lineage != 0 || !b.head.used
	}
	if commit.Clock == last.Clock || !b.head.reading.MayRewind {
		return at <= last.Time
	}
	starts := b.starts()
	if commit.Time == 0 {
		// A server that has restarted knows too little of its last commit to vouch across several starts.
		starts = starts[:min(len(starts), 1)]
	}
	i := slices.IndexFunc(starts, func(start kv.Mark) bool { return start.Clock == commit.Clock })
	return i >= 0 && at <= starts[i].Time
}

// Roll returns the servers whose last commits CheckHistory needs. There are none unless
// the database has started again, or this server has been away from it.
func (b *Batch) Roll(away bool) []string {
	if b.settings.shards == nil || !b.head.reading.MayRewind || !away && !b.Restarted() {
		return nil
	}
	return b.settings.shards.Shards[b.settings.index]
}

// Mark returns the batch's point in the shard's history.
func (b *Batch) Mark() kv.Mark {
	return kv.Mark{Clock: b.head.reading.Clock, Time: b.head.now, Lineage: b.losses.lineage, Loss: b.losses.revision}
}

// CheckHistory notes a loss unless the rows hold every committed batch. It must come before the batch's
// requests. Own is this server's last commit. Roll has those of the servers of Roll, which must have been
// asked since the database started.
func (b *Batch) CheckHistory(own kv.Mark, roll []kv.Mark) {
	l, reading := &b.losses, b.head.reading
	replaced := l.lineage != 0 && reading.Lineage != l.lineage
	if l.lineage != reading.Lineage {
		l.lineage = reading.Lineage
		b.saveLosses()
	}
	if b.settings.shards == nil {
		return
	}
	if reading.Lineage == 0 {
		b.set(engine.OriginKey, []byte{1})
	}
	missing := func(commit kv.Mark) bool { return !b.holds(commit) }
	lost := replaced || l.unvouched || missing(own) || slices.ContainsFunc(roll, missing)
	if b.Restarted() {
		unknown := func(commit kv.Mark) bool { return commit.Time == 0 }
		lost = lost || len(roll) != len(b.Roll(false)) || slices.ContainsFunc(roll, unknown)
		b.noteStart()
	}
	if reading.MayRewind {
		// No two batches have one mark, even if the database's clock is set back.
		b.head.now = max(b.head.now, b.before.now+1)
		if own.Clock != reading.Clock || own.Time == 0 {
			b.changed = append(b.changed, headKey) // Even an idle server needs a commit to show.
		}
	}
	if !lost {
		return
	}
	commits := append([]kv.Mark{own}, roll...)
	// Rows that are put back with SQL may be mixed with those of later batches. Older files come only with a new start.
	sameStart := !b.Restarted() || slices.ContainsFunc(commits, func(commit kv.Mark) bool { return commit.Clock == reading.Clock })
	if reading.MayRewind {
		// These show that no batch has committed since the rows went back.
		watched := roll == nil && own.Lineage == l.lineage && own.Loss == l.revision
		b.passLostTime(commits, replaced || watched && sameStart || len(roll) > 0 && !slices.ContainsFunc(roll, b.holds))
	}
	l.unvouched = false
	b.counted = uncounted // The clock that paces the revisions may have gone back too.
	b.lose(reading.MayRewind && (replaced || sameStart))
}

// passLostTime moves the time past the lost batches, since a loss overtakes only earlier records and some of theirs
// may be left. That ages every record. So unless the batch is sure to be the first since the rows went back, before
// any new key, it goes no further than the database's clock has gone since the last batch that the rows hold.
func (b *Batch) passLostTime(commits []kv.Mark, first bool) {
	var latest time.Duration
	for _, commit := range commits {
		latest = max(latest, commit.Time, commit.Since)
	}
	now, then := b.head.reading, b.before.reading
	started := time.UnixMicro(int64(now.Clock)).Sub(time.UnixMicro(int64(b.found().Clock)))
	// Each loss that the lost batches heard of put them a millisecond ahead of the clock.
	reach := b.before.now + surely(min(max(started, 0), kv.MaxExpiry)+now.Time-then.Time) + TickEvery
	if !first {
		latest = min(latest, reach)
	}
	if !b.Restarted() {
		latest = max(latest, reach) // A silent server may have made the last of them.
	}
	if latest > b.head.now {
		b.losses.gaps = append(b.losses.gaps, gap{ceil(b.before.now), ceil(latest)})
		b.head.now = latest
	}
}
