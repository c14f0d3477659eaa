package manager

import (
	"cmp"
	"slices"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/kv"
)

// A schedule covers just the time in which the serving version has it. A version that lacks it writes nothing
// about it, and one that has it may be unable to, so only the managers can know that time.

// firstToTellSchedules is the first release whose builds have control.Method.Schedule.
const firstToTellSchedules release.Number = 5

// notePeriods returns next with the periods of its schedules, if it makes a cut.
func (c *rolloutRunner) notePeriods(next *rollout.State) *rollout.State {
	state := c.state()
	if next.Serving.Version == state.Serving.Version {
		return next
	}
	// The store's instants keep a manager whose clock is slow from beginning a schedule in the past.
	since := max(kv.InstantOf(next.Active().Cut), c.stores.Instant())
	program := func(s *rollout.State) *control.Program {
		return &cmp.Or(c.release(s.Serving.Build.Origin), new(control.Release)).Program
	}
	noted := *next
	noted.Periods = periodsAfter(state.Periods, program(state), program(next), schema.Period{Version: next.Serving.Version, Since: uint64(since)})
	return &noted
}

// periodsAfter returns the periods that follow a cut from one program to another. Before is empty if none has served.
// A build that describes schedules runs only once every manager keeps periods.
func periodsAfter(periods map[string]schema.Period, before, after *control.Program, cut schema.Period) (next map[string]schema.Period) {
	for _, m := range after.Methods {
		p, had := periods[m.Name]
		if m.Schedule == 0 && (!had || after.Release < firstToTellSchedules) {
			continue
		}
		if p.Schedule != m.Schedule {
			hadKind := slices.ContainsFunc(before.Methods, func(other control.Method) bool { return other.Name == m.Name })
			if cut.After, cut.Ended = p.Since, 0; p.Schedule == 0 {
				cut.After, cut.Ended = p.After, p.Since
			}
			p = cut
			p.Schedule, p.MayBeOlder = m.Schedule, len(before.Modules) == 0 || hadKind && before.Release < firstToTellSchedules
		}
		if next == nil {
			next = map[string]schema.Period{}
		}
		next[m.Name] = p
	}
	return next
}
