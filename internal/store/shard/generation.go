package shard

import (
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

// generation is the row that says which generation of the store the shard is in; see kv.Generation.
// Reads apply it to the records, so a new generation rewrites none.
type generation struct {
	number uint64
	began  kv.Instant
	// lineage is the engine's, as the shard last accepted it, or 0. In any other the shard is stopped.
	lineage uint64
	// stopped is set if the rows were found to have gone back within their lineage.
	stopped bool
	// reminded is set once the managers have promised to send a kv.Reminder to each server. It outlasts the generation.
	reminded bool
	// standbys is an encoded standbyRecord, or nil. It too outlasts the generation.
	standbys []byte
	// revision replaces that of each record which an earlier generation wrote with a TrimAfter.
	revision uint64
	// shards is how many the store had at the last loss that v0.6.0 recorded, or 0.
	shards int
	losses recordedLosses
}

// recordedLosses says which records had been overtaken by the losses that v0.6.0 recorded. It marked
// them by the time at which they were written. The first generation takes its place.
type recordedLosses struct {
	renumberedTo, trimmedTo millis
	gaps                    []gap
}

// A gap is the times after from, up to and including to.
type gap struct{ from, to millis }

func (g *generation) renumbers(s stored) bool {
	return s.expiry.TrimAfter > 0 && (s.generation < g.number || s.written < g.losses.renumberedTo)
}

func (g *generation) trims(s stored) bool {
	within := func(g gap) bool { return g.from < s.written && s.written <= g.to }
	return s.expiry.TrimAfter > 0 &&
		(s.generation < g.number || s.written < g.losses.trimmedTo || slices.ContainsFunc(g.losses.gaps, within))
}

// apply returns what the generation shows of r, which is what expiry has left of s.
func (g *generation) apply(s stored, r kv.Record) kv.Record {
	if r.Revision != 0 && g.renumbers(s) {
		r.Revision = g.revision
	}
	if g.trims(s) {
		r.Value = r.Value[:min(s.expiry.TrimTo, len(r.Value))]
	}
	return r
}

// parse takes a shard that v0.6.0 left in the middle of reporting a loss for a stopped one.
func (g *generation) parse(b []byte) error {
	if b == nil {
		return nil
	}
	in := field.Read(b)
	g.lineage, g.revision = in.Uint(), in.Uint()
	g.losses.renumberedTo, g.losses.trimmedTo = in.Uint(), in.Uint()
	stopped := in.Uint() != 0
	var untold, unconfirmed, hasShards, hasGaps, hasNumber, hasBegan, hasStandbys bool
	in.Flags(&untold, &unconfirmed, &hasShards, &hasGaps, &hasNumber, &hasBegan, &g.reminded, &hasStandbys)
	g.stopped = stopped || untold || unconfirmed
	if hasShards {
		g.shards = in.Int(kv.MaxShards)
	}
	if hasGaps {
		for range in.Int(len(b)) {
			g.losses.gaps = append(g.losses.gaps, gap{in.Uint(), in.Uint()})
		}
	}
	if hasNumber {
		g.number = in.Uint()
	}
	if hasBegan {
		g.began = kv.Instant(in.Uint())
	}
	if hasStandbys {
		g.standbys = in.Bytes()
	}
	for in.More() {
		in.Uint() // v0.6.0 listed the losses that the shard had heard of.
	}
	return in.End()
}

func (b *Batch) saveGeneration() {
	g := &b.generation
	row := field.AppendUints(nil, g.lineage, g.revision, g.losses.renumberedTo, g.losses.trimmedTo, field.Flags(g.stopped))
	row = field.AppendUints(row, field.Flags(false, false, g.shards != 0, len(g.losses.gaps) > 0, g.number != 0, g.began != 0, g.reminded, g.standbys != nil))
	if g.shards != 0 {
		row = field.AppendUints(row, uint64(g.shards))
	}
	if len(g.losses.gaps) > 0 {
		row = field.AppendUints(row, uint64(len(g.losses.gaps)))
		for _, gap := range g.losses.gaps {
			row = field.AppendUints(row, gap.from, gap.to)
		}
	}
	if g.number != 0 {
		row = field.AppendUints(row, g.number)
	}
	if g.began != 0 {
		row = field.AppendUints(row, uint64(g.began))
	}
	if g.standbys != nil {
		row = field.AppendBytes(row, g.standbys)
	}
	b.set(generationKey, row)
}

// Stopped reports whether the rows have gone back, and no generation has begun since. A stopped
// shard must show no record and take no change, until Begin resumes it.
func (v *View) Stopped() bool {
	return v.settings.shards != nil && (v.generation.stopped || v.inNewLineage())
}

func (v *View) inNewLineage() bool {
	g := &v.generation
	return g.lineage != 0 && g.lineage != v.reading.Lineage
}

func (b *Batch) stop() {
	b.generation.stopped = true
	b.saveGeneration()
}

// Begin puts the shard in a generation, and reports whether it now serves in that one or a later one.
// A shard that is stopped changes only if it is to resume, in a generation that its rows have never been in.
func (b *Batch) Begin(next kv.Generation) (serves bool, _ error) {
	if err := next.Map.Validate(); err != nil {
		return false, err
	}
	switch {
	case b.settings.shards == nil:
		return false, errors.New("the shard is empty")
	case next.Number <= b.generation.number:
		return !b.Stopped(), nil
	case b.Stopped() && !next.Resume, b.Settings().Predates(next.Map):
		return false, nil
	}
	b.enter(next)
	return true, nil
}

func (b *Batch) enter(next kv.Generation) {
	b.counted = uncounted // The clock that paces the revisions may have gone back with the rows.
	b.generation = generation{
		number: next.Number, began: next.Began, lineage: b.reading.Lineage, revision: b.nextID(),
		reminded: b.generation.reminded, standbys: b.generation.standbys,
	}
	// The generation voids a move's copy, so slots that were released may have long to wait for their grant.
	b.settings.owned, b.settings.leaving = b.settings.owned.with(b.settings.leaving), kv.Span{}
	b.settings.barred = b.settings.owned.without(next.Map.Spans(b.settings.index)...)
	b.settings.out = outgoing{granted: b.settings.out.granted}
	b.head.format = kv.RowFormat
	b.settings.floor = max(b.settings.floor, next.Number)
	b.saveGeneration()
	b.saveSettings()
	b.keepOrigin()
}

// keepOrigin writes the origin if the engine needs one. The next batch then accepts the lineage that it gives.
func (b *Batch) keepOrigin() {
	if b.reading.MayRewind && b.reading.Lineage == 0 {
		b.set(engine.OriginKey, []byte{1})
	}
}

// serves reports whether clients may use a slot here. A shard that went back in the middle of a move may own
// slots again that it had granted, and their new shard would ignore whatever was written to them here.
// So no shard serves slots that were due to leave when the generation began, until Unbar has proof that they have not left.
func (v *View) serves(slot int) bool {
	return v.settings.owns(slot) && v.settings.barred.find(slot) < 0
}

// BarredFor lists the shards to which the barred slots are due.
func (v *View) BarredFor() (takers []int) {
	s := &v.settings
	if len(s.barred) == 0 {
		return nil
	}
	return slices.DeleteFunc(s.shards.Present(), func(i int) bool { return slices.Equal(s.barred.without(s.shards.Spans(i)...), s.barred) })
}

// Unbar serves the slots again that are due to a taker which does not have them. A taker that is in
// this generation refuses every earlier grant, so it can get them only after this shard has released them anew.
func (b *Batch) Unbar(taker kv.Inspection) {
	s, theirs := &b.settings, taker.Settings
	if !taker.Answered() || taker.Stopped || taker.Held || theirs.Generation != b.generation.number {
		return
	}
	if theirs.Map.Store() == s.shards.Store() && theirs.Map.Layout() == s.shards.Layout() {
		s.barred = s.barred.without(spans(s.shards.Spans(theirs.Index)).without(taker.Keeps...)...)
		b.saveSettings()
	}
}

// barAfterRecordedLoss bars the slots that were due to leave when v0.6.0 recorded a loss.
func (v *View) barAfterRecordedLoss() {
	s, shards := &v.settings, v.generation.shards
	if shards > s.shards.Layout() || shards == s.shards.Layout() && s.giving {
		s.barred = s.owned.without(kv.Unlisted(shards).Spans(s.index)...)
	}
}

// generationSpread is odd and has no pattern, so multiples of it lie far apart.
const generationSpread = 0x9e3779b97f4a7c15

// Date returns the shard's time for kv.Ticket.Issued. Each generation counts from another
// offset, so in any other the date is ages away, and a write in doubt is Outdated.
func (v *View) Date() uint64 { return v.now() + v.generation.number*generationSpread }
