package haproxy

import (
	"context"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/manager/admin"
)

const (
	// A name is looked up in every update while its gateway is down. Otherwise its address is kept for
	// addressLife, after which it may have passed to another gateway.
	addressLife = 30 * time.Second
	// lookupTime bounds all the lookups of one update.
	lookupTime    = 3 * time.Second
	lookupsAtOnce = 32
)

// located is a gateway with its address, which is invalid if its name has never been found.
type located struct {
	endpoint
	machine string
	foundAt time.Time
}

// locate finds the gateways' addresses. A gateway keeps its last one while its name cannot be looked up.
func (p *Proxy) locate(ctx context.Context, gateways []admin.Gateway, slots []slot) []located {
	up := map[endpoint]bool{}
	for _, s := range slots {
		up[s.endpoint] = up[s.endpoint] || s.inUse && s.up
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTime)
	defer cancel()
	var lookups errgroup.Group
	lookups.SetLimit(lookupsAtOnce)
	known := map[string]*located{}
	var all []*located
	for _, g := range gateways {
		u, err := url.Parse(g.URL)
		if err != nil {
			continue
		}
		port, err := strconv.ParseUint(u.Port(), 10, 16)
		if err != nil || port == 0 {
			continue
		}
		l := &located{endpoint: endpoint{tls: u.Scheme == "https"}, machine: g.Machine}
		if last := p.known[g.URL]; last != nil {
			l.address, l.foundAt = last.address, last.foundAt
		}
		known[g.URL], all = l, append(all, l)
		if !up[l.endpoint] || time.Since(l.foundAt) > addressLife {
			lookups.Go(func() error {
				if ips, err := p.lookUp(ctx, u.Hostname()); err == nil && len(ips) > 0 {
					l.choose(ips, uint16(port), up)
				}
				return nil
			})
		}
	}
	_ = lookups.Wait() // None returns an error.
	p.known = known
	list := make([]located, len(all))
	for i, l := range all {
		list[i] = *l
	}
	return list
}

func (p *Proxy) lookUp(ctx context.Context, host string) ([]netip.Addr, error) {
	if p.LookUp != nil {
		return p.LookUp(ctx, host)
	}
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
}

// choose takes one of a name's addresses at which a gateway is healthy, or else tries each in turn.
func (l *located) choose(ips []netip.Addr, port uint16, up map[endpoint]bool) {
	addresses := make([]netip.AddrPort, len(ips))
	for i, ip := range ips {
		addresses[i] = netip.AddrPortFrom(ip.Unmap().WithZone(""), port)
	}
	slices.SortFunc(addresses, netip.AddrPort.Compare)
	at := slices.IndexFunc(addresses, func(a netip.AddrPort) bool { return up[endpoint{a, l.tls}] })
	if at < 0 {
		at = (slices.Index(addresses, l.address) + 1) % len(addresses)
	}
	l.address, l.foundAt = addresses[at], time.Now()
}
