package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestAFirstDeployWithoutSavedTrafficCarriesThePeak(t *testing.T) {
	t.Parallel()
	c := measuredCosts(newCluster(larkspur(t), 60, 1))
	c.Rate *= 0.9
	first := serve(t, c, time.Second).Last.Failed
	if c.Run(time.Minute); c.Last.Failed > 0 {
		t.Fatalf("the fleet cannot carry this load, and sheds %.2f of it after a minute", c.Last.Failed)
	}
	var wrong error
	if first > 0 {
		wrong = fmt.Errorf("the first layout sheds %.2f of a load that a later one carries", first)
	}
	knownbug.Expect(t, "first-deploy-refuses-under-load", wrong)
}
