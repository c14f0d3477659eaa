package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

// losses is the row that says which records a loss of writes has overtaken; see kv.OpLoss.
// Reads apply it, so a loss rewrites no record. It concerns only records with a TrimAfter.
type losses struct {
	// lineage is the last that the engine gave, or 0.
	lineage uint64
	// Records that were written before renumberedTo have the given revision in place of
	// their own. Those written before trimmedTo are trimmed too.
	revision                uint64
	renumberedTo, trimmedTo millis
	// gaps are the later times of lost batches. A record from one of them has outlasted a restore, and is trimmed too.
	gaps []gap
	// unvouched is set only in older rows, whose database had started again and awaited a verdict.
	unvouched bool
	// untold is set until every shard has heard of this one's last loss.
	untold bool
	// unconfirmed is set from the shard's loss until it is given a map. It may have forgotten that another was added.
	unconfirmed bool
	// shards is how many the store had at the shard's last loss, as far as it has learnt, or 0; see View.serves.
	shards int
	// heard has the ID of each shard's last loss.
	heard []uint64
}

// A gap is the times after from, up to and including to.
type gap struct{ from, to millis }

func (l *losses) renumbers(s stored) bool {
	return s.expiry.TrimAfter > 0 && s.written < l.renumberedTo
}

func (l *losses) trims(s stored) bool {
	within := func(g gap) bool { return g.from < s.written && s.written <= g.to }
	return s.expiry.TrimAfter > 0 && (s.written < l.trimmedTo || slices.ContainsFunc(l.gaps, within))
}

// apply returns what the losses have left of r, which is what expiry has left of s.
func (l *losses) apply(s stored, r kv.Record) kv.Record {
	if r.Revision != 0 && l.renumbers(s) {
		r.Revision = l.revision
	}
	if l.trims(s) {
		r.Value = r.Value[:min(s.expiry.TrimTo, len(r.Value))]
	}
	return r
}

func (l *losses) parse(b []byte) error {
	if b == nil {
		return nil
	}
	in := field.Read(b)
	l.lineage, l.revision, l.renumberedTo, l.trimmedTo, l.unvouched = in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint() != 0
	var hasShards, hasGaps bool
	in.Flags(&l.untold, &l.unconfirmed, &hasShards, &hasGaps)
	if hasShards {
		l.shards = in.Int(kv.MaxShards)
	}
	if hasGaps {
		for range in.Int(len(b)) {
			l.gaps = append(l.gaps, gap{in.Uint(), in.Uint()})
		}
	}
	for in.More() {
		l.heard = append(l.heard, in.Uint())
	}
	return in.End()
}

func (b *Batch) saveLosses() {
	l := &b.losses
	row := field.AppendUints(nil, l.lineage, l.revision, l.renumberedTo, l.trimmedTo, field.Flags(l.unvouched))
	row = field.AppendUints(row, field.Flags(l.untold, l.unconfirmed, l.shards != 0, len(l.gaps) > 0))
	if l.shards != 0 {
		row = field.AppendUints(row, uint64(l.shards))
	}
	if len(l.gaps) > 0 {
		row = field.AppendUints(row, uint64(len(l.gaps)))
		for _, g := range l.gaps {
			row = field.AppendUints(row, g.from, g.to)
		}
	}
	b.set(lossesKey, field.AppendUints(row, l.heard...))
}

// lose keeps the answers of a lone shard, if its records have gone back together.
func (b *Batch) lose(mixed bool) {
	b.losses.untold, b.losses.unconfirmed = !b.Alone(), true
	b.losses.shards = max(b.losses.shards, len(b.settings.shards.Shards))
	b.overtake(kv.Loss{Shard: b.settings.index, ID: b.nextID()}, mixed || !b.Alone())
}

// Alone reports whether the shard's map has no other.
func (v *View) Alone() bool { return v.settings.shards != nil && len(v.settings.shards.Shards) == 1 }

// Time returns the shard's time, which only falls if it loses a batch.
func (v *View) Time() time.Duration { return v.head.now }

// HearOfLoss takes note of a shard's loss, unless it has done so already.
func (b *Batch) HearOfLoss(loss kv.Loss) error {
	if loss.Shard < 0 || loss.Shard >= kv.MaxShards || loss.ID == 0 {
		return fmt.Errorf("%+v is not a valid loss", loss)
	}
	if heard := b.losses.heard; loss.Shard >= len(heard) || heard[loss.Shard] != loss.ID {
		b.overtake(loss, true)
	}
	return nil
}

// overtake steps the time, so that it parts the records written so far from all later ones.
func (b *Batch) overtake(loss kv.Loss, trim bool) {
	l := &b.losses
	b.head.now += time.Millisecond
	l.revision, l.renumberedTo = b.nextID(), ceil(b.head.now)
	if trim {
		l.trimmedTo, l.gaps = l.renumberedTo, nil
	}
	for len(l.heard) <= loss.Shard {
		l.heard = append(l.heard, 0)
	}
	l.heard[loss.Shard] = loss.ID
	b.saveLosses()
}

// UntoldLoss returns the shard's last loss, if some other shard may not have heard of it.
func (v *View) UntoldLoss() (loss kv.Loss, untold bool) {
	if index := v.settings.index; v.losses.untold && index < len(v.losses.heard) {
		return kv.Loss{Shard: index, ID: v.losses.heard[index]}, true
	}
	return kv.Loss{}, false
}

// Withheld reports whether the shard must show no record, since another may still replay the
// answer to a write that this one has lost.
func (v *View) Withheld() bool {
	r, knows := v.reader.(engine.LineageReader)
	return v.losses.untold || knows && v.losses.lineage != 0 && r.Lineage() != v.losses.lineage
}

// MayHaveGiven reports whether the shard's records may be on another by now, unknown to its rows. Only a batch notices
// that those have gone back, and until then a client whose map has the given epoch could miss a later write.
func (v *View) MayHaveGiven(epoch uint64) bool {
	r, rewinds := v.reader.(engine.ClockReader)
	if !rewinds || v.err != nil || v.settings.shards == nil || !v.Giving() && epoch <= v.settings.shards.Epoch {
		return false
	}
	var now engine.Reading
	now, v.err = r.ReadClock()
	checked := v.head.reading.Clock
	return checked != now.Clock && checked != now.FormerClock || v.losses.lineage != 0 && v.losses.lineage != now.Lineage
}

// Unconfirmed reports whether the shard has lost writes, and has not been given the map since.
func (v *View) Unconfirmed() bool { return v.losses.unconfirmed }

// MayHaveMissed reports whether some of so many shards are unknown to this one, which has lost writes and awaits the map.
func (v *View) MayHaveMissed(shards int) bool {
	l := &v.losses
	return l.unconfirmed && l.shards != 0 && shards > l.shards
}

// confirm takes the managers' map as the one that the store had at the shard's last loss.
// Any shard that this one learns of only now has yet to be told.
func (b *Batch) confirm(m *kv.Map) {
	if b.losses.unconfirmed && m != nil && !b.settings.shards.Newer(m.Epoch) {
		b.losses.untold = b.losses.untold || b.MayHaveMissed(len(m.Shards))
		b.losses.unconfirmed, b.losses.shards = false, len(m.Shards)
		b.saveLosses()
	}
}

// serves reports whether clients may use a slot here. A shard that has gone back in time may own slots
// again that it had granted, and their new shard would ignore whatever was written to them here.
// So it serves none that were due to leave by the time of its loss. They wait until they have moved.
// Only the managers are sure to know which those are, so it serves none at all until it has their map.
func (v *View) serves(slot int) bool {
	l := &v.losses
	return v.settings.owns(slot) && !l.unconfirmed && (l.shards == 0 || kv.OwnerAmong(l.shards, slot) == v.settings.index)
}

// LossTold records that all of so many shards have heard of a loss, unless the store is known to have had more.
func (b *Batch) LossTold(loss kv.Loss, shards int) {
	if last, untold := b.UntoldLoss(); untold && last == loss && shards >= b.losses.shards {
		b.losses.untold = false
		if b.losses.unconfirmed {
			b.losses.shards = max(b.losses.shards, shards)
		}
		b.saveLosses()
	}
}
