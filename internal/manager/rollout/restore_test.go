package rollout

import (
	"testing"
	"time"
)

func TestARestoreDeploysABreakingChangeAgain(t *testing.T) {
	f := newFixture(t)
	f.submit(Request{Build: Build{Tables: table(1)}})
	f.settle()
	oneWay := table(2)
	oneWay[0].Writable = 1
	f.submit(Request{Build: Build{Tables: oneWay}, AllowBreaking: true})
	backup := f.state.start(f.state.Active(), time.Time{}).cut(2, "", time.Time{})
	restored := backup.Restore(2, time.Time{})
	if _, err := restored.Check(restored.Active().Request); err != nil {
		t.Error(err)
	}
}
