package planner_test

import (
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/planner"
)

// The commands await and restartable wait for as long as something is pending.
func TestALayoutThatIsOnlyKnownIsNotAPendingMove(t *testing.T) {
	t.Parallel()
	c := settled(t, 20)
	explained := func() (text string) {
		for _, module := range c.Release.Program.Modules {
			text += must.Get(c.Planner.Explain(module.Name)).Pending
		}
		return text
	}
	c.Planner.ScaleEffort(quick)
	c.Rate /= 4
	c.SetPhase(burstMix)
	for second := 0; second < 120 && explained() == ""; second++ {
		c.Run(time.Second)
	}

	for want, controls := range map[string]planner.Controls{"placement is frozen": {Frozen: true}, "waits for the rollout": {Rollout: true}} {
		c.Controls = controls
		c.Run(5 * time.Second)
		if got := explained(); !strings.Contains(got, "a layout is known") || !strings.Contains(got, want) {
			t.Errorf("the explanations lack %q: %.200s", want, got)
		}
		if pending := c.Planner.Summary().Pending; pending != "" {
			t.Errorf("nothing moves, but this is pending: %s", pending)
		}
	}
}
