package gateway

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/transport/header"
)

const forwardedFor = header.ForwardedFor

// The shipped proxy tells callers apart by the same headers.
var addressHeaders, clientHeaders = header.Addresses, header.ClientAddresses

// Proxies are the networks whose word on a client's address the operator trusts.
type Proxies []netip.Prefix

// ParseProxies reads IP addresses, and networks such as 10.0.0.0/24.
func ParseProxies(texts []string) (Proxies, error) {
	var proxies Proxies
	for _, text := range texts {
		network, err := netip.ParsePrefix(text)
		if ip, notIP := netip.ParseAddr(text); notIP == nil {
			network, err = ip.Unmap().Prefix(ip.Unmap().BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("%q is neither an IP address nor a network such as 10.0.0.0/24", text)
		}
		if network.Bits() == 0 {
			return nil, fmt.Errorf("%s would let every client claim any address; name only the proxies", text)
		}
		proxies = append(proxies, network)
	}
	return proxies, nil
}

// trusts is given a result of withoutPort.
func (p Proxies) trusts(address string) bool {
	return slices.ContainsFunc(p, func(network netip.Prefix) bool {
		ip, err := netip.ParseAddr(address)
		return err == nil && network.Contains(ip.WithZone(""))
	})
}

// appendAddresses adds the addresses that a request has come through, without the trusted proxies
// at the end. The rest is the client's address, and before it whatever the client claimed. A client can
// thus add to the list but never remove itself, so it cannot pass for another, even behind a proxy that is not trusted.
func (id *identity) appendAddresses(parts []string) []string {
	proxies, peer := id.gateway.config.Proxies, withoutPort(id.r.RemoteAddr)
	trusted := proxies.trusts(peer)
	all := make([]string, 0, 8)
	var earliest string
	for _, name := range addressHeaders {
		first := len(all)
		all = appendReported(all, name, id.unlessPerAttempt(name))
		if earliest == "" && len(all) > first {
			earliest = all[first]
		}
		for trusted && len(all) > first && proxies.trusts(all[len(all)-1]) {
			all = all[:len(all)-1]
		}
	}
	if !trusted {
		all = append(all, peer)
	} else if len(all) == 0 { // The client is on a proxy's machine or network.
		all = append(all, cmp.Or(earliest, peer))
	}
	parts = append(append(parts, ":address"), slices.Compact(all)...)
	// These only add to what must be repeated, so nobody gains by forging one.
	for _, name := range clientHeaders {
		for _, address := range appendReported(nil, name, id.unlessPerAttempt(name)) {
			if !trusted || !proxies.trusts(address) {
				parts = append(parts, ":"+name, address)
			}
		}
	}
	return parts
}

// isProxied reports whether a proxy has reported a client's address.
func (id *identity) isProxied() bool {
	return slices.ContainsFunc(id.header, func(f header.Field) bool { return slices.Contains(addressHeaders, f.Name) })
}

// appendReported adds the addresses in one of addressHeaders.
func appendReported(all []string, name string, lines []string) []string {
	first := len(all)
	if name == "Forwarded" {
		all = appendForwarded(all, lines, "for")
	} else {
		all = appendItems(all, lines)
	}
	for i := first; i < len(all); i++ {
		all[i] = withoutPort(all[i])
	}
	return all
}

// withoutPort also removes the brackets of IPv6, and the prefix with which that spells IPv4.
func withoutPort(address string) string {
	if inBrackets, ok := strings.CutPrefix(address, "["); ok {
		address, _, _ = strings.Cut(inBrackets, "]")
	} else if strings.Count(address, ":") == 1 {
		address, _, _ = strings.Cut(address, ":")
	}
	return strings.TrimPrefix(address, "::ffff:")
}

// appendItems adds the items of a header that is a list with commas.
func appendItems(items, lines []string) []string {
	for _, rest := range lines {
		for more := true; more; {
			var item string
			item, rest, more = strings.Cut(rest, ",")
			items = append(items, strings.TrimSpace(item))
		}
	}
	return items
}

// appendForwarded adds each value of one parameter of the header Forwarded. It splits inside
// quotes too, so that a quote which a client left open cannot hide what a proxy has appended.
func appendForwarded(values, lines []string, parameter string) []string {
	for _, element := range appendItems(nil, lines) {
		for _, pair := range strings.Split(element, ";") {
			if name, value, _ := strings.Cut(pair, "="); strings.EqualFold(strings.TrimSpace(name), parameter) {
				values = append(values, strings.Trim(value, " \t\""))
			}
		}
	}
	return values
}
