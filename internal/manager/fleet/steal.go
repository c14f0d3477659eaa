package fleet

import (
	"math"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// stealMemory is the time over which a report's stolen time fades. On real hosts the last second foretells the next
	// ones best, and a longer memory finds half as many of the slow round trips (journal/stalling-hosts.md).
	stealMemory = 1500 * time.Millisecond
	// assumedSeconds are taken to have been granted, so that a machine that is left nearly idle comes to be tried again.
	assumedSeconds = 0.1
)

func (n *node) noteSteal(report control.Report) {
	if report.Busy <= 1 && report.Stolen >= 0 && report.Stolen <= report.Busy { // which NaN is not
		kept, seconds := math.Exp(-float64(report.Elapsed)/float64(stealMemory)), report.Elapsed.Seconds()
		n.busy, n.stolen = kept*n.busy+float64(report.Busy)*seconds, kept*n.stolen+float64(report.Stolen)*seconds
	}
}

// Steal returns the part of the CPU that the machine has lately wanted which its hypervisor withheld.
// Unlike the stolen part of all its time, that does not fall when the machine is given less work.
func (n Node) Steal() float64 { return n.stolen / (n.busy + assumedSeconds) }
