package task

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/txn"
	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// scheduleSpace has a record for each schedule, with its text and the time up to which its tasks have been sent.
// One transaction sends a task and raises that time, so every runner may try, and only one sends it.
const scheduleSpace = "/schedules"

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
	// period is the schema.Period.Since for which it was written.
	period uint64
	text   string
}

func scheduleKey(kind string) kv.Key { return kv.Key{Space: scheduleSpace, Name: kind} }

func scheduledID(kind string, due time.Time) string {
	return kind + due.UTC().Format("-20060102T1504Z")
}

// readProgress returns the zero value if the kind has never had a schedule.
func readProgress(ctx context.Context, store kv.Store, kind string) (progress, error) {
	record, err := store.Get(ctx, scheduleKey(kind))
	in := field.Read(record.Value)
	text := string(in.Bytes())
	// A record of v0.7.0 lacks the last three numbers, and one of v0.9.0 the last. They then read as 0.
	return progress{record.Revision, kv.Instant(in.Uint()), kv.Instant(in.Uint()), kv.Instant(in.Uint()), in.Uint(), text}, err
}

func (p progress) value() []byte {
	return field.AppendUints(field.AppendBytes(nil, p.text), uint64(p.sentUntil), uint64(p.generation), uint64(p.doubtUntil), p.period)
}

// schedule reads the record's text.
func (p progress) schedule() (*Schedule, error) {
	beforeZone := strings.LastIndexByte(p.text, ' ')
	return ParseSchedule(p.text[:max(beforeZone, 0)], p.text[beforeZone+1:])
}

// leftOver returns the schedule that served until a period began, and the first of its times up to end that it has not sent, if there is one.
func (p progress) leftOver(period schema.Period, end kv.Instant) (_ *Schedule, first time.Time) {
	if period.After == 0 || p.period != period.After {
		return nil, first
	}
	former, err := p.schedule()
	if err != nil {
		return nil, first
	}
	if first = former.Next(p.sentUntil.Time()); first.IsZero() || first.After(end.Time()) {
		return nil, time.Time{}
	}
	return former, first
}

// upcoming returns the schedule's record, and the first time that it has not sent. That is zero if the record is not of this period.
func (k *Kind) upcoming(ctx context.Context, store kv.Store, period schema.Period) (progress, time.Time, error) {
	p, err := readProgress(ctx, store, k.Name)
	if p.text != k.Schedule.text || p.period != period.Since {
		return p, time.Time{}, err
	}
	return p, k.Schedule.Next(p.sentUntil.Time()), err
}

func (r *Runner) keepSchedule(ctx context.Context) {
	period, known := r.Session.Period(r.Name, r.Version)
	for !known && sleep.For(ctx, pollEvery) {
		period, known = r.Session.Period(r.Name, r.Version)
	}
	var knowsGeneration bool // No version outlasts one.
	for ctx.Err() == nil {
		woken := r.Driver.wakes()
		p, due, err := r.upcoming(ctx, r.Store, period)
		wait := due.Sub(r.Driver.Clock().Now())
		if err == nil && (wait <= 0 || !knowsGeneration) {
			knowsGeneration, wait = r.advanceSchedule(ctx, p, period, due), 0
		}
		pause := r.pause(1) // Each runner's varies, so that the first sends the task and the others find it sent.
		sleep.AtMost(ctx, min(max(wait, 0), time.Minute)+pause/2+rand.N(pause), woken)
	}
}

// finishSchedule sends what a schedule that the kind has lost had left to send.
func (r *Runner) finishSchedule(ctx context.Context, period schema.Period) {
	for ctx.Err() == nil {
		p, err := readProgress(ctx, r.Store, r.Name)
		former, first := p.leftOver(period, kv.Instant(period.Since))
		switch {
		case err != nil:
		case former == nil:
			return
		case r.Argument != reflect.TypeFor[time.Time]():
			r.skip(fmt.Sprintf("the former schedule skips its times from %s on, since the task no longer takes a time", first.Format(time.RFC3339)))
			p.sentUntil = kv.Instant(period.Since)
			// If this fails, a later runner reports them again.
			_, _, _ = r.Store.Swap(ctx, kv.Write{Key: scheduleKey(r.Name), If: p.revision, Version: r.Version, Value: p.value()})
			return
		default:
			r.advanceSchedule(ctx, p, period, time.Time{})
		}
		pause := r.pause(1)
		sleep.For(ctx, pause/2+rand.N(pause))
	}
}

func (r *Runner) skip(text string) {
	r.Log.Warn(text, "task", r.Name)
	r.Skipped(text)
}

// advanceSchedule brings the record up to date, and reports whether it was of the store's generation already.
// It ignores errors, since the next round shows whether this runner or another has done the work.
func (r *Runner) advanceSchedule(ctx context.Context, p progress, period schema.Period, due time.Time) (knewGeneration bool) {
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
	// A cut is dated by a manager's clock, which must not put the schedule off.
	since := min(cmp.Or(kv.Instant(period.Since), now), now)
	schedule, ended := r.Schedule, min(cmp.Or(kv.Instant(period.Ended), since), since)
	switch former, left := p.leftOver(period, ended); {
	case former != nil:
		schedule, due, p.sentUntil = former, left, ended
	case schedule == nil:
		return true
	case due.IsZero():
		p.begin(r.Schedule.text, period, since, now)
		if period.Since != 0 && !period.MayBeOlder && !page.Outlived(period.Version) {
			p.doubtUntil = 0 // It began in this generation, so no earlier one has sent any of its times.
		}
	case hasCome:
		p.sentUntil = now
	}
	w.Value = p.value()
	if hasCome && !due.IsZero() {
		_ = r.sendScheduled(ctx, w, p, schedule, due)
	} else {
		_, _, _ = r.Store.Swap(ctx, w)
	}
	return knewGeneration
}

// begin makes p the record of a period. It never goes back, whatever the date of the cut.
func (p *progress) begin(text string, period schema.Period, since, now kv.Instant) {
	switch {
	case p.text != text:
		p.sentUntil = max(since, min(p.sentUntil, now))
	case !period.MayBeOlder:
		p.sentUntil = max(since, p.sentUntil)
	}
	p.text, p.period = text, period.Since
}

// sendScheduled writes the record p by w, and with it sends one task, for the last of the times from first on that has come.
func (r *Runner) sendScheduled(ctx context.Context, w kv.Write, p progress, schedule *Schedule, first time.Time) error {
	due := schedule.lastUntil(first, p.sentUntil.Time())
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
			r.skip(fmt.Sprintf("the schedule skips its times from %s until before %s, since no replica could send them",
				first.Format(time.RFC3339), due.Format(time.RFC3339)))
		}
		// After a restore, the task may be sent again. It then has its old ID, and counts as restored.
		return table.Send(ctx, r.Table, due, table.Sending{ID: scheduledID(r.Name, due), Sent: sent})
	})
}
