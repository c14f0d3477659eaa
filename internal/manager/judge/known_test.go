package judge_test

import (
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/manager/judge"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestAGoodBuildStandsIfADependencyFailsJustAfterItsCut(t *testing.T) {
	w := newWorld(1, 3, 200)
	w.failing(0.3, never, 1, busy, other)
	var wrong error
	if v, _ := w.run(); v.Result == judge.Bad {
		wrong = errors.New(v.Text)
	}
	knownbug.Expect(t, "dependency-fails-just-after-cut", wrong)
}
