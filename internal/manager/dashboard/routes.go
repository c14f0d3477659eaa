package dashboard

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/traffic"
)

// shortestWindow keeps a young leader's few points from filling a chart.
const shortestWindow = time.Minute

// routeTable has charts that share one time axis. Their coordinates are percentages.
type routeTable struct {
	// Window is the time that they cover, up to now.
	Window   time.Duration
	Rollouts []band
	// Rows has the routes in trouble first, and Failing the worst of them. On the Hanging ones, requests wait and none has ended lately.
	Rows, Failing, Hanging []routeRow
	// Since is when the leader began, if the charts would otherwise reach back to requests that it never heard of.
	Since string
	// Unheard is set if no machine reports.
	Unheard bool
	// Failures adds up all the routes.
	Failures failures
}

// band is a rollout on the time axis. Cut is negative if it is not in view.
type band struct {
	Version       uint64
	X, Width, Cut float64
	// Crowded is set if the next cut is too near to leave room for this one's label.
	Crowded bool
}

// labelWidth is the part of the time axis that a version's label takes.
const labelWidth = 12

type routeRow struct {
	admin.Route
	// Lately and Ever list the outcomes other than done.
	Lately, Ever []mishap
	Failures     failures
	// These are SVG paths.
	P50, P99, Rate, NotDone string
	PeakMS, PeakRate        float64
	// Chosen is set if all the parts of its time are shown, and not only the largest.
	Chosen bool
	Parts  []timePart
}

type timePart struct {
	admin.TimePart
	Share float64
}

func timeParts(t *admin.RouteTime) (parts []timePart) {
	if t != nil && t.MeanMS > 0 {
		for _, p := range t.Parts {
			parts = append(parts, timePart{p, p.MS / t.MeanMS})
		}
	}
	return parts
}

type mishap struct {
	Outcome string
	Count   uint64
}

func mishaps(outcomes map[string]uint64) (all []mishap) {
	for _, outcome := range slices.Sorted(maps.Keys(outcomes)) {
		if outcome != "done" {
			all = append(all, mishap{outcome, outcomes[outcome]})
		}
	}
	return all
}

func newRouteTable(v View, f focus) routeTable {
	t := routeTable{Window: shortestWindow}
	servedBefore := func(r admin.Rollout) bool { return !r.Cut.IsZero() && r.Cut.Before(v.LeaderSince) }
	if v.Now.Sub(v.LeaderSince) < traffic.Memory && slices.ContainsFunc(v.Rollouts, servedBefore) {
		t.Since = v.LeaderSince.UTC().Format(time.TimeOnly)
	}
	for _, points := range v.History {
		if len(points) > 0 {
			t.Window = max(t.Window, min(v.Now.Sub(points[0].End)+traffic.Step, traffic.Memory))
		}
	}
	x := func(at time.Time) float64 { return 100 - 100*float64(v.Now.Sub(at))/float64(t.Window) }
	for _, r := range v.Rollouts {
		if began, ended := max(0, x(r.Started)), x(orNow(r.Ended, v.Now)); !r.Started.IsZero() && ended > 0 {
			t.Rollouts = append(t.Rollouts, band{Version: r.Version, X: began, Width: ended - began, Cut: max(-1, x(r.Cut))})
		}
	}
	labelled := math.Inf(1)
	for i, b := range slices.Backward(t.Rollouts) {
		t.Rollouts[i].Crowded = labelled-b.Cut < labelWidth
		if b.Cut >= 0 && !t.Rollouts[i].Crowded {
			labelled = b.Cut
		}
	}
	routes := v.Routes
	if v.TurnedAway.Requests > 0 {
		routes = append(slices.Clip(routes), v.TurnedAway)
	}
	for _, r := range routes {
		row := routeRow{Route: r, Lately: mishaps(r.Recent.Outcomes), Ever: mishaps(r.Outcomes)}
		row.Chosen, row.Parts = r.Pattern == f.Route, timeParts(r.Time)
		row.Failures = failuresOf(r.Recent, v.History[r.Pattern], v.Now)
		row.chart(v.History[r.Pattern], x)
		t.Failures.add(row.Failures)
		if r.Pattern == traffic.NoRoute {
			// This row is the last and holds only failures, so its share is taken of all the requests.
			row.Failures.Requests = t.Failures.Requests
		}
		if r.Waiting > 0 && row.Failures.Requests == 0 && len(t.Hanging) < namedRoutes {
			t.Hanging = append(t.Hanging, row)
		}
		t.Rows = append(t.Rows, row)
	}
	slices.SortStableFunc(t.Rows, func(a, b routeRow) int {
		return cmp.Or(cmp.Compare(b.Failures.gravity(), a.Failures.gravity()), cmp.Compare(min(b.Waiting, 1), min(a.Waiting, 1)))
	})
	for _, row := range t.Rows[:min(len(t.Rows), namedRoutes)] {
		if row.Failures.Share() >= alarmingShare {
			t.Failing = append(t.Failing, row)
		}
	}
	return t
}

func orNow(t, now time.Time) time.Time {
	if t.IsZero() {
		return now
	}
	return t
}

// chart draws each point as a step, and leaves a gap where there were no requests.
func (row *routeRow) chart(points []traffic.Point, x func(time.Time) float64) {
	const (
		headroom = 90.0
		// leastMishap is the height that makes one request in a million visible.
		leastMishap = 12
	)
	rate := func(requests uint64) float64 { return float64(requests) / traffic.Step.Seconds() }
	// The recent figures include the step that is not yet a point.
	row.PeakMS = row.Recent.P99MS
	for _, p := range points {
		row.PeakMS, row.PeakRate = max(row.PeakMS, p.P99MS), max(row.PeakRate, rate(p.Requests))
	}
	var p50, p99, all, notDone strings.Builder
	for i, p := range points {
		left, right := x(p.End.Add(-traffic.Step)), x(p.End)
		pen := 'M'
		if i > 0 && p.End.Sub(points[i-1].End) <= traffic.Step {
			pen = 'L'
		}
		line := func(path *strings.Builder, ms float64) {
			fmt.Fprintf(path, "%c%.2f %.0fH%.2f", pen, left, 100-headroom*ms/row.PeakMS, right)
		}
		bar := func(path *strings.Builder, height float64) {
			fmt.Fprintf(path, "M%.2f 100V%.0fH%.2fV100z", left, 100-height, right)
		}
		if p.P99MS > 0 {
			line(&p50, p.P50MS)
			line(&p99, p.P99MS)
		}
		bar(&all, headroom*rate(p.Requests)/row.PeakRate)
		if p.NotDone > 0 {
			bar(&notDone, max(leastMishap, headroom*rate(p.NotDone)/row.PeakRate))
		}
	}
	row.P50, row.P99, row.Rate, row.NotDone = p50.String(), p99.String(), all.String(), notDone.String()
}
