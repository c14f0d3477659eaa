//go:build race

package sim

import (
	"runtime"

	"github.com/placewell/placewell/internal/base/clock"
)

// In Go 1.26 the timers of a synctest bubble share one context of the race detector,
// which crashes if two threads use it at once. A run is also over ten times slower,
// so by the real clock the servers would think that they had been paused.
func init() {
	runtime.GOMAXPROCS(1)
	clock.FollowPackageTime()
	*seeds, *schedules = 1, 100
}
