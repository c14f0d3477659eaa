package node

import "github.com/prometheus/procfs"

// leastLost is how many segments must go astray in one report before that counts as loss.
const leastLost = 10

// segments counts the host's TCP segments, and those that were sent again or arrived after a gap.
type segments struct{ all, lost float64 }

// countSegments returns zero on a system that keeps no such counts.
func countSegments() segments {
	self, err := procfs.Self()
	if err != nil {
		return segments{}
	}
	snmp, _ := self.Snmp() // a counter that cannot be read is nil
	netstat, _ := self.Netstat()
	if snmp.InSegs == nil || snmp.OutSegs == nil || snmp.RetransSegs == nil || netstat.TCPOFOQueue == nil {
		return segments{}
	}
	return segments{all: *snmp.InSegs + *snmp.OutSegs, lost: *snmp.RetransSegs + *netstat.TCPOFOQueue}
}

// lossSince returns the part of the segments since before that were lost.
func (s segments) lossSince(before segments) float32 {
	if s.lost-before.lost < leastLost || s.all <= before.all {
		return 0
	}
	return float32(min((s.lost-before.lost)/(s.all-before.all), 1))
}
