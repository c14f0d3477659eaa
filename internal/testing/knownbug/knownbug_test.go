package knownbug

import (
	"errors"
	"testing"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestOnlyABugThatDoesNotShowFailsTheTest(t *testing.T) {
	for _, wrong := range []error{errors.New("a wrong answer"), nil} {
		r := &recorder{TB: t}
		if Expect(r, "example", wrong); r.failed != (wrong == nil) {
			t.Errorf("given %v, failed is %v", wrong, r.failed)
		}
	}
}
