package audit

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

var udp, tcp = headerHas(protocolAt, unix.IPPROTO_UDP), headerHas(protocolAt, unix.IPPROTO_TCP)

// These are offsets in a UDP header.
const udpLengthAt, udpChecksumAt, udpHeaderSize = 4, 6, 8

func udpField(offset uint32, op expr.CmpOp, value uint16) rule {
	return slices.Concat(udp, rule{
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: 2, DestRegister: 1},
		&expr.Cmp{Op: op, Register: 1, Data: []byte{byte(value >> 8), byte(value)}},
	})
}

// senders lists the members that use datagrams.
func (r *rig) senders() []*local.Member { return slices.Concat(r.Machines, r.stores()) }

func (r *rig) everyPath() []rule { return between("outwards", r.senders(), r.senders()) }

// startPadded is start, with calls of every size and two callers of Settle.
func startPadded(t *testing.T) *rig {
	r := start(t, "a", 1)
	r.Padded.Store(true)
	r.Settling.Store(true)
	return r
}

// disturb records a fault of the network, and runs meanwhile once that has met a packet.
// A connection whose calls all go as datagrams may be silent for a minute.
func (r *rig) disturb(f Fault, paths []rule, condition, action rule, meanwhile func()) {
	r.t.Helper()
	r.fault(f, func(*Fault) {
		met, lift := r.countingFilter(paths, condition, action)
		defer func() { r.logf("it met %d packets", lift()) }()
		for began := time.Now(); met() == 0; time.Sleep(5 * time.Millisecond) {
			if time.Since(began) > commandPatience {
				r.t.Fatalf("%q met no packet, so it shows nothing", f.Name)
			}
		}
		r.logf("it has met a packet")
		meanwhile()
	})
}

func lasting(d time.Duration) func() { return func() { time.Sleep(d) } }

// loseDatagrams may fail no request, since the connections still work.
func (r *rig) loseDatagrams(name string, paths []rule, condition rule, meanwhile func()) {
	r.t.Helper()
	r.disturb(Fault{Name: "lose " + name, Harmless: true}, paths, condition, drop, meanwhile)
	time.Sleep(4 * time.Second) // so that links return to datagrams before the next fault
}

// repeat sends some datagrams again, whole and damaged, up to 3 s after they have arrived.
// The copies have no UDP checksum, by which they are told from originals.
func (r *rig) repeat(percent int, meanwhile func()) {
	r.t.Helper()
	taps := map[netip.Addr]*net.IPConn{}
	for _, m := range r.senders() {
		taps[m.IP] = must.Have(net.ListenIP("ip4:udp", &net.IPAddr{IP: m.IP.AsSlice()}))(r.t)
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, tap := range taps {
		defer tap.Close()
		readers.Go(func() {
			for room := make([]byte, 1<<16); ; {
				size, from, err := tap.ReadFromIP(room)
				if err != nil {
					return
				}
				source, _ := netip.AddrFromSlice(from.IP.To4())
				original := room[udpChecksumAt]|room[udpChecksumAt+1] != 0
				if original && taps[source] != nil && rand.N(100) < percent {
					sendCopies(taps[source], slices.Clone(room[:size]), tap.LocalAddr())
				}
			}
		})
	}
	f := Fault{Name: fmt.Sprintf("repeat and damage %d%% of datagrams", percent), Harmless: true}
	r.disturb(f, r.everyPath(), udpField(udpChecksumAt, expr.CmpOpEq, 0), nil, meanwhile)
}

func sendCopies(from *net.IPConn, datagram []byte, to net.Addr) {
	clear(datagram[udpChecksumAt:udpHeaderSize])
	damaged := slices.Clone(datagram)
	damaged[udpHeaderSize+rand.N(len(damaged)-udpHeaderSize)] ^= 1 << rand.N(8)
	for within, datagram := range map[time.Duration][]byte{time.Millisecond: datagram, 20 * time.Millisecond: damaged, 3 * time.Second: datagram} {
		time.AfterFunc(rand.N(within), func() { _, _ = from.WriteTo(datagram, to) }) // the fault may have ended
	}
}

// limitMTU gives the paths to the cluster's members an MTU of 1,500 bytes. Links that are open
// keep their larger datagrams, which the kernel then cuts into fragments.
func (r *rig) limitMTU() {
	// Loopback would pass the datagrams of one write as a single large packet, which no wire does.
	must.Pass(r.t, run("ip", "link", "set", "lo", "gso_max_segs", "1"))
	for _, m := range r.Members() {
		// Without src, a client would come from the address of whichever gateway it calls, and its retries would be a stranger's.
		must.Pass(r.t, run("ip", "route", "add", "local", m.IP.String(), "dev", "lo", "table", "local", "src", "127.0.0.1", "mtu", "1500"))
	}
}

func TestDatagramsAreLost(t *testing.T) {
	r := startPadded(t)
	stop := r.keepReleasing()
	if testing.Short() {
		r.loseDatagrams("a tenth of datagrams", r.everyPath(), slices.Concat(udp, chance(10)), lasting(3*time.Second))
		r.repeat(100, lasting(4*time.Second))
		r.loseDatagrams("every datagram", r.everyPath(), udp, lasting(3*time.Second))
	} else {
		for _, percent := range []byte{1, 10, 50, 100} {
			r.loseDatagrams(fmt.Sprint(percent, "% of datagrams"), r.everyPath(), slices.Concat(udp, chance(percent)), lasting(10*time.Second))
		}
		for _, direction := range directions[1:] {
			leader := r.byRole(r.Shards[0])[:1]
			r.loseDatagrams("the shard leader's datagrams, "+direction, between(direction, leader, r.senders()), udp, lasting(5*time.Second))
			r.loseDatagrams("a machine's datagrams, "+direction, between(direction, r.Machines[:1], r.senders()), udp, lasting(5*time.Second))
		}
		r.loseDatagrams("the followers' receipts", between("outwards", r.byRole(r.Shards[0])[1:], r.Machines), udp, lasting(5*time.Second))
		// Probes are small, so they pass, and each link keeps returning to a path that loses its calls.
		r.loseDatagrams("datagrams of over 200 bytes", r.everyPath(), udpField(udpLengthAt, expr.CmpOpGt, 200), lasting(10*time.Second))
	}
	stop()
	r.finish()
}

// Late copies of a dead process's datagrams reach its successor on the same port.
func TestDatagramsAreRepeatedWhileMembersRestart(t *testing.T) {
	fullOnly(t)
	r := startPadded(t)
	stop := r.keepReleasing()
	r.repeat(100, func() {
		time.Sleep(5 * time.Second)
		r.loseDatagrams("3% of datagrams", r.everyPath(), slices.Concat(udp, chance(3)), lasting(5*time.Second))
		r.strikeEachReplica(r.Shards[0], []string{"kill", "restart"})
		r.restartMachine(r.Machines[0])
		r.strikeIn(func() {}, 0, "kill", r.Machines[1], time.Second)
		r.strikeIn(func() {}, 0, "pause", r.Machines[2], 2*time.Second)
	})
	stop()
	r.finish()
}

// Calls still arrive and run, while nothing can repair them, answer a ping or say goodbye.
func TestConnectionsAreCutWhileDatagramsPass(t *testing.T) {
	fullOnly(t)
	r := startPadded(t)
	stop := r.keepReleasing()
	for i, direction := range directions {
		leader := r.byRole(r.Shards[0])[:1]
		r.disturb(Fault{Name: "cut the shard leader's TCP to the machines, " + direction, Harmless: true},
			between(direction, leader, r.Machines), tcp, drop, lasting(5*time.Second))
		m := r.Machines[i : i+1]
		r.disturb(Fault{Name: "cut the TCP of " + m[0].Name + ", " + direction},
			between(direction, m, except(r.Members(), m...)), tcp, drop, lasting(longestLease+time.Second))
	}
	r.disturb(Fault{Name: "lose a twentieth of all packets"}, r.everyPath(), chance(5), drop, lasting(8*time.Second))
	stop()
	r.finish()
}

func TestDatagramsOnAnOrdinaryMTU(t *testing.T) {
	fullOnly(t)
	r := startPadded(t)
	r.fault(Fault{Name: "lower the MTU under open links", Harmless: true}, func(*Fault) {
		r.limitMTU()
		time.Sleep(5 * time.Second)
	})
	r.strikeEachReplica(r.Shards[0], []string{"restart"})
	for _, m := range r.Machines {
		r.restartMachine(m)
	}
	// Every link is new by now, so its datagrams must fit a packet.
	const moreFragments = 0x20
	fragments := r.filter(r.everyPath(), slices.Concat(udp, headerHas(flagsAt, moreFragments)), nil)
	stop := r.keepReleasing()
	r.disturb(Fault{Name: "count full datagrams", Harmless: true}, r.everyPath(), udpField(udpLengthAt, expr.CmpOpGt, 1400), nil, lasting(5*time.Second))
	r.loseDatagrams("3% of datagrams", r.everyPath(), slices.Concat(udp, chance(3)), lasting(10*time.Second))
	r.repeat(30, lasting(10*time.Second))
	if n := fragments(); n > 0 {
		t.Errorf("%d datagrams were too large for their path", n)
	}
	stop()
	r.finish()
}
