package manager

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
)

// The rest after a pass over the fleet. Resting in proportion to the work bounds
// a job's share of a core however large the fleet is and however fast it changes.
const (
	leastRest   = 10 * time.Millisecond
	mostRest    = 500 * time.Millisecond
	restPerWork = 4
)

// repeat runs pass after each ring, and after the time that it returns, until ctx ends.
func repeat(ctx context.Context, bell *sleep.Bell, pass func() time.Duration) {
	for ctx.Err() == nil {
		changed, began := bell.Next(), time.Now()
		idle := pass()
		rest := min(max(restPerWork*time.Since(began), leastRest), mostRest, idle)
		sleep.For(ctx, rest)
		sleep.AtMost(ctx, idle-rest, changed)
	}
}
