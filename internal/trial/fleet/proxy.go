package fleet

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"

	"github.com/placewell/placewell/internal/trial/program"
)

// proxyPort is used only on hosts that run no member.
const proxyPort = 8080

// runsProxy reports whether a host has an HAProxy.
func (l *Layout) runsProxy(host int) bool {
	return l.role(host) == proxyRole || l.role(host) == clientRole && l.HAProxy != "" && l.ProxyHosts == 0
}

// proxiesOf returns the URLs to which a client host sends: that of its own proxy, or of all in the tier, or none.
func (s *site) proxiesOf(client int) (urls []string) {
	for host, ip := range s.ips {
		if s.role(host) == proxyRole || host == client && s.runsProxy(host) {
			urls = append(urls, "http://"+netip.AddrPortFrom(ip, proxyPort).String())
		}
	}
	return urls
}

// trustProxies returns the flags with which a node believes the proxies.
func (s *site) trustProxies() []string {
	var addresses []string
	for host, ip := range s.ips {
		if s.runsProxy(host) {
			addresses = append(addresses, ip.String())
		}
	}
	if len(addresses) == 0 {
		return nil
	}
	return []string{"--trusted-proxy", strings.Join(addresses, ",")}
}

// runProxy keeps the host's proxy until ctx ends.
func (h *Host) runProxy(ctx context.Context) error {
	address := netip.AddrPortFrom(h.site.ips[h.Index], proxyPort).String()
	proxy, err := h.site.cluster.StartProxy(h.HAProxy, filepath.Join(binaries(h.Bundle), program.ProxyFile), address)
	if err != nil {
		return err
	}
	defer proxy.Close()
	h.sampler.proxy.Store(proxy)
	defer h.sampler.proxy.Store(nil)
	if err := proxy.AwaitPlan(ctx, h.machines()); err != nil {
		return fmt.Errorf("waiting for HAProxy: %w", err)
	}
	if err := h.link.step(ctx, proxying); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

// awaitProxies returns when every proxy follows the plan.
func (c *conductor) awaitProxies(ctx context.Context) error {
	return c.hub.await(ctx, joinWithin, "had their proxies follow the plan", func(g *guest) bool { return !g.runsProxy || g.steps[proxying] })
}
