//go:build race

package sim

import (
	"runtime"

	"github.com/placewell/placewell/internal/base/clock"
)

// Under the race detector the bubbles have one thread, so this has their tests run one at a time. A run is also
// over ten times slower, so by the real clock the servers would think that they had been paused.
func init() {
	runtime.GOMAXPROCS(1)
	clock.FollowPackageTime()
	*seeds, *schedules = 1, 100
}
