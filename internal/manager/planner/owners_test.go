package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/planner/simulate"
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

func TestSlowMachinesAreNotTakenForUnevenKeys(t *testing.T) {
	t.Parallel()
	owners := func(slowness float64) (count int) {
		c := measuredCosts(simulate.New(larkspur(t), 600, 1))
		c.Rate, c.Slowness = c.Rate/10, slowness
		c.Planner.ScaleEffort(0.3)
		for _, shape := range serve(t, c, 2*time.Minute).Planner.Summary().Shapes {
			if slices.Contains(shape.Modules, "inventory") {
				count += shape.Processes
			}
		}
		return count
	}
	if even, uneven := owners(0), owners(0.6); uneven > even*5/4 {
		t.Errorf("inventory has %d owners, and %d if all machines are alike", uneven, even)
	}
}
