package shard

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// The tripwire stops a shard only on proof that its rows have gone back, and repairs nothing.
//
// One proof is a new lineage, which the engine gives after a recovery, or after anyone but a
// store server has written to the database. A database that starts from older files has nothing
// in it to say so, and there the proof is a commit that a server has made and the rows lack. Each
// server checks its own last commit in every batch. After a new start of the database, or after it
// has been away, it also checks those of the other servers. Their silence proves nothing, since a
// failover may take one of them down too. That one checks its last commit when it returns.
//
// The managers and the shard's clients are witnesses too, in case every server has gone back with the database.
// For an embedded shard, they and the memory of the servers' hosts are the only ones. Its clock starts anew with each leader.

const (
	// startKey is the row with the kv.Mark at which the rows stood when each of their clocks ended, latest first.
	startKey = "p"
	// startsKept bounds that row. A commit that is older than all of them proves nothing.
	startsKept = 256
	// remindedFormat is the first in which a shard may wait for a kv.Reminder, and an embedded one has the row startKey.
	remindedFormat = 4
)

func (v *View) starts() (starts []kv.Mark) {
	in := field.Read(v.row(startKey))
	for in.More() {
		starts = append(starts, kv.Mark{Clock: in.Uint(), Time: time.Duration(in.Uint())})
	}
	v.check(startKey, in.End())
	return starts
}

func (b *Batch) noteStart() {
	var row []byte
	starts := slices.Insert(b.starts(), 0, b.last)
	for _, start := range starts[:min(len(starts), startsKept)] {
		row = field.AppendUints(row, start.Clock, uint64(start.Time))
	}
	b.set(startKey, row)
}

// restarted reports whether the database has started again since the last batch.
func (v *View) restarted() bool { return v.reading.MayRewind && v.last.Clock != v.reading.Clock }

// watched reports whether the shard's rows could go back within their lineage, and would lose anything by it.
// A restore that is under way counts its own pages.
func (v *View) watched() bool { return v.settings.shards != nil && !v.settings.held }

// keepsHistory reports whether the rows will be able to tell if they descend from the present commit.
func (v *View) keepsHistory() bool { return v.reading.MayRewind || v.generation.reminded }

// NeedsReminder reports whether a server must have had a kv.Reminder before it uses the rows.
// Rows that expect none may be from before an upgrade, so it is enough that the server expects one.
func (v *View) NeedsReminder(expected bool) bool {
	return (expected || v.generation.reminded) && v.watched() && !v.Stopped()
}

// ExpectReminders records that the managers will go on sending them.
func (b *Batch) ExpectReminders() {
	if !b.generation.reminded && b.head.format >= remindedFormat && b.watched() && !b.Stopped() {
		b.generation.reminded = true
		b.saveGeneration()
	}
}

// Database returns that of engine.Reading.
func (v *View) Database() uint64 { return v.reading.Database }

// Era returns that of engine.Reading.
func (v *View) Era() uint64 { return v.reading.Era }

// lacks reports whether the rows are known not to descend from a commit.
func (v *View) lacks(commit kv.Mark) bool {
	switch {
	case commit.Shard != kv.Unnamed && commit.Shard != v.Settings().ID():
		// The server has served another shard, or has been given the wrong connection string.
		return false
	case commit.Clock == 0:
		// The server knows of none, or has seen the shard empty since. Records with no origin are then from a dump of v0.5.0.
		return commit.Time != 0 && v.reading.Lineage == 0 && v.head.used
	case commit.Generation != v.generation.number:
		// The operator has accepted the loss of whatever an earlier generation committed.
		return commit.Generation > v.generation.number
	case commit.Clock == v.last.Clock:
		return commit.Time > v.last.Time
	}
	starts := v.starts()
	if i := slices.IndexFunc(starts, func(start kv.Mark) bool { return start.Clock == commit.Clock }); i >= 0 {
		return commit.Time > starts[i].Time
	}
	return len(starts) < startsKept || commit.Time > starts[len(starts)-1].Time
}

func (v *View) shownMark() kv.Mark {
	if !v.watched() || !v.keepsHistory() {
		return kv.Mark{}
	}
	return v.last
}

// MarkForClients returns the mark of the rows for a kv.Testimony, or the zero one if they have nothing to lose.
func (v *View) MarkForClients() kv.Mark { return v.forClients(v.last) }

// MarkForClients is that of the rows once the batch has been committed.
func (b *Batch) MarkForClients() kv.Mark { return b.forClients(b.Mark()) }

func (v *View) forClients(mark kv.Mark) kv.Mark {
	if !v.NeedsReminder(false) || !v.head.used {
		return kv.Mark{}
	}
	return mark
}

// Unchecked reports whether a batch must check the rows before they are read. The commits were made before the view began.
func (v *View) Unchecked(commits ...kv.Mark) bool {
	return v.watched() && (v.restarted() || slices.ContainsFunc(commits, v.lacks))
}

// Roll returns the servers whose last commits CheckHistory needs. There are none unless
// the database has started again, or this server has been away from it.
func (b *Batch) Roll(away bool) []string {
	if !b.reading.MayRewind || !b.watched() || b.Stopped() || !away && !b.restarted() {
		return nil
	}
	return b.settings.shards.Shards[b.settings.index]
}

// Mark returns the batch's point in the shard's history.
func (b *Batch) Mark() kv.Mark {
	mark := kv.Mark{Generation: b.generation.number, Clock: b.reading.Clock, Time: b.head.now}
	if b.head.format >= generationFormat {
		mark.Shard = b.Settings().ID()
	}
	return mark
}

// CheckHistory stops the shard if its rows lack one of the commits, which must have been made
// before the batch began. It must come before the batch's requests.
func (b *Batch) CheckHistory(commits ...kv.Mark) {
	if b.Stopped() || b.reading.MayRewind && b.settings.shards == nil {
		return
	}
	if b.generation.lineage != b.reading.Lineage {
		b.generation.lineage = b.reading.Lineage
		b.saveGeneration()
	}
	b.stopIfLacking(commits...)
	if !b.keepsHistory() {
		return
	}
	b.keepOrigin()
	if b.last.Clock != b.reading.Clock {
		b.noteStart()
	}
	// No two batches have one mark, even if the database's clock is set back.
	b.head.now = max(b.head.now, b.last.Time+1)
}

func (b *Batch) stopIfLacking(commits ...kv.Mark) (lacking bool) {
	if lacking = b.watched() && slices.ContainsFunc(commits, b.lacks); lacking {
		b.stop()
		// The managers may have gone back too. Their next generation must come after the witnesses', or it would be stopped in turn.
		for _, commit := range commits {
			if commit.Generation > b.settings.floor && b.lacks(commit) {
				b.settings.floor = commit.Generation
				b.saveSettings()
			}
		}
	}
	return lacking
}
