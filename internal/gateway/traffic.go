package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// traffic counts a route's requests.
type traffic struct {
	requests, hops, keyed uint64
	time                  time.Duration
	outcomes              [len(outcomeNames)]uint64
	latency               [control.LatencyBuckets]uint64
	statuses              control.Statuses
	done5xx               uint64
	outside               control.GatewayTime
}

func (e *entry) count(outcome outcomeName, hopped, keyed bool, latency time.Duration) {
	bucket := control.LatencyBucket(latency)
	e.traffic.count(outcome, hopped, keyed, latency, bucket)
	e.total.count(outcome, hopped, keyed, latency, bucket)
}

func (t *traffic) count(outcome outcomeName, hopped, keyed bool, latency time.Duration, bucket int) {
	t.requests++
	t.time += latency
	if hopped {
		t.hops++
	}
	if keyed {
		t.keyed++
	}
	t.outcomes[outcome]++
	t.latency[bucket]++
}

func (t *traffic) report(route int) control.RouteTraffic {
	r := control.RouteTraffic{Route: route, Requests: t.requests, Hops: t.hops, Keyed: t.keyed, Outcomes: map[string]uint64{}}
	r.Statuses, r.Done5xx = t.statuses, t.done5xx
	if t.outside.Samples > 0 {
		r.Outside = new(t.outside)
	}
	for outcome, n := range t.outcomes {
		if n > 0 {
			r.Outcomes[outcomeNames[outcome]] = n
		}
	}
	latency := t.latency[:]
	for latency[len(latency)-1] == 0 {
		latency = latency[:len(latency)-1]
	}
	r.Latency = slices.Clone(latency)
	return r
}

// TakeProfiles returns the requests that have ended since it was last called, for
// each version that had any or has some in flight. That includes versions that have been removed.
func (g *Gateway) TakeProfiles() []control.Profile {
	g.mu.Lock()
	defer g.mu.Unlock()
	var profiles []control.Profile
	now := g.config.Now()
	versions := slices.AppendSeq(slices.Clone(g.unreported), maps.Values(g.versions))
	g.unreported = slices.DeleteFunc(g.unreported, func(v *version) bool { return v.inFlight == 0 })
	for _, v := range versions {
		profile := control.Profile{Version: v.number, InFlight: v.inFlight}
		for pattern, a := range v.unrouted {
			profile.Accounts = a.take(profile.Accounts, pattern, now)
		}
		for _, e := range v.entries {
			profile.Accounts = e.account.take(profile.Accounts, e.Pattern, now)
			if e.traffic.requests > 0 {
				profile.Routes = append(profile.Routes, e.traffic.report(e.index))
				e.traffic = traffic{}
			}
		}
		if len(profile.Routes) > 0 || len(profile.Accounts) > 0 || profile.InFlight > 0 {
			profiles = append(profiles, profile)
		}
	}
	slices.SortFunc(profiles, func(a, b control.Profile) int { return cmp.Compare(a.Version, b.Version) })
	return profiles
}
