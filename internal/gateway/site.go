package gateway

import (
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/placewell/placewell/internal/transport/relay"
)

// One program may serve several sites, such as a host, a port or a path prefix for each tenant. A
// retry must be for the same site. The site is compared, and is no part of the key's name,
// because a retry under another name of the same site would then run again.

var (
	// hostHeaders are where proxies that replace Host put the client's.
	hostHeaders = []string{"X-Forwarded-Host", "X-Original-Host", "X-Envoy-Original-Host"}
	// pathHeaders are where proxies that rewrite the path put the client's.
	pathHeaders = []string{"X-Forwarded-Prefix", "X-Forwarded-Path", "X-Forwarded-Uri", "X-Original-Uri", "X-Original-Url", "X-Envoy-Original-Path"}
	// portHeaders are where proxies that remove the port from Host put it.
	portHeaders = []string{"X-Forwarded-Port", "Fly-Forwarded-Port"}
)

// appendSite adds the site that the client asked for. It adds nothing for a request that
// only names a gateway, so that a retry can go to any other.
func (id *identity) appendSite(parts []string) []string {
	var last string
	if e := id.match.entry; e != nil && e.namesHost { // The host has chosen the handler, so it counts whatever it is.
		last = relay.HostName(id.r.Host)
		parts = append(parts, ":host", last)
	}
	if !slices.Contains(id.version.headers.perAttempt, "Host") {
		hosts := id.appendReportedHosts(append(make([]string, 0, 4), id.r.Host))
		for _, host := range hosts {
			if name := siteName(host); name != "" && name != last {
				parts, last = append(parts, ":host", name), name
			}
		}
		parts = id.appendPorts(parts, hosts)
	}
	for _, header := range pathHeaders {
		if values := id.unlessPerAttempt(header); values != nil {
			parts = append(parts, ":"+header, strings.Join(values, ", "))
		}
	}
	return parts
}

func (id *identity) appendReportedHosts(hosts []string) []string {
	for _, header := range hostHeaders {
		hosts = appendItems(hosts, id.unlessPerAttempt(header))
	}
	return appendForwarded(hosts, id.unlessPerAttempt("Forwarded"), "host")
}

// appendPorts adds the ports that the client named, except the usual ones, which it need not name. The first host is that of Host.
func (id *identity) appendPorts(parts, hosts []string) []string {
	if id.portIsGateways() {
		hosts = hosts[1:]
	}
	ports := make([]string, 0, 4)
	for _, host := range hosts {
		ports = append(ports, portOf(host))
	}
	for _, header := range portHeaders {
		ports = appendItems(ports, id.unlessPerAttempt(header))
	}
	var last string
	for _, port := range ports {
		if port != "" && port != "80" && port != "443" && port != last {
			parts, last = append(parts, ":port", port), port
		}
	}
	return parts
}

// portIsGateways reports whether the port in Host only leads to this gateway. A client that comes directly may
// name the gateway's own port, or an IP address whose port is mapped to it. A proxy may name the gateway in place of the site.
func (id *identity) portIsGateways() bool {
	own := portOf(id.r.Host) == string(strconv.AppendUint(make([]byte, 0, 5), uint64(id.local.Port()), 10))
	if id.isProxied() {
		return own && siteName(id.r.Host) == ""
	}
	return own || isAddress(relay.HostName(id.r.Host))
}

// siteName returns a host's name without its port, or "" if it is an IP address or names this machine.
func siteName(hostPort string) string {
	name := relay.HostName(hostPort)
	if isAddress(name) || name == "localhost" || name == machineName() {
		return ""
	}
	return name
}

func portOf(hostPort string) string {
	u := url.URL{Host: strings.Trim(hostPort, " \t\"")}
	return u.Port()
}

func isAddress(name string) bool {
	if name == "" || name[0] > '9' && !strings.Contains(name, ":") { // which spares a name the allocation of an error
		return false
	}
	_, err := netip.ParseAddr(name)
	return err == nil
}

var machineName = sync.OnceValue(func() string {
	name, _ := os.Hostname() // without one, every name is a site's
	return strings.ToLower(name)
})
