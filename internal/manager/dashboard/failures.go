package dashboard

import (
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/traffic"
)

const (
	// The top of the page names up to namedRoutes routes, on which at least alarmingShare of the requests fail.
	namedRoutes   = 3
	alarmingShare = 0.01
)

// failures counts the requests that were not done or had a 5xx status. A handler's
// 500 is done, so the outcomes alone would hide it.
type failures struct {
	// Failed is a part of Requests, and both are recent.
	Failed, Requests uint64
	// Charted counts the failures that the charts cover, and Ago is the age of the last.
	Charted uint64
	Ago     time.Duration
}

func failuresOf(recent admin.Recent, points []traffic.Point, now time.Time) (f failures) {
	for _, n := range recent.Outcomes {
		f.Requests += n
	}
	f.Failed = recent.Failed
	for _, p := range points {
		f.add(failures{Charted: p.NotDone, Ago: now.Sub(p.End)})
	}
	return f
}

func (f *failures) add(other failures) {
	if other.Charted > 0 && (f.Charted == 0 || other.Ago < f.Ago) {
		f.Ago = other.Ago
	}
	f.Failed += other.Failed
	f.Requests += other.Requests
	f.Charted += other.Charted
}

// Share is the part of the recent requests that failed.
func (f failures) Share() float64 { return float64(f.Failed) / float64(max(f.Requests, 1)) }

// gravity orders routes. Small shares count as equal, so that chance does not shuffle the rows.
func (f failures) gravity() float64 {
	switch {
	case f.Share() >= alarmingShare:
		return 2 + f.Share()
	case f.Failed > 0:
		return 2
	case f.Charted > 0:
		return 1
	}
	return 0
}

// figure is green only if there were requests, and none is known to have failed in the time that the
// charts cover. A gap says which of that time's requests the leader does not know of.
func (f failures) figure(gap string) figure {
	shown := figure{Label: "Not done or 5xx", Value: "none", Tone: "good"}
	switch {
	case f.Failed > 0:
		shown.Value, shown.Tone = percent(f.Share()), "bad"
	case f.Charted > 0:
		shown.Value, shown.Tone, shown.Note = tally(f.Charted), "warn", fmt.Sprintf("until %s ago", roughly(f.Ago))
		if gap != "" {
			shown.Note = "and unknown " + gap
		}
	case gap != "":
		shown.Value, shown.Tone, shown.Note = "unknown", "quiet", gap
	case f.Requests == 0:
		shown.Value, shown.Tone = "–", "quiet"
	}
	return shown
}
