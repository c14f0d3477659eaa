package fault

import (
	"context"
	"errors"
	"time"

	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// Now is the time since the traffic began.
func (in *Injector) Now() time.Duration { return time.Since(in.origin) }

// Hold causes one of a workload's kinds of fault now, and heals it after d.
func (in *Injector) Hold(ctx context.Context, do string, d time.Duration, members ...*local.Member) error {
	return in.Blame(do, members, func() error { return synth.Sleep(ctx, d) })
}

// Blame records a fault that lasts while during runs. Unless it is of one of a
// workload's kinds, during must cause it and heal it.
func (in *Injector) Blame(do string, members []*local.Member, during func() error) error {
	heal, err := in.strike(workload.Event{Do: do, Target: "by script", ForS: new(float64)}, victims{members: members}, nil)
	if err != nil {
		return err
	}
	return errors.Join(during(), heal())
}
