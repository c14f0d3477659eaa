package haproxy

import (
	"cmp"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	slotPrefix = "slot"
	// leastSlots is how many gateways HAProxy can be given without a reload, and mostSlots how many the table can name.
	leastSlots, mostSlots = 1024, 9999
	// A slot that is given up rests, since its last requests may yet leave it connections to its former address.
	slotRest = 10 * time.Minute
)

var (
	// nowhere is the address of a slot that has never been used. Nothing is sent there, since the slot is disabled.
	nowhere = netip.MustParseAddrPort("127.0.0.1:1")
	// Nodes choose their own names, so a name is written into the file only as a comment without these.
	notInComment = regexp.MustCompile(`[^A-Za-z0-9._:-]+`)
)

// An endpoint is where a gateway listens.
type endpoint struct {
	address netip.AddrPort
	tls     bool
}

// A slot is one of the backend's servers. There are far more than gateways, so that machines come and go without a reload.
type slot struct {
	endpoint
	number    int
	inUse, up bool
	// age is how long it has been up, down or out of use.
	age time.Duration
	// refuses says that the gateway itself failed its last check, by a status or by a closed port.
	refuses bool
	// warm says that it needs no slow start.
	warm bool
	// machine is set once the slot is known to lead to it.
	machine string
	// state is its line of `show servers state`.
	state string
}

// parseSlots reads the answer to `show servers state`, and passes over the servers that are not slots.
func parseSlots(answer string) (slots []slot) {
	const name, address, operation, admin, age, check, port, tls = 3, 4, 5, 6, 9, 10, 18, 20
	const forcedMaintenance, closedPort, badStatus = 1, 8, 17
	for line := range strings.Lines(answer) {
		f := strings.Fields(line)
		if len(f) <= tls || f[name] != slotPrefix+strconv.Itoa(len(slots)+1) {
			continue
		}
		number := func(column int) int { n, _ := strconv.Atoi(f[column]); return n } // HAProxy prints only numbers there.
		ip, _ := netip.ParseAddr(f[address])                                         // An invalid one matches no gateway.
		slots = append(slots, slot{
			endpoint: endpoint{netip.AddrPortFrom(ip, uint16(number(port))), number(tls) == 1}, number: len(slots) + 1,
			inUse: number(admin)&forcedMaintenance == 0, up: number(operation) != 0, age: time.Duration(number(age)) * time.Second,
			refuses: number(check) == closedPort || number(check) == badStatus, state: strings.TrimSpace(line),
		})
	}
	return slots
}

func countTLS(slots []slot) (count int) {
	for _, s := range slots {
		if s.tls {
			count++
		}
	}
	return count
}

// seat gives each gateway a slot, and frees the others. It returns the commands that make HAProxy agree, or false if there are too few slots.
func seat(slots []slot, gateways []located) (commands []string, enough bool) {
	unseated, unknown := map[endpoint]string{}, false
	for _, g := range gateways {
		if g.address.IsValid() {
			unseated[g.endpoint] = g.machine
		} else {
			unknown = true
		}
	}
	command := func(s *slot, text string) {
		commands = append(commands, fmt.Sprintf("set server %s/%s%d %s", backend, slotPrefix, s.number, text))
	}
	for i := range slots {
		s := &slots[i]
		machine, wanted := unseated[s.endpoint]
		switch {
		case !s.inUse:
		case wanted:
			s.machine = machine
			delete(unseated, s.endpoint)
		case !unknown || !s.up: // A healthy slot may lead to a gateway whose name cannot be looked up just now.
			s.inUse, s.up, s.age = false, false, 0
			command(s, "state maint")
		}
	}
	for _, g := range gateways {
		if _, waits := unseated[g.endpoint]; !waits {
			continue
		}
		s := freeSlot(slots, g.endpoint)
		if s == nil {
			return nil, false
		}
		delete(unseated, g.endpoint)
		*s = slot{endpoint: g.endpoint, number: s.number, inUse: true, machine: g.machine}
		command(s, fmt.Sprintf("addr %s port %d", g.address.Addr(), g.address.Port()))
		command(s, "state ready")
		command(s, "health down") // It must pass a check first.
	}
	return commands, true
}

// byMachine returns each gateway's slot. Two share one if a machine that is still listed has left its address to another.
func byMachine(slots []slot, gateways []located) map[string]slot {
	at, slotOf := map[endpoint]slot{}, map[string]slot{}
	for _, s := range slots {
		if s.inUse {
			at[s.endpoint] = s
		}
	}
	for _, g := range gateways {
		if s, seated := at[g.endpoint]; seated {
			slotOf[g.machine] = s
		}
	}
	return slotOf
}

// freeSlot prefers the first that has rested, since HAProxy searches its servers in order for each request.
func freeSlot(slots []slot, e endpoint) (resting *slot) {
	for i := range slots {
		switch s := &slots[i]; {
		case s.inUse || s.tls != e.tls:
		case s.age > slotRest || s.address == nowhere || s.address == e.address:
			return s
		default:
			resting = cmp.Or(resting, s)
		}
	}
	return resting
}

// slotsFor returns unused slots, with room for twice as many gateways of each kind as there are.
func slotsFor(gateways []located) (slots []slot) {
	for _, tls := range []bool{true, false} {
		others := func(g located) bool { return g.tls != tls }
		if count := len(slices.DeleteFunc(slices.Clone(gateways), others)); count > 0 {
			for range min(max(leastSlots, 2*count), mostSlots-len(slots)) {
				slots = append(slots, slot{endpoint: endpoint{nowhere, tls}, number: len(slots) + 1})
			}
		}
	}
	return slots
}

// keepHealth gives new slots the state that their gateways had in the old ones.
func keepHealth(slots, old []slot) {
	for i, s := range slots {
		at := slices.IndexFunc(old, func(o slot) bool { return o.inUse && o.endpoint == s.endpoint })
		if s.inUse && at >= 0 {
			name := func(s slot) string { return fmt.Sprintf(" %s%d ", slotPrefix, s.number) }
			slots[i].state = strings.Replace(old[at].state, name(old[at]), name(s), 1)
		}
	}
}
