package shard

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

// PostgreSQL does not tell a standby whether it is synchronous, so the rows do. They name the primary and its synchronous
// standbys, and each standby has that record in its own copy of the rows.
//
// Invariant: a standby that its own rows name has every confirmed commit, or else lacks a commit that the managers have logged.
// Nothing is confirmed unless the record names the present standbys, and each commit waits for all of those. A standby
// that is dropped may never get the record that drops it, so nothing is confirmed until the managers have logged that commit.

// standbysFormat is the first in which every server keeps the record.
const standbysFormat = 5

// A standbyRecord is a part of the generation's row.
type standbyRecord struct {
	engine.Replication
	// fence is the last commit that dropped a standby.
	fence kv.Mark
}

func (r standbyRecord) encode() []byte {
	row := field.AppendUints(nil, r.Timeline, r.fence.Generation, r.fence.Clock, uint64(r.fence.Time))
	for _, name := range slices.Concat([]string{r.Primary}, r.Standbys) {
		row = field.AppendBytes(row, name)
	}
	return row
}

// recordedStandbys returns a record with no Timeline if the rows have none.
func (v *View) recordedStandbys() (r standbyRecord) {
	if v.generation.standbys == nil {
		return r
	}
	in := field.Read(v.generation.standbys)
	r.Timeline, r.fence = in.Uint(), kv.Mark{Generation: in.Uint(), Clock: in.Uint(), Time: time.Duration(in.Uint())}
	for r.Primary = string(in.Bytes()); in.More(); {
		r.Standbys = append(r.Standbys, string(in.Bytes()))
	}
	v.check(generationKey, in.End())
	return r
}

// tookOver reports whether the database is another server than the primary that the rows name.
// Every promotion begins a later timeline. A standby that is merely started as a primary shows only by its name.
func (v *View) tookOver(recorded standbyRecord) bool {
	now := v.reading.Replication
	if recorded.Timeline == 0 {
		return v.reading.Streamed && v.restarted() // A promotion is over once a server has committed in that start.
	}
	return now.Timeline > recorded.Timeline || now.Primary != recorded.Primary
}

// Promoted reports whether the database is a synchronous standby that has been promoted, and has not restarted since.
// It has every confirmed commit, or else lacks the managers' Fence.
func (v *View) Promoted() bool {
	return v.reading.Streamed && v.tookOver(v.recordedStandbys()) && !v.Unrecorded()
}

// Unrecorded reports whether the database has taken over, though its rows do not name it as a synchronous standby.
func (v *View) Unrecorded() bool {
	if !v.reading.MayRewind {
		return false
	}
	recorded := v.recordedStandbys()
	return v.tookOver(recorded) && !slices.Contains(recorded.Standbys, v.reading.Replication.Primary)
}

// keepsStandbys is false while a server of the previous release could confirm commits without regard to the record.
func (v *View) keepsStandbys() bool {
	return v.reading.MayRewind && v.head.format >= standbysFormat && v.NeedsReminder(false)
}

// Fence returns the commit that the managers must have logged before anything is confirmed.
// If the record is not current, RecordStandbys must be committed first.
func (v *View) Fence() (fence kv.Mark, current bool) {
	if !v.keepsStandbys() {
		return kv.Mark{}, true
	}
	recorded, now := v.recordedStandbys(), v.reading.Replication
	return recorded.fence, recorded.Timeline == now.Timeline && recorded.Primary == now.Primary && slices.Equal(recorded.Standbys, now.Standbys)
}

// RecordStandbys makes the record current. It must follow CheckHistory, in a batch that confirms nothing.
func (b *Batch) RecordStandbys() {
	recorded := b.recordedStandbys()
	next := standbyRecord{b.reading.Replication, recorded.fence}
	if slices.ContainsFunc(recorded.Standbys, func(name string) bool { return !slices.Contains(next.Standbys, name) }) {
		next.fence = b.Mark()
	}
	b.generation.standbys = next.encode()
	b.saveGeneration()
}
