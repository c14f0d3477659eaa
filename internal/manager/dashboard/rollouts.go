package dashboard

import (
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
)

const (
	shownQueued = 4
	// Versions that served and dropped deploys are bounded apart, so that no number of
	// dropped ones hides the version that serves, or the one that was rolled back.
	shownServed  = 3
	shownDropped = 2
)

// These take the place of a rollout's state, and of its verdict.
const (
	rolledBack = "rolled back"
	regressed  = "regressed"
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
	Active, Ended           []rolloutEntry
	Queued                  []admin.Rollout
	MoreQueued, MoreDropped int
}

type rolloutEntry struct {
	admin.Rollout
	Ago              time.Duration
	Serves, StandsBy bool
	Phases           []phase
	// Processes is set while the version starts. Filled and CutMark are places on
	// the progress bar, and are 0 for a rollout that has ended.
	Processes       Readiness
	Filled, CutMark int
}

// TriedLines returns those of the report on the copies of requests.
func (e rolloutEntry) TriedLines() []string {
	return strings.FieldsFunc(e.Tried, func(r rune) bool { return r == '\n' })
}

type phase struct {
	Name    string
	Seconds float64
}

func newTimeline(v View) (t timeline) {
	var served, dropped int
	// successor is the version whose cut came next.
	var successor admin.Rollout
	for _, r := range slices.Backward(v.Rollouts) {
		if !r.Cut.IsZero() {
			if successor.Rollback {
				r.Undone = successor.Version
			}
			successor = r
		}
		switch {
		case r.State == admin.Queued:
			t.Queued = slices.Insert(t.Queued, 0, r)
		case r.State != admin.Done && r.State != admin.Dropped:
			t.Active = append(t.Active, newRolloutEntry(r, v))
		case served == shownServed:
		case r.State == admin.Done:
			served++
			t.Ended = append(t.Ended, newRolloutEntry(r, v))
		case dropped < shownDropped:
			dropped++
			t.Ended = append(t.Ended, newRolloutEntry(r, v))
		default:
			t.MoreDropped++
		}
	}
	t.MoreQueued = max(0, len(t.Queued)-shownQueued)
	t.Queued = t.Queued[:len(t.Queued)-t.MoreQueued]
	return t
}

func newRolloutEntry(r admin.Rollout, v View) rolloutEntry {
	const shortestPhase = 50 * time.Millisecond
	entry := rolloutEntry{Rollout: r, Ago: v.Now.Sub(r.Requested), Serves: r.Version == v.Serving, StandsBy: r.Version == v.Standby}
	if r.Undone != 0 {
		entry.State = rolledBack
	}
	if r.Regression != "" && r.Verdict != "bad" {
		entry.Verdict, entry.Evidence = regressed, r.Regression
	}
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
