package gateway

import (
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
)

// One program may serve several sites, such as a host or a path prefix for each tenant. A
// retry must be for the same site. The site is compared, and is no part of the key's name,
// because a retry under another name of the same site would then run again.

var (
	// hostHeaders are where proxies that replace Host put the client's.
	hostHeaders = []string{"X-Forwarded-Host", "X-Original-Host", "X-Envoy-Original-Host"}
	// pathHeaders are where proxies that rewrite the path put the client's.
	pathHeaders = []string{"X-Forwarded-Prefix", "X-Forwarded-Path", "X-Forwarded-Uri", "X-Original-Uri", "X-Original-Url", "X-Envoy-Original-Path"}
)

// appendSite adds the site that the client asked for. It adds nothing for a request that
// only names a machine, so that a retry can go to any gateway.
func (id *identity) appendSite(parts []string) []string {
	counts := func(header string) bool { return !slices.Contains(id.version.headers.perAttempt, header) }
	lines := func(header string) []string {
		if values := id.header.Values(header); values != nil && counts(header) {
			return values
		}
		return nil
	}
	var last string
	addHost := func(hostPort string) {
		if name := siteName(hostPort); name != "" && name != last && counts("Host") {
			parts, last = append(parts, ":host", name), name
		}
	}
	if e := id.match.entry; e != nil && e.namesHost { // The host has chosen the handler, so it counts whatever it is.
		last = hostName(id.r.Host)
		parts = append(parts, ":host", last)
	}
	addHost(id.r.Host)
	for _, header := range hostHeaders {
		for _, line := range lines(header) {
			for host := range strings.SplitSeq(line, ",") {
				addHost(host)
			}
		}
	}
	for _, line := range lines("Forwarded") {
		for pair := range strings.FieldsFuncSeq(line, func(c rune) bool { return c == ',' || c == ';' }) {
			if name, host, _ := strings.Cut(pair, "="); strings.EqualFold(strings.TrimSpace(name), "host") {
				addHost(host)
			}
		}
	}
	for _, header := range pathHeaders {
		if values := lines(header); values != nil {
			parts = append(parts, ":"+header, strings.Join(values, ", "))
		}
	}
	return parts
}

// siteName returns a host's name without its port, or "" if it is an IP address or names this machine.
func siteName(hostPort string) string {
	name := hostName(hostPort)
	if name == "" || isAddress(name) || name == "localhost" || name == machineName() {
		return ""
	}
	return name
}

func hostName(hostPort string) string {
	u := url.URL{Host: strings.Trim(hostPort, " \t\"")}
	return strings.TrimSuffix(strings.ToLower(u.Hostname()), ".")
}

func isAddress(name string) bool {
	if name[0] > '9' && !strings.Contains(name, ":") { // which spares a name the allocation of an error
		return false
	}
	_, err := netip.ParseAddr(name)
	return err == nil
}

var machineName = sync.OnceValue(func() string {
	name, _ := os.Hostname() // without one, every name is a site's
	return strings.ToLower(name)
})
