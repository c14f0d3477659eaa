package haproxy

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"

	"github.com/placewell/placewell/internal/route"
)

const (
	// marker ends the operator's part of the file.
	marker = "# `placewell haproxy` replaces everything below this line.\n"
	// newestSection begins a table that the operator's part must have, and that the files of earlier releases lack.
	newestSection = "\nbackend surplus "
	// backend holds every gateway.
	backend = "placewell"
	// slotsTable leads from a slot's number to its server.
	slotsTable = backend
)

// routingOf returns the backend's rules, which find a request's route and bucket, and follow the choice that the operator's part makes.
func routingOf(rules []rule) string {
	var text strings.Builder
	for _, r := range rules {
		fmt.Fprintf(&text, "    tcp-request content set-var(txn.route) int(%d) if { var(txn.route) -m int %d } %s\n", routeList(r.route), routeList(noRoute), r.condition)
		if r.key != "" {
			fmt.Fprintf(&text, "    tcp-request content set-var(txn.hash) %s,xxh64,and(%d) if { var(txn.route) -m int %d }\n", r.key, route.KeyBuckets-1, routeList(r.route))
		}
	}
	// A use-server rule would compare the name of every slot, which is a quarter of a request's cost.
	for _, choice := range []string{"first", "second"} {
		fmt.Fprintf(&text, "    stick match var(txn.%s) table %s\n", choice, slotsTable)
	}
	fmt.Fprintf(&text, "    force-persist if { nbsrv,table_gpt0(%s),sub(txn.now) -m int gt 0 }\n", planTable)
	return text.String()
}

// stamp names an empty backend after all that only a reload can change, so that HAProxy shows whether it has loaded that.
func stamp(routing string, slots []slot) string {
	return fmt.Sprintf("placewell-%016x", xxhash.Sum64String(fmt.Sprint(routing, len(slots), countTLS(slots))))
}

// render returns the text that follows the marker.
func render(routing string, slots []slot, healthFile string) string {
	var text strings.Builder
	fmt.Fprintf(&text, "\nbackend %s from common\n", stamp(routing, slots))
	fmt.Fprintf(&text, "\nbackend %s from gateways\n%s", backend, routing)
	fmt.Fprintf(&text, "    stick-table type integer size %d nopurge\n", mostSlots)
	fmt.Fprintf(&text, "    load-server-state-from-file local\n    server-state-file-name '%s'\n", strings.ReplaceAll(healthFile, "'", `'\''`))
	for first := 0; first < len(slots); {
		s, next, options := slots[first], first+1, ""
		if s.tls {
			options = " ssl"
		}
		if s.inUse {
			fmt.Fprintf(&text, "    server %s%d %s%s # %s\n", slotPrefix, s.number, s.address, options, notInComment.ReplaceAllString(s.machine, "_"))
		} else {
			for next < len(slots) && !slots[next].inUse && slots[next].tls == s.tls {
				next++
			}
			fmt.Fprintf(&text, "    server-template %s %d-%d %s%s disabled\n", slotPrefix, s.number, slots[next-1].number, nowhere, options)
		}
		first = next
	}
	return text.String()
}

// Check returns an error unless the file has a part for this package to write, and the rules that go with it.
func (p *Proxy) Check() error {
	_, _, err := p.read()
	return err
}

// read returns the operator's part of the file, and the part that follows the marker.
func (p *Proxy) read() (head, tail string, _ error) {
	text, err := os.ReadFile(p.File)
	if err != nil {
		return "", "", err
	}
	head, tail, found := strings.Cut(string(text), marker)
	switch {
	case !found:
		return "", "", fmt.Errorf("%s lacks the line %q; start from deploy/haproxy.cfg", p.File, strings.TrimSpace(marker))
	case !strings.Contains(head, newestSection):
		return "", "", errors.New(p.File + " is from an earlier release, since it lacks " + strings.TrimSpace(newestSection) + "; start from deploy/haproxy.cfg")
	}
	return head, tail, nil
}

// swapTail replaces what follows the marker. It reads the rest afresh, since the operator may edit that at any time.
func (p *Proxy) swapTail(tail string) (old string, _ error) {
	head, old, err := p.read()
	if err != nil || old == tail {
		return old, err
	}
	return old, renameio.WriteFile(p.File, []byte(head+marker+tail), 0o644)
}
