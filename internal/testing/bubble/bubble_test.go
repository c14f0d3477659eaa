package bubble_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

// With synctest.Test, the race detector crashes in this.
func TestManyGoroutinesRunTimersThatAreDue(t *testing.T) {
	const goroutines, timers = 16, 5000
	bubble.Test(t, func(t *testing.T) {
		var all sync.WaitGroup
		var fired atomic.Int64
		for range goroutines {
			all.Go(func() {
				for range timers {
					<-time.After(0)
				}
				fired.Add(timers)
			})
		}
		if all.Wait(); fired.Load() != goroutines*timers {
			t.Errorf("%d timers fired", fired.Load())
		}
	})
}
