package report

import (
	"fmt"
	"io"
	"time"

	"github.com/placewell/placewell/internal/trial/history"
)

// zoneSettles is how long the other zones have to bring the latency back, after one is lost.
const zoneSettles = 30 * time.Second

// ZoneLoss is what the loss of one zone cost.
type ZoneLoss struct {
	// NotDoneS is the requests that were not done, in seconds of the traffic just before.
	NotDoneS Figure `json:"not_done_s"`
	// Settled is from 30 s after the loss, until the zone returned or the traffic ended.
	Settled Tail `json:"settled"`
	// ReturnRatio is the p99 of the 30 s in which the zone came back and took up its work, over the steady figure.
	ReturnRatio Figure `json:"return_ratio"`
}

func (x run) zoneLoss(f history.Fault, notDone int64, steady Figure) *ZoneLoss {
	from, to := max(f.Start-window, 0).Truncate(time.Second), f.Start.Truncate(time.Second)
	var before int64
	for _, route := range x.Routes {
		before += x.latency(route.Index, from, to).Count()
	}
	end := x.Duration()
	if f.End > f.Start {
		end = min(end, f.End)
	}
	return &ZoneLoss{
		NotDoneS:    Figure(notDone) * seconds(to-from) / Figure(before),
		Settled:     x.tail(f.Start+zoneSettles, end, steady),
		ReturnRatio: Figure(x.latency(0, end, end+zoneSettles).Quantile(0.99)) / steady,
	}
}

func (r *Report) printZones(out io.Writer) {
	for _, f := range r.Faults {
		if f.Zone != nil {
			fmt.Fprintf(out, "\n%s %s failed %v s of traffic, the last request %v s after it. From %v on, the p99 was %v times the steady figure, and %v times through its return.\n",
				f.Do, f.Target, f.Zone.NotDoneS, f.LastNotDone, zoneSettles, f.Zone.Settled.Ratio, f.Zone.ReturnRatio)
		}
	}
}
