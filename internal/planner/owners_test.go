package planner_test

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/planner/simulate"
)

func TestOwnersOfUnevenKeysGetRoom(t *testing.T) {
	t.Parallel()
	c := measuredCosts(simulate.New(larkspur(t), 600, 1))
	c.Rate, c.KeySkew = c.Rate/10, 0.5
	c.Planner.ScaleEffort(0.3)
	if serve(t, c, 2*time.Minute); c.Last.Busiest > 1.35 || c.Last.MeanRemote > 1.7 {
		t.Errorf("the busiest machine has %.2f times the mean, and a request makes %.2f remote calls", c.Last.Busiest, c.Last.MeanRemote)
	}
}
