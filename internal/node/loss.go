package node

import (
	"github.com/prometheus/procfs"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/datagram"
)

// leastLost is how many packets of one kind must go astray in one report before that counts as loss.
const leastLost = 8

// segments counts the node's own datagrams and the host's TCP segments. They are judged apart,
// since links turn from one to the other under loss, and either may be a small part of the whole.
type segments struct{ datagrams, tcp packetCounts }

type packetCounts struct{ all, lost float64 }

func countSegments() segments {
	all, lost := datagram.Counts()
	return segments{datagrams: packetCounts{float64(all), float64(lost)}, tcp: countTCP()}
}

// countTCP takes as lost the segments that were sent again or arrived after a gap. It leaves out those that
// the peer turned out to have, which a stall causes. It returns zero on a system that keeps no such counts.
func countTCP() packetCounts {
	self, err := procfs.Self()
	if err != nil {
		return packetCounts{}
	}
	snmp, _ := self.Snmp() // a counter that cannot be read is nil
	netstat, _ := self.Netstat()
	if snmp.InSegs == nil || snmp.OutSegs == nil || snmp.RetransSegs == nil || netstat.TCPOFOQueue == nil || netstat.TCPDSACKRecv == nil {
		return packetCounts{}
	}
	return packetCounts{all: *snmp.InSegs + *snmp.OutSegs, lost: *snmp.RetransSegs + *netstat.TCPOFOQueue - *netstat.TCPDSACKRecv}
}

// lossSince returns the part of the packets since before that were lost, for the kind that fared worse.
func (s segments) lossSince(before segments) float32 {
	return max(s.datagrams.lossSince(before.datagrams), s.tcp.lossSince(before.tcp))
}

func (c packetCounts) since(before packetCounts) control.Packets {
	return control.Packets{All: float32(c.all - before.all), Lost: float32(c.lost - before.lost)}
}

func (c packetCounts) lossSince(before packetCounts) float32 {
	if c.lost-before.lost < leastLost || c.all <= before.all {
		return 0
	}
	return float32(min((c.lost-before.lost)/(c.all-before.all), 1))
}
