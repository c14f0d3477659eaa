package supervisor

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/cores"
)

func TestCoresCountWholeOnlyIfTheNodeWasGivenThem(t *testing.T) {
	const own = time.Second
	for name, c := range map[string]struct {
		ticks cores.Ticks
		want  time.Duration
	}{
		"its own two": {cores.Ticks{Cores: 2, All: 1000, Idle: 700}, 3 * time.Second},
		"shared":      {cores.Ticks{Cores: 3, All: 1000, Idle: 700}, own},
		"unknown":     {cores.Ticks{}, own},
	} {
		if got := meterOf(2, func() cores.Ticks { return c.ticks }, func() time.Duration { return own })(); got != c.want {
			t.Errorf("%s: %v, not %v", name, got, c.want)
		}
	}
}
