package traffic

import (
	"cmp"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
)

// timePeriod is half of the longest time that a route's samples cover.
const timePeriod = 30 * time.Second

// times holds a route's latest samples. Only new ones push out old ones, so a route that is
// used once an hour still has some.
type times struct {
	latest, before timeSums
	began, ended   time.Time // of latest
}

type timeSums struct {
	samples, requests uint64
	// ms is keyed by parts whose MS is 0.
	ms      map[admin.TimePart]float64
	outside control.GatewayTime
}

var placeKinds = map[int]string{control.InNetwork: admin.InNetwork, control.InStore: admin.InStore, control.Untimed: admin.Untimed}

func (t *times) sums(now time.Time) *timeSums {
	if age := now.Sub(t.began); age >= timePeriod {
		t.before, t.latest, t.began = t.latest, timeSums{ms: map[admin.TimePart]float64{}}, now
		if age >= 2*timePeriod {
			t.before = timeSums{}
		}
	}
	t.ended = now
	return &t.latest
}

func (t *times) add(now time.Time, program *control.Program, sample control.RouteTime) {
	sums := t.sums(now)
	sums.samples, sums.requests = sums.samples+sample.Samples, sums.requests+sample.Requests
	for _, part := range sample.Parts {
		key := admin.TimePart{Kind: placeKinds[part.Place]}
		if part.Place >= 0 && part.Place < len(program.Modules) {
			key = admin.TimePart{Kind: admin.InModule, Module: program.Modules[part.Place].Name}
		}
		if key.Kind != "" {
			sums.ms[key] += part.Time.Seconds() * 1000
		}
	}
}

// describe returns nil if no process has reported a sample.
func (t *times) describe() *admin.RouteTime {
	requests := t.before.requests + t.latest.requests
	if requests == 0 {
		return nil
	}
	means, outside := map[admin.TimePart]float64{}, t.before.outside
	for _, sums := range []timeSums{t.before, t.latest} {
		for key, ms := range sums.ms {
			means[key] += ms / float64(requests)
		}
	}
	outside.Add(t.latest.outside)
	for kind, sum := range map[string]time.Duration{admin.InQueue: outside.Queue, admin.InLedger: outside.Ledger, admin.InNetwork: outside.Network} {
		means[admin.TimePart{Kind: kind}] += sum.Seconds() * 1000 / float64(max(outside.Samples, 1))
	}
	described := &admin.RouteTime{Samples: t.before.samples + t.latest.samples, Latest: t.ended}
	for part, ms := range means {
		if ms > 0 {
			part.MS = ms
			described.Parts, described.MeanMS = append(described.Parts, part), described.MeanMS+ms
		}
	}
	slices.SortFunc(described.Parts, func(a, b admin.TimePart) int {
		return cmp.Or(cmp.Compare(b.MS, a.MS), cmp.Compare(a.Name(), b.Name()))
	})
	return described
}
