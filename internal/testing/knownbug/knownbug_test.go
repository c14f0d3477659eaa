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

func TestOnlyASteadyBugThatDoesNotShowFailsTheTest(t *testing.T) {
	shown := errors.New("a wrong answer")
	for name, c := range map[string]struct {
		mark  func(testing.TB, string, error)
		wrong error
		fails bool
	}{
		"shown":          {Expect, shown, false},
		"fixed":          {Expect, nil, true},
		"race shown":     {ExpectRace, shown, false},
		"race not shown": {ExpectRace, nil, false},
	} {
		r := &recorder{TB: t}
		if c.mark(r, "example", c.wrong); r.failed != c.fails {
			t.Errorf("%s: failed is %v", name, r.failed)
		}
	}
}
