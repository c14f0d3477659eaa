package replica

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// A lateContext ends some time after its deadline, as any does on a busy machine.
type lateContext struct {
	context.Context
	deadline time.Time
}

func (c lateContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestAWaitThatRunsOutSaysWhatItWaitedFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		deadline := time.Now().Add(time.Second)
		wantError(t, retry(lateContext{ctx, deadline}, func() error {
			if time.Until(deadline) <= 0 {
				return outcome.Refused("i/o timeout")
			}
			return outcome.Refused("still catching up")
		}), "still catching up")
	})
}
