package fleet

import (
	"math"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// lossMemory is the time over which a report's packets fade.
	lossMemory = 10 * time.Second
	// mostLoss bounds the share of one report's packets that count as lost, so that a short outage is not taken for loss.
	mostLoss = 0.02
	// assumedPackets are taken to have arrived, so that a node with no traffic comes to have no loss.
	assumedPackets = 100
	// fewLost packets may go astray by chance, as when connections open and close.
	fewLost = 3
)

func (n *node) notePackets(report control.Report) {
	kept := float32(math.Exp(-float64(report.Elapsed) / float64(lossMemory)))
	for kind, p := range [...]control.Packets{report.Datagrams, report.Segments} {
		sum := &n.packets[kind]
		sum.All = kept*sum.All + max(p.All, 0)
		// Lost is negative if segments that an earlier report counted have turned out to be duplicates.
		sum.Lost = max(kept*sum.Lost+min(p.Lost, mostLoss*p.All+1), 0)
	}
}

// RecentLoss returns the shares of its datagrams and of its TCP segments that the node has lately lost.
// Unlike Loss, it shows a steady loss even among the few packets of an idle node.
func (n Node) RecentLoss() (shares [2]float64) {
	for kind, p := range n.packets {
		shares[kind] = float64(p.Lost / (p.All + assumedPackets))
	}
	return shares
}

// RareLoss reports, for each share of RecentLoss, whether it comes from too few packets to prove anything.
func (n Node) RareLoss() [2]bool {
	return [2]bool{n.packets[0].Lost < fewLost, n.packets[1].Lost < fewLost}
}
