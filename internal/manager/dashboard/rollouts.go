package dashboard

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/admin"
)

const shownRollouts = 4

// rolloutBar is a rollout's phases. All bars have one scale, in percent.
type rolloutBar struct {
	admin.Rollout
	Ago    time.Duration
	Phases []phase
}

type phase struct {
	Name              string
	X, Width, Seconds float64
}

// newTimeline returns the latest rollouts, newest first.
func newTimeline(v View) (bars []rolloutBar) {
	const shortestPhase = 50 * time.Millisecond
	shown, longest := v.Rollouts[max(0, len(v.Rollouts)-shownRollouts):], time.Second
	for _, r := range shown {
		longest = max(longest, orNow(r.Ended, v.Now).Sub(r.Requested))
	}
	scale := func(d time.Duration) float64 { return 100 * float64(d) / float64(longest) }
	for _, r := range slices.Backward(shown) {
		bar := rolloutBar{Rollout: r, Ago: v.Now.Sub(r.Requested)}
		end := orNow(r.Ended, v.Now)
		cut := orNow(r.Cut, end)
		bounds := []time.Time{r.Requested, orNow(r.Started, cut), cut, end}
		for i, name := range []string{admin.Queued, admin.Starting, admin.Draining} {
			if length := bounds[i+1].Sub(bounds[i]); length >= shortestPhase {
				bar.Phases = append(bar.Phases, phase{name, scale(bounds[i].Sub(r.Requested)), scale(length), length.Seconds()})
			}
		}
		bars = append(bars, bar)
	}
	return bars
}
