package task

import (
	"reflect"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// cutNow gives the runners that start next a schedule, whose period begins now.
func (f *fleet) cutNow(version uint64, expression string, period schema.Period) schema.Period {
	period.Version, period.Since = version, uint64(kv.InstantOf(time.Now()))
	f.kind.Schedule = must.Have(ParseSchedule(expression, "UTC"))(f)
	f.tell(version, period)
	return period
}

func (f *fleet) tell(version uint64, period schema.Period) {
	f.policy = &schema.Policy{Uses: map[string]schema.Use{}, Serving: version, Periods: map[string]schema.Period{f.kind.Name: period}}
}

// serve runs a version for a while, and checks its attempts.
func (f *fleet) serve(version uint64, length time.Duration, want string) {
	f.Helper()
	stop := f.start(2, version, 0)
	f.expect(length, want)
	stop()
}

func TestAScheduleThatReturnsSendsNoTimeFromItsAbsence(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.cutNow(1, "*/10 * * * *", schema.Period{})
		f.serve(1, 15*time.Minute, "chime-20000101T0010Z on v1")
		time.Sleep(time.Hour)
		f.cutNow(3, "*/10 * * * *", schema.Period{})
		f.serve(3, 6*time.Minute, "chime-20000101T0120Z on v3")
	})
}

func TestAScheduleBeginsAtItsCutThoughNoRunnerCanWriteThen(t *testing.T) {
	for _, restored := range []bool{false, true} {
		withFleet(t, func(f *fleet) {
			if store := f.addFaults(); restored {
				store.restore(0)
			}
			f.cutNow(3, "*/10 * * * *", schema.Period{})
			time.Sleep(11 * time.Minute)
			f.serve(3, time.Minute, "chime-20000101T0010Z on v3")
		})
	}
}

func TestAScheduleWhoseRecordARestoreHasLostIsHeld(t *testing.T) {
	withFleet(t, func(f *fleet) {
		store, period := f.addFaults(), f.cutNow(1, "*/10 * * * *", schema.Period{})
		time.Sleep(11 * time.Minute)
		store.restore(0)
		f.tell(3, period)
		f.serve(3, time.Minute, "")
		f.expectBacklog(queue.Backlog{Held: 1})
	})
}

func TestAChangedScheduleSendsWhatTheOldOneHadMissed(t *testing.T) {
	withFleet(t, func(f *fleet) {
		old := f.cutNow(1, "*/10 * * * *", schema.Period{})
		f.serve(1, time.Minute, "")
		time.Sleep(10 * time.Minute)
		f.cutNow(2, "25 * * * *", schema.Period{After: old.Since})
		time.Sleep(10 * time.Minute)
		f.serve(2, 10*time.Minute, "chime-20000101T0010Z on v2, chime-20000101T0025Z on v2")
	})
}

func TestAScheduleGoesOnFromABuildThatDidNotDescribeIt(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.kind.Schedule = must.Have(ParseSchedule("*/10 * * * *", "UTC"))(f)
		f.serve(1, time.Minute, "")
		time.Sleep(10 * time.Minute)
		f.cutNow(2, "*/10 * * * *", schema.Period{MayBeOlder: true})
		f.serve(2, time.Minute, "chime-20000101T0010Z on v2")
	})
}

func TestAManagerWhoseClockIsAheadDoesNotPutAScheduleOff(t *testing.T) {
	withFleet(t, func(f *fleet) {
		period := f.cutNow(1, "*/10 * * * *", schema.Period{})
		period.Since += uint64(time.Hour.Microseconds())
		f.tell(1, period)
		f.serve(1, time.Minute, "")
		time.Sleep(10 * time.Minute)
		f.serve(1, time.Minute, "chime-20000101T0010Z on v1")
	})
}

func TestAnAdoptedProcessWaitsForItsNewPeriods(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.cutNow(1, "*/10 * * * *", schema.Period{})
		f.serve(3, 11*time.Minute, "")
	})
}

// removeAfterAnOutage lets 00:10 pass while the module is down, and cuts to a version that lacks the schedule at 00:11.
func (f *fleet) removeAfterAnOutage() schema.Period {
	first := f.cutNow(1, "*/10 * * * *", schema.Period{})
	f.serve(1, time.Minute, "")
	time.Sleep(10 * time.Minute)
	none := schema.Period{Version: 2, Since: uint64(kv.InstantOf(time.Now())), After: first.Since}
	f.kind.Schedule, f.kind.Argument = nil, reflect.TypeFor[time.Time]()
	f.tell(2, none)
	return none
}

func TestARemovedScheduleSendsOrReportsTheTimeThatItHadMissed(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.removeAfterAnOutage()
		time.Sleep(10 * time.Minute) // The new version is down at 00:20 too.
		f.serve(2, 15*time.Minute, "chime-20000101T0010Z on v2")
		f.serve(2, time.Minute, "")
	})
	withFleet(t, func(f *fleet) {
		f.removeAfterAnOutage()
		f.kind.Argument = reflect.TypeFor[string]()
		if starts, skips := f.serveUnchecked(2, time.Minute); len(starts) > 0 || len(skips) == 0 {
			f.Errorf("a task that takes no time had the attempts %q, and the reports %q", starts, skips)
		}
	})
}

func TestAScheduleThatReturnsSendsTheTimeThatItHadMissedBeforeItsAbsence(t *testing.T) {
	withFleet(t, func(f *fleet) {
		none := f.removeAfterAnOutage()
		time.Sleep(10 * time.Minute)
		f.cutNow(3, "*/10 * * * *", schema.Period{After: none.After, Ended: none.Since})
		f.serve(3, 5*time.Minute, "chime-20000101T0010Z on v3")
		f.serve(3, 5*time.Minute, "chime-20000101T0030Z on v3")
	})
}
