package leads

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/store/manage"
)

const (
	// slowLink is how much longer than its shard's best a server's round trip may be. Each further slowLink counts as a full host.
	slowLink = 20 * time.Millisecond
	// mostLinkLoad keeps a slow link well under unfitLoad.
	mostLinkLoad = 10
	// From stalledShare on, a server's stalls explain its round trip. They are in its load already.
	stalledShare = 0.3
)

// bestRoundTrip returns the shortest that any of a shard's servers has, or 0 if none knows its own.
func bestRoundTrip(servers []string, usage map[string]manage.Usage) (best time.Duration) {
	for _, address := range servers {
		if own := usage[address].RoundTrip; own != 0 && (best == 0 || own < best) {
			best = own
		}
	}
	return best
}

// linkLoad counts only the delay that another server would avoid, so a shard whose zones are all far apart has none.
func linkLoad(usage manage.Usage, best time.Duration) float64 {
	if usage.Stalled >= stalledShare {
		return 0
	}
	return min(max(float64(usage.RoundTrip-best-slowLink)/float64(slowLink), 0), mostLinkLoad)
}

// SlowLinks lists the servers whose links have been slow for some seconds, whether or not they lead.
func (b *Balancer) SlowLinks(now clock.Time) (addresses []string) {
	for address, s := range b.servers {
		if s.slowSince != 0 && now.Sub(s.slowSince) >= shortWindow {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return addresses
}
