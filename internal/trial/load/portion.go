package load

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/placewell/placewell/internal/trial/workload"
)

const (
	reportEvery = 250 * time.Millisecond
	// A mean lag of easyLag is a strain of 1. So is the loss of easySteal of the CPU that the host wanted, which shows sooner.
	easyLag, easySteal = 3 * time.Millisecond, 0.2
	// assumedSeconds of CPU are taken to have been granted, so that one stolen tick of an idle host means little.
	assumedSeconds = 0.1
	// strainKept is what a report keeps of the one before, since a host's bad spell lasts for seconds.
	strainKept = 0.93
)

// portion is how many equal shares of the traffic a host sends. It starts at 1.
type portion struct {
	extra atomic.Uint64 // the bits of the portion less 1

	mu   sync.Mutex
	lag  time.Duration
	sent int
}

func (p *portion) get() float64 { return 1 + math.Float64frombits(p.extra.Load()) }

func (p *portion) noteLag(lag time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lag, p.sent = p.lag+lag, p.sent+1
}

// meanLag is of the requests since its last call.
func (p *portion) meanLag() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	mean := p.lag / time.Duration(max(p.sent, 1))
	p.lag, p.sent = 0, 0
	return mean
}

// readSteal returns the seconds of CPU that a hypervisor has withheld from this host, and those that the host has wanted.
func readSteal() (stolen, wanted float64) {
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat() // Without it, the lag has to do.
	t := stat.CPUTotal
	return t.Steal, t.Steal + t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ
}

// follow trades the host's strain for its portion until ctx ends. It keeps the last one while ask fails.
func (p *portion) follow(ctx context.Context, steal func() (stolen, wanted float64), ask func(context.Context, float64) (float64, error)) {
	stolen, wanted := steal()
	for strain := 0.0; sleep(ctx, reportEvery); {
		stolenBefore, wantedBefore := stolen, wanted
		stolen, wanted = steal()
		lost := (stolen - stolenBefore) / (max(wanted-wantedBefore, 0) + assumedSeconds)
		strain = max(strainKept*strain, float64(p.meanLag())/float64(easyLag), lost/easySteal)
		if share, err := ask(ctx, strain); err == nil {
			p.extra.Store(math.Float64bits(share - 1))
		}
	}
}

// FellShort reports whether fewer requests were sent than the hosts' portions and chance can explain, for that rate at load 1.
func FellShort(w *workload.Workload, rate float64, sent int64) bool {
	due := Due(w, rate)
	return float64(sent) < 0.995*due-6*math.Sqrt(due)
}
