package task

import (
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// serveUnchecked runs a version for a while, and returns the attempts and the reports of skipped times so far.
func (f *fleet) serveUnchecked(version uint64, length time.Duration) (starts, skips []string) {
	stop := f.start(2, version, 0)
	time.Sleep(length)
	stop()
	return f.starts, f.skips
}

// TestAPeriodLastsWhileEveryVersionHasItsSchedule shows that the managers give such a period after a build of v0.9.0.
func TestAScheduleThatAnEarlierReleasesBuildLackedSendsNoTimeFromItsAbsence(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.kind.Schedule = must.Have(ParseSchedule("*/10 * * * *", "UTC"))(f)
		time.Sleep(9 * time.Minute)
		f.serve(1, 2*time.Minute, "chime-20000101T0010Z on v1")
		f.kind.Schedule = nil
		f.serve(2, 10*time.Minute, "")
		f.cutNow(3, "*/10 * * * *", schema.Period{MayBeOlder: true})
		var wrong error
		if starts, _ := f.serveUnchecked(3, time.Minute); len(starts) > 0 {
			wrong = fmt.Errorf("the attempts were %q", starts)
		}
		knownbug.Expect(f, "schedule-returns-after-undescribed-build", wrong)
	})
}

// A build of v0.9.0 has no period, so the next one has none to follow.
func TestAnEarlierReleasesScheduleSendsOrReportsTheTimeThatItHadMissed(t *testing.T) {
	for _, changed := range []bool{false, true} {
		withFleet(t, func(f *fleet) {
			f.kind.Schedule = must.Have(ParseSchedule("*/10 * * * *", "UTC"))(f)
			f.serve(1, time.Minute, "")
			time.Sleep(10 * time.Minute)
			f.kind.Schedule, f.kind.Argument = nil, reflect.TypeFor[time.Time]()
			if changed {
				f.cutNow(2, "30 * * * *", schema.Period{MayBeOlder: true})
			}
			var wrong error
			if starts, skips := f.serveUnchecked(2, time.Minute); len(starts)+len(skips) == 0 {
				wrong = errors.New("00:10 was neither sent nor reported")
			}
			knownbug.Expect(f, "last-releases-schedule-loses-missed-time", wrong)
		})
	}
}
