package task

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/gdgvda/cron"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// scheduleSpace has a record for each schedule, with its text and the time up to which its tasks have been sent.
// One transaction sends a task and raises that time, so every runner may try, and only one sends it.
const scheduleSpace = "/schedules"

// longestSkip is the most by which any zone sets its clocks forward for the summer.
const longestSkip = 2 * time.Hour

// A Schedule is a cron expression in a time zone.
type Schedule struct {
	text string
	// times is given dates in the zone in which it is to read them.
	times cron.Schedule
	zone  *time.Location
	// everyHour is set if the field of hours is a star.
	everyHour bool
}

// ParseSchedule reads the five fields of a cron expression, and the IANA name of a time zone.
func ParseSchedule(expression, zone string) (*Schedule, error) {
	fields := strings.Fields(expression)
	if len(fields) != 5 {
		return nil, fmt.Errorf("the schedule %q must have five fields: minute, hour, day of the month, month and day of the week", expression)
	}
	if zone == "" || zone == "Local" {
		return nil, errors.New(`a schedule needs the name of its time zone, such as "UTC" or "Europe/Lisbon"`)
	}
	location, err := time.LoadLocation(zone)
	if err != nil {
		return nil, fmt.Errorf(`%w; if this machine has no database of zones, import _ "time/tzdata"`, err)
	}
	parser, err := cron.NewDefaultParser(cron.Minute | cron.Hour | cron.Dom | cron.Month | cron.Dow)
	if err != nil {
		return nil, err
	}
	times, err := parser.Parse(expression)
	if err != nil {
		return nil, fmt.Errorf("the schedule %q: %w", expression, err)
	}
	s := &Schedule{strings.Join(fields, " ") + " " + zone, times, location, fields[1] == "*"}
	if s.Next(time.Now()).IsZero() {
		return nil, fmt.Errorf("the schedule %q names no time in the next five years", expression)
	}
	return s, nil
}

// Next returns the first of the schedule's times after t, or zero. When clocks change, a schedule that
// names its hours keeps each of its times once, and one for every hour goes on at its usual pace.
func (s *Schedule) Next(t time.Time) time.Time {
	if s.everyHour {
		return s.nextShown(t)
	}
	// Just after the clocks have gone forward, the times that they skipped are still to come.
	from := slices.MinFunc([]time.Time{s.shown(t), s.shown(t.Add(-longestSkip)).Add(longestSkip)}, time.Time.Compare)
	var first time.Time
	for shown := s.times.Next(from); !shown.IsZero(); shown = s.times.Next(shown) {
		next := time.Date(shown.Year(), shown.Month(), shown.Day(), shown.Hour(), shown.Minute(), 0, 0, s.zone)
		next = next.Add(max(shown.Sub(s.shown(next)), 0)) // A time that the clocks skip comes after the change.
		if next.After(t) && (first.IsZero() || next.Before(first)) {
			first = next
		}
		if !first.IsZero() && !s.shown(first).After(shown) { // A skipped time may have been put behind a later one.
			break
		}
	}
	return first
}

// nextShown returns the first moment after t at which the clocks show one of the schedule's times.
// The library passes over a day that has no midnight, so it is asked about one offset at a time.
func (s *Schedule) nextShown(t time.Time) time.Time {
	for within := t.In(s.zone); ; t = within.Add(-time.Second) {
		_, offset := within.Zone()
		_, end := within.ZoneBounds()
		if !end.IsZero() && !end.After(within) { // Package time ends a leap year's last period a day early.
			end = end.Add(24 * time.Hour)
		}
		next := s.times.Next(t.In(time.FixedZone("", offset)))
		if next.IsZero() || end.IsZero() || next.Before(end) {
			return next.In(s.zone)
		}
		within = end
	}
}

// shown returns what the zone's clocks show at t, as a date in UTC.
func (s *Schedule) shown(t time.Time) time.Time {
	_, offset := t.In(s.zone).Zone()
	return t.UTC().Add(time.Duration(offset) * time.Second)
}

// A progress is a schedule's record.
type progress struct {
	revision uint64
	// sentUntil is the time up to which its tasks have been sent.
	sentUntil kv.Instant
	// generation is the queue.Page.Began under which it was written.
	generation kv.Instant
	// doubtUntil is when a runner first saw that generation. The tasks up to then may have been sent before the store went back.
	// The generation's own date will not do, since it is by a manager's clock, which has no say in when a task is sent.
	doubtUntil kv.Instant
}

func scheduleKey(kind string) kv.Key { return kv.Key{Space: scheduleSpace, Name: kind} }

func scheduledID(kind string, due time.Time) string {
	return kind + due.UTC().Format("-20060102T1504Z")
}

// readProgress also returns the text of the schedule, which is empty if the kind has never had one.
func readProgress(ctx context.Context, store kv.Store, kind string) (progress, string, error) {
	record, err := store.Get(ctx, scheduleKey(kind))
	in := field.Read(record.Value)
	text := string(in.Bytes())
	// A record of v0.7.0 lacks the last two numbers, which then read as 0.
	return progress{record.Revision, kv.Instant(in.Uint()), kv.Instant(in.Uint()), kv.Instant(in.Uint())}, text, err
}

func (p progress) value(text string) []byte {
	return field.AppendUints(field.AppendBytes(nil, text), uint64(p.sentUntil), uint64(p.generation), uint64(p.doubtUntil))
}

// lastUntil returns the last of the times from due on that is not after end.
func (s *Schedule) lastUntil(due, end time.Time) time.Time {
	for next := due; !next.IsZero() && !next.After(end); next = s.Next(next) {
		due = next
	}
	return due
}

// upcoming returns the schedule's record, and the first time that it has not sent. That is zero if the schedule is new or has changed.
func (k *Kind) upcoming(ctx context.Context, store kv.Store) (progress, time.Time, error) {
	p, text, err := readProgress(ctx, store, k.Name)
	if text != k.Schedule.text {
		return p, time.Time{}, err
	}
	return p, k.Schedule.Next(p.sentUntil.Time()), err
}

func (r *Runner) keepSchedule(ctx context.Context) {
	var knowsGeneration bool // No version outlasts one.
	for ctx.Err() == nil {
		woken := r.Driver.wakes()
		p, due, err := r.upcoming(ctx, r.Store)
		wait := due.Sub(r.Driver.Clock().Now())
		if err == nil && (wait <= 0 || !knowsGeneration) {
			knowsGeneration, wait = r.advanceSchedule(ctx, p, due), 0
		}
		pause := r.pause(1) // Each runner's varies, so that the first sends the task and the others find it sent.
		sleep.AtMost(ctx, min(max(wait, 0), time.Minute)+pause/2+rand.N(pause), woken)
	}
}

// advanceSchedule brings the record up to date, and reports whether it was of the store's generation already.
// It ignores errors, since the next round shows whether this runner or another has done the work.
func (r *Runner) advanceSchedule(ctx context.Context, p progress, due time.Time) (knewGeneration bool) {
	w := kv.Write{Key: scheduleKey(r.Name), If: p.revision, Version: r.Version}
	page, err := queue.LookNow(ctx, r.Store, w.Key.Slot())
	if err != nil {
		return false
	}
	now, latest := r.Driver.Clock().Bounds(page.Instant)
	knewGeneration, hasCome := p.generation == page.Began, !due.After(now.Time())
	if knewGeneration && !hasCome || !r.admitted(ctx) {
		return knewGeneration
	}
	if !knewGeneration {
		p.generation, p.doubtUntil = page.Began, latest
	}
	if hasCome {
		p.sentUntil = now
	}
	w.Value = p.value(r.Schedule.text)
	if hasCome && !due.IsZero() {
		_ = r.sendScheduled(ctx, w, p, due)
	} else {
		_, _, _ = r.Store.Swap(ctx, w)
	}
	return knewGeneration
}

// sendScheduled writes the record p by w, and with it sends one task, for the last of the times from first on that has come.
func (r *Runner) sendScheduled(ctx context.Context, w kv.Write, p progress, first time.Time) error {
	due := r.Schedule.lastUntil(first, p.sentUntil.Time())
	sent := kv.InstantOf(due)
	if sent <= p.doubtUntil && p.generation != 0 {
		sent = min(sent, p.generation-1)
	}
	return table.Transact(ctx, func(ctx context.Context) error {
		var won bool
		err := txn.Of(ctx).Do(ctx, kv.Writer{Version: r.Version}, w.Key, func(op *txn.Op) (err error) {
			_, won, err = op.Swap(w)
			return err
		})
		if !won {
			return err
		}
		if !due.Equal(first) { // This comes before the commit, whose result may never be known.
			text := fmt.Sprintf("the schedule skips its times from %s until before %s, since no replica could send them",
				first.Format(time.RFC3339), due.Format(time.RFC3339))
			r.Log.Warn(text, "task", r.Name)
			r.Skipped(text)
		}
		// After a restore, the task may be sent again. It then has its old ID, and counts as restored.
		return table.Send(ctx, r.Table, due, table.Sending{ID: scheduledID(r.Name, due), Sent: sent})
	})
}
