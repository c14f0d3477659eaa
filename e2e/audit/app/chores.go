package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/state"
)

// beat is the time between two turns of a chore.
const beat = 50 * time.Millisecond

var strays = state.NewTable[time.Duration]("strays")

// hasChores reports whether the build works outside its requests.
func hasChores() bool {
	return slices.Contains([]string{"c", "mixed", "d", wire.Bad, wire.Flaky}, build)
}

// withChores adds background work to each module, and a job to the first.
func withChores(step int, options ...placewell.Option) []placewell.Option {
	if !hasChores() {
		return options
	}
	if build != "mixed" || step != 1 { // The mixed build's standby closes one module.
		options = append(options, placewell.Resumable())
	}
	if step == 0 {
		options = append(options, placewell.Job("audit", chore(wire.RanJob)))
	}
	return append(options, placewell.Background(chore(wire.Worked)))
}

// chore reads the clock before it asks its context, so the context was live at each time logged.
func chore(what string) func(*module, context.Context) error {
	return func(m *module, ctx context.Context) error {
		since := wire.Now()
		for at := since; ctx.Err() == nil; at = wire.Now() {
			if err := m.record(wire.Event{What: what, Version: placewell.Version(ctx), Since: since, At: at}); err != nil {
				return err
			}
			select {
			case <-ctx.Done():
			case <-time.After(beat):
			}
		}
		return nil
	}
}

// stray tries to write for as long as the replica lives, whatever its version's stage.
func (m *module) stray(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(beat / 5) {
		if since := wire.Now(); strays.Put(ctx, fmt.Sprint(os.Getpid(), "-", m.step), since) == nil {
			_ = m.record(wire.Event{What: wire.Wrote, Since: since, At: wire.Now()}) // the module may have closed
			time.Sleep(beat)
		}
	}
}
