package rollout

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
)

func (f *fixture) keepsTheOlderForm() bool {
	f.settle()
	f.now = f.now.Add(schema.RollbackWindow)
	f.settle()
	return slices.Contains(f.state.Data.Policy(f.state.Serving.Version).Keep["stock"], 1)
}

func TestOnlyARollbackKeepsWhatARevertWrote(t *testing.T) {
	for _, rollback := range []bool{true, false} {
		f := newFixture(t)
		for i, forms := range []int{1, 2, 1} {
			f.submit(Request{Build: Build{Binary: string(rune('a' + i)), Tables: table(forms)}})
			f.settle()
		}
		f.submit(Request{Build: Build{Tables: table(2)}, Rollback: rollback})
		if kept := f.keepsTheOlderForm(); kept != rollback || f.state.Serving.Version != 4 {
			t.Errorf("rollback %v: version %d serves, and keeps the revert's form: %v", rollback, f.state.Serving.Version, kept)
		}
	}
}

func TestRestoredManagersDropNoOlderForm(t *testing.T) {
	f := newFixture(t)
	f.submit(Request{Build: Build{Tables: table(2)}})
	f.settle()
	f.Committed(f.now, f.state.Restore(9, time.Time{}))
	if !f.keepsTheOlderForm() {
		t.Errorf("version %d would erase what an unknown later version wrote", f.state.Serving.Version)
	}
}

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
