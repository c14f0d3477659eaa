//go:build race

package sim

import "runtime"

// Under the race detector the bubbles have one thread, so this has their tests run one at a time.
func init() {
	runtime.GOMAXPROCS(1)
	*seeds, *schedules = 1, 100
}
