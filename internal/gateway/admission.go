package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
)

// releaseWait is how long a request waits for the gateway's first release. Rights and
// orders reach a node separately. A later release is waited for as its cut is.
const releaseWait = 3 * time.Second

// longestHold is how long a request waits for a cut. Restored managers may renew leases for hours without making one.
const longestHold = 30 * time.Second

// SetRights replaces what the gateway may do. A mere renewal does not wait for mu, which a crowd of requests may be queueing for.
func (g *Gateway) SetRights(rights lease.Rights) {
	old := g.rights.Swap(&rights)
	g.news.Ring()
	if old.Newer.Version != rights.Newer.Version || old.Newer.From != rights.Newer.From || old.Older.Version != rights.Older.Version {
		g.mu.Lock()
		g.timeClosing()
		g.mu.Unlock()
		g.config.Changed()
	}
}

// timeClosing arranges for Changed to be called once the older version is closed.
// The caller holds mu.
func (g *Gateway) timeClosing() {
	if g.closing != nil {
		g.closing.Stop()
	}
	if wait := g.rights.Load().Newer.From.Sub(g.config.Now()); wait > 0 {
		g.closing = time.AfterFunc(wait, func() {
			g.mu.Lock()
			g.timeClosing() // in case the timer's clock ran ahead
			g.mu.Unlock()
			g.config.Changed()
		})
	}
}

// pin chooses the version of a request that has arrived. Reading the clock,
// choosing and counting are one step under mu, so Drained cannot miss a request,
// and one that sat in a socket through a pause meets the rights of after it.
// Unless it returns nil, unpin must follow.
func (g *Gateway) pin(ctx context.Context) (*version, clock.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	arrived := g.config.Now()
	if g.isolated.Load() {
		return nil, arrived
	}
	for now := arrived; ; now = g.config.Now() {
		rights := g.rights.Load() // after the clock, so that no request is admitted by rights that had been given up
		number, until, ok := rights.Admit(now)
		if newest := g.versions[rights.Newer.Version]; newest != nil && number == newest.number && now > arrived {
			newest.maxHold = max(newest.maxHold, now.Sub(arrived))
		}
		if v := g.versions[number]; ok && v != nil {
			if v.inFlight++; now > arrived {
				g.holds, g.held = g.holds+1, g.held+now.Sub(arrived)
			}
			if g.lastPinned.Load() != v {
				g.lastPinned.Store(v)
			}
			return v, now
		}
		if number != 0 {
			if until = arrived.Add(longestHold); len(g.versions) == 0 {
				until = arrived.Add(releaseWait)
			}
			ok = now < until
		}
		if giveUp := arrived.Add(longestHold); !ok || now >= giveUp || !g.hold(ctx, rights, min(until, giveUp).Sub(now)) {
			return nil, now
		}
	}
}

// hold releases mu until there is news since the rights were seen, or d has passed. It reports whether the
// client is still there.
func (g *Gateway) hold(ctx context.Context, seen *lease.Rights, d time.Duration) bool {
	news := g.news.Next()
	if g.rights.Load() != seen {
		return true
	}
	g.mu.Unlock()
	defer g.mu.Lock()
	return sleep.AtMost(ctx, d, news)
}

// unpin is called with mu held, and reports whether v is now drained.
func (g *Gateway) unpin(v *version, now clock.Time) bool {
	if v.inFlight--; v.inFlight == 0 && len(g.removed) > 0 {
		g.removed = slices.DeleteFunc(g.removed, func(other *version) bool { return other == v })
	}
	return v.inFlight == 0 && g.rights.Load().Closed(v.number, now)
}

// leased reports whether the node may still speak for a version.
func (g *Gateway) leased(v *version) bool {
	return g.before(g.rights.Load().LeasedUntil(v.number))
}

// Drained reports whether the gateway will never again admit to a version, and
// has none of its requests in flight. Those of an older version count too: a rollback
// may have overtaken its drain, and they lose their lease together with this one.
func (g *Gateway) Drained(number control.Version) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	v := g.versions[number]
	return g.rights.Load().Closed(number, g.config.Now()) && (v == nil || v.inFlight == 0) &&
		!slices.ContainsFunc(g.removed, func(older *version) bool { return older.number <= number })
}

// Own reports whether a version is Drained but for older ones. Inherited is the oldest of those with requests in its processes, or 0.
func (g *Gateway) Own(number control.Version) (drained bool, inherited control.Version) {
	g.mu.Lock()
	defer g.mu.Unlock()
	v := g.versions[number]
	for _, older := range g.removed {
		if older.heir == number {
			inherited = min(cmp.Or(inherited, number), older.number)
		}
	}
	return v != nil && v.inFlight == 0 && g.rights.Load().Closed(number, g.config.Now()), inherited
}

// MaxHold returns the longest that a request was held for a version's cut.
func (g *Gateway) MaxHold(number control.Version) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if v := g.versions[number]; v != nil {
		return v.maxHold
	}
	return 0
}
