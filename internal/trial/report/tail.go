package report

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/history"
)

// detection is how long the runtime has to notice a fault before the tail counts.
const detection = time.Second

// steadyP99 is the first route's in the window before the first command or fault.
func (x run) steadyP99() Figure {
	first := x.Duration()
	for _, r := range x.timeline.Rollouts {
		first = min(first, r.Given)
	}
	for _, f := range x.timeline.Faults {
		first = min(first, f.Start)
	}
	return Figure(x.latency(0, first-window, first.Truncate(time.Second)).Quantile(0.99))
}

// tails measures a fault that never heals for a window's length, and it has no waking.
func (x run) tails(f history.Fault, steady Figure) (during, waking Tail) {
	if f.End == f.Start || f.End >= history.Never {
		return x.tail(f.Start+detection, f.Start+window, steady), x.tail(0, 0, steady)
	}
	return x.tail(f.Start+detection, f.End, steady), x.tail(f.End, f.End+check.Aftermath, steady)
}

func (x run) tail(from, to time.Duration, steady Figure) Tail {
	spared, all := check.Histogram{}, check.Histogram{}
	for tick := from.Round(check.Tick) / check.Tick; tick < to.Round(check.Tick)/check.Tick; tick++ {
		spared.Merge(x.NearFaults[check.Slot{Of: check.Spared, Second: int(tick)}])
		all.Merge(x.NearFaults[check.Slot{Of: check.OnStruck, Second: int(tick)}])
	}
	all.Merge(spared)
	p99 := Figure(spared.Quantile(0.99))
	return Tail{Requests: spared.Count(), P99: p99, Ratio: p99 / steady, AllP99: Figure(all.Quantile(0.99))}
}

func (r *Report) printTails(out io.Writer) {
	if len(r.Faults) == 0 {
		return
	}
	fmt.Fprintf(out, "\nThe p99 of %s in ms, without the requests that a struck machine's gateway took. Steady, it was %v.\n",
		r.routeNames[0], r.Faults[0].SteadyP99)
	t := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer t.Flush()
	fmt.Fprintln(t, "fault\tfrom 1 s after\ttimes steady\twith them\tas it wakes\ttimes steady")
	for _, x := range r.Faults {
		fmt.Fprintf(t, "%s %s\t%v\t%v\t%v\t%v\t%v\n",
			x.Do, x.Target, x.During.P99, x.During.Ratio, x.During.AllP99, x.Waking.P99, x.Waking.Ratio)
	}
}
