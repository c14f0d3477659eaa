package haproxy

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/manager/admin"
)

const (
	// everyGateway is the backend that checks the gateways' health, and takes the requests that no other does.
	everyGateway = "placewell"
	// loopBack is the shipped file's backend that leads to HAProxy itself.
	loopBack   = "anew"
	fullWeight = 100
)

// Nodes and programs supply the text that goes into the file, so none of it is written unless it has one of these forms.
var (
	notInName  = regexp.MustCompile(`[^A-Za-z0-9._:-]+`)
	gatewayURL = regexp.MustCompile(`^http(s?)://([A-Za-z0-9._:\[\]-]+:[0-9]+)$`)
)

// A backend is a set of gateways, for the requests that meet its condition.
type backend struct {
	name, condition string
	servers         []server
}

// A server's name includes its address, so that HAProxy's list of names shows whether it must load the file again.
type server struct {
	name, address string
	weight        int
}

func (s server) line() string {
	return fmt.Sprintf("    server %s %s weight %d", s.name, s.address, s.weight)
}

// backendsOf returns everyGateway, and then the routes' backends in the order in which they must be tried.
func backendsOf(gateways *admin.Gateways) []backend {
	// A retry goes to the next server in the list, which in order of hashes is seldom in the same rack or zone.
	list := slices.SortedFunc(slices.Values(gateways.List), func(a, b admin.Gateway) int {
		return cmp.Compare(xxhash.Sum64String(a.Machine), xxhash.Sum64String(b.Machine))
	})
	backends := []backend{{name: everyGateway, servers: serversOf(list, func(admin.Gateway) float32 { return 1 })}}
	for _, r := range rulesOf(gateways.Routes) {
		pattern := gateways.Routes[r.route]
		backends = append(backends, backend{
			name:      fmt.Sprintf("%.60s-%08x", notInName.ReplaceAllString(pattern, "_"), uint32(xxhash.Sum64String(pattern))),
			condition: r.condition,
			servers:   serversOf(list, func(g admin.Gateway) float32 { return g.Weights[r.route] }),
		})
	}
	return backends
}

func serversOf(list []admin.Gateway, weight func(admin.Gateway) float32) (servers []server) {
	for _, g := range list {
		parts := gatewayURL.FindStringSubmatch(g.URL)
		if parts == nil {
			continue
		}
		address := parts[2]
		if parts[1] == "s" {
			address += " ssl"
		}
		name := notInName.ReplaceAllString(g.Machine+" "+address, "_")
		servers = append(servers, server{name, address, int(math.Round(fullWeight * float64(weight(g))))})
	}
	return servers
}

// render returns the text that follows the marker. It begins inside the operator's frontend.
func render(backends []backend, healthFile string) string {
	var text strings.Builder
	for _, b := range backends[1:] {
		// A route needs two machines, so that a refused request has somewhere else to go.
		fmt.Fprintf(&text, "    use_backend %s if %s { nbsrv(%[1]s) gt 1 }\n", b.name, b.condition)
		fmt.Fprintf(&text, "    use_backend %s if %s\n", everyGateway, b.condition)
	}
	fmt.Fprintf(&text, "\nbackend %s from gateways\n", everyGateway)
	fmt.Fprintf(&text, "    load-server-state-from-file local\n    server-state-file-name '%s'\n", strings.ReplaceAll(healthFile, "'", `'\''`))
	for _, s := range backends[0].servers {
		fmt.Fprintf(&text, "%s\n", s.line())
	}
	for _, b := range backends[1:] {
		fmt.Fprintf(&text, "\nbackend %s from gateways\n    balance roundrobin\n", b.name)
		for _, s := range b.servers {
			fmt.Fprintf(&text, "%s no-check track %s/%s\n", s.line(), everyGateway, s.name)
		}
	}
	return text.String()
}
