package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/agent/task"
)

func TestAStopWaitsForAnAttemptOnlyUntilItCountsAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, began := new(Agent), time.Now()
		a.runners.placesOf(&task.Kind{Timeout: time.Second})
		a.runners.placesOf(&task.Kind{Timeout: time.Hour})
		a.runners.add(1)
		defer time.AfterFunc(2*time.Hour, func() { a.runners.remove(1) }).Stop()
		a.AwaitAttempts()
		if waited := time.Since(began); waited != time.Hour+15*time.Second {
			t.Errorf("it waited for %v of simulated time", waited)
		}
	})
}
