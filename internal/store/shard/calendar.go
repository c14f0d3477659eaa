package shard

import (
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// The calendar gains at most 1 part in calendarGain on the time that is seen to pass.
	calendarGain = 100
	// believedAfter is how long the wall clock must stay ahead before the calendar jumps to it.
	believedAfter = 7 * 24 * time.Hour
)

// A calendar is the shard's own idea of the date, by which records expire. It counts time as it passes and
// follows the wall clock only slowly, so a clock that is set forward deletes nothing early. It never goes
// back, so a clock that is set back does not make new records look old.
type calendar struct {
	// date is since 1970. It is 0 until the shard has a record.
	date time.Duration
	// behind is how long the wall clock has been ahead, and lead the least by which it has been. Only that much is believed.
	behind, lead time.Duration
	// recent is the same, but starts again whenever the lead grows, as after each outage, and whenever records arrive.
	recent lag
}

// A lag is a time for which the wall clock has been ahead of the calendar by at least so much.
type lag struct{ behind, lead time.Duration }

// lagFormat is the first in which a calendar keeps its recent lag.
const lagFormat = 6

// SetWallClock gives the batch the time of day, or 0 if that is not known.
func (b *Batch) SetWallClock(wall kv.Instant) {
	b.After(wall)
	if b.head.format < generationFormat {
		return
	}
	b.wall = time.Duration(wall) * time.Microsecond
	c := &b.head.calendar
	if c.date == 0 {
		return
	}
	c.date += b.elapsed
	if wall != 0 {
		before := *c
		if c.follow(b.wall, b.elapsed); b.head.format >= lagFormat {
			c.recent = before.recent.after(b.elapsed, c.date-before.date, max(b.wall-c.date, 0))
		}
	}
}

func (c *calendar) follow(wall, elapsed time.Duration) {
	lead, gain := max(wall-c.date, 0), elapsed/calendarGain
	if c.behind > 0 {
		lead = min(lead, c.lead)
	}
	if lead > gain && c.behind < believedAfter {
		*c = calendar{date: c.date + gain, behind: c.behind + elapsed, lead: lead - gain}
	} else {
		*c = calendar{date: c.date + lead}
	}
}

// after returns l as it is once some time has passed, the calendar has gained some, and the wall clock has a lead.
func (l lag) after(elapsed, gained, lead time.Duration) lag {
	if lead == 0 || l.lead <= gained || lead > l.lead+time.Second {
		return lag{0, lead}
	}
	return lag{l.behind + elapsed, min(l.lead-gained, lead)}
}

// dateFor returns the date by which records that are kept for so long expire. A lead that has lasted as long can do
// them no harm, even if it is false. A record has either been here for longer than the lead, or was dated by a wall clock
// that had it. And the date with that lead has since risen by no more than the time that has passed.
func (c *calendar) dateFor(keepFor time.Duration) time.Duration {
	if c.recent.behind < keepFor {
		return c.date
	}
	return c.date + c.recent.lead
}

// admitForeignDates must be called for records that another shard has dated, since its wall clock may have had no lead.
func (c *calendar) admitForeignDates() { c.recent = lag{} }

// today returns the date for a record that is written now, or 0 if the time is not known. A chore dates such a record later.
func (b *Batch) today() uint64 {
	if b.wall == 0 {
		return 0
	}
	if b.head.calendar.date == 0 {
		b.head.calendar.date = b.wall
	}
	return uint64((max(b.wall, b.head.calendar.date) + time.Second - 1) / time.Second)
}

// needsExpiry reports whether a record is due, or has no date yet. One that is locked waits for the next pass.
func (v *View) needsExpiry(s stored, chore *kv.Chore) bool {
	now := min(v.head.calendar.dateFor(chore.KeepFor), time.Duration(chore.Now)*time.Microsecond)
	due := s.date == 0 || time.Duration(s.date)*time.Second <= now-chore.KeepFor
	return due && s.revision != 0 && s.intent == nil && !s.expires()
}
