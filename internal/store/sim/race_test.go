//go:build race

package sim

import "runtime"

// In Go 1.26 the timers of a synctest bubble share one context of the race detector,
// which crashes if two threads use it at once. A run is also over ten times slower.
func init() {
	runtime.GOMAXPROCS(1)
	*seeds, *schedules = 1, 100
}
