package dashboard

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/admin"
)

const (
	shownQueued = 4
	shownEnded  = 3
)

// The marks on an active rollout's progress bar, in percent. The bar passes cutMark
// only at the cut, and is never full, because an ended rollout has no bar.
const (
	readyMark     = 70
	scheduledMark = 75
	cutMark       = 80
	drainingMark  = 90
)

// timeline holds every active rollout, the next in the queue, and the latest to end.
type timeline struct {
	Active, Ended []rolloutEntry
	Queued        []admin.Rollout
	MoreQueued    int
}

type rolloutEntry struct {
	admin.Rollout
	Ago    time.Duration
	Phases []phase
	// Processes is set while the version starts. Filled and CutMark are places on
	// the progress bar, and are 0 for a rollout that has ended.
	Processes       Readiness
	Filled, CutMark int
}

type phase struct {
	Name    string
	Seconds float64
}

func newTimeline(v View) (t timeline) {
	for _, r := range slices.Backward(v.Rollouts) {
		switch r.State {
		case admin.Queued:
			t.Queued = slices.Insert(t.Queued, 0, r)
		case admin.Done, admin.Dropped:
			if len(t.Ended) < shownEnded {
				t.Ended = append(t.Ended, newRolloutEntry(r, v))
			}
		default:
			t.Active = append(t.Active, newRolloutEntry(r, v))
		}
	}
	t.MoreQueued = max(0, len(t.Queued)-shownQueued)
	t.Queued = t.Queued[:len(t.Queued)-t.MoreQueued]
	return t
}

func newRolloutEntry(r admin.Rollout, v View) rolloutEntry {
	const shortestPhase = 50 * time.Millisecond
	entry := rolloutEntry{Rollout: r, Ago: v.Now.Sub(r.Requested)}
	end := orNow(r.Ended, v.Now)
	cut := orNow(r.Cut, end)
	bounds := []time.Time{r.Requested, orNow(r.Started, cut), cut, end}
	for i, name := range []string{admin.Queued, admin.Starting, admin.Draining} {
		if length := bounds[i+1].Sub(bounds[i]); length >= shortestPhase {
			entry.Phases = append(entry.Phases, phase{name, length.Seconds()})
		}
	}
	switch r.State {
	case admin.Starting:
		entry.Processes = v.Readiness[r.Version]
		entry.Filled, entry.CutMark = readyMark*entry.Processes.Ready/max(1, entry.Processes.Planned), cutMark
	case admin.Scheduled:
		entry.Filled, entry.CutMark = scheduledMark, cutMark
	case admin.Draining:
		entry.Filled, entry.CutMark = drainingMark, cutMark
	}
	return entry
}
