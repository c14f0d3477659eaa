package reserve

import (
	"context"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/cores"
	"github.com/placewell/placewell/internal/base/sleep"
)

const (
	// The reserve is filled for a stint, and then rests so as to keep to its share of a core.
	stint = time.Millisecond
	// A huge page that the hypervisor must supply stops its core for about 7 ms, and nothing can
	// interrupt that. So unless this much of the machine is spare, such memory is taken in small pages.
	mostlyIdle = 0.7
	// Blocks that the kernel has discarded are looked for, and replaced, after a pause that doubles
	// between these bounds while any are found. A container that is too small loses some every time.
	firstAudit, lastAudit = 5 * time.Second, 10 * time.Minute
)

// Config describes a machine.
type Config struct {
	Cores float64
	// Limit is the most bytes that one version should hold.
	Limit int64
	// Usage returns what the processes hold now.
	Usage func() Usage
	// CPU returns the time that the machine has been busy so far.
	CPU func() time.Duration
}

// Keeper holds a machine's reserve.
type Keeper struct {
	config   Config
	expected chan struct{}
	// held and peak are published for other goroutines.
	held, peak atomic.Int64
}

// New returns a keeper that holds nothing until it runs.
func New(config Config) *Keeper { return &Keeper{config: config, expected: make(chan struct{}, 1)} }

// Expect says that a process is about to grow. It never blocks.
func (k *Keeper) Expect() { sleep.Wake(k.expected) }

// Held returns the size of the reserve, with any pages that the kernel has lately discarded.
func (k *Keeper) Held() int64 { return k.held.Load() }

// VersionSize returns the bytes that a version has lately held on this machine.
func (k *Keeper) VersionSize() int64 { return k.peak.Load() }

// Run keeps the reserve until ctx ends, and then frees it.
func (k *Keeper) Run(ctx context.Context) {
	if err := k.keep(ctx); err != nil {
		slog.Info("no memory is kept ready for rollouts", "cause", err)
	}
	k.held.Store(0)
}

func (k *Keeper) keep(ctx context.Context) error {
	p := policy{limit: k.config.Limit, lead: min(leadPerCore*int64(math.Ceil(k.config.Cores)), mostLead)}
	blocks, err := mapBlocks(2*p.limit + slack)
	if err != nil {
		return err
	}
	defer blocks.unmap()
	spare := cores.Spare{Cores: k.config.Cores, Busy: k.config.CPU}
	var (
		filledAt time.Time     // when the last stint began
		used     time.Duration // the CPU that it took
		idle     float64       // the part of the machine that was spare then
	)
	audits := sleep.Backoff{First: firstAudit, Longest: lastAudit}
	auditAt := time.Now().Add(audits.Next())
	for {
		now, usage := time.Now(), k.config.Usage()
		if !now.Before(auditAt) {
			if blocks.forgetDiscarded() {
				p.reported = true
			} else {
				audits.Reset()
			}
			auditAt = now.Add(audits.Next())
		}
		t := p.decide(now, usage, blocks.size())
		blocks.shrink(t.most)
		rest := func() time.Duration {
			return time.Duration(float64(used)/fillShare(idle, t.fresh)) - time.Since(filledAt)
		}
		if before := blocks.size(); before < t.least && hasFreeMemory() {
			if rest() <= 0 {
				small := !t.fresh && idle < mostlyIdle
				if used, err = blocks.grow(t.least, stint, small); err != nil {
					return err
				}
				if t.fresh {
					p.took(blocks.size()-before, used)
				}
				filledAt, idle = now, spare.After(now, used)/k.config.Cores
			}
			t.next = min(t.next, rest())
		}
		k.held.Store(blocks.size())
		k.peak.Store(p.peak)
		select {
		case <-time.After(t.next):
		case <-k.expected:
			p.grewAt = time.Now()
		case <-ctx.Done():
			return nil
		}
	}
}
