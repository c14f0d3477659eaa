package planner_test

import (
	"testing"
	"time"
)

func TestOnlyRoutineSearchesRest(t *testing.T) {
	t.Parallel()
	rests, c := 0, newCluster(larkspur(t), 12, 1)
	c.Controls.Rest = func() { rests++ }
	serve(t, c, 0)
	for i := 0; i < 60 && c.Planner.Summary().Starts.Move == 0; i++ {
		c.Run(time.Second)
	}
	if moved := c.Planner.Summary().Starts.Move; moved == 0 || rests > 0 {
		t.Errorf("the first traffic led to %d starts, and %d rests", moved, rests)
	}
	if c.Run(2 * time.Minute); rests == 0 {
		t.Error("no search of a settled layout rested")
	}
}
