package reserve

import (
	"context"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/node/supervisor/budget"
)

const (
	// The reserve is filled for a stint at a time. Pages that have just been freed are cheap only until
	// they are reported, so they do not wait for the budget, and requests get freshRest between stints.
	stint, freshRest = time.Millisecond, 3 * time.Millisecond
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
	// Budget is charged for filling the reserve.
	Budget *budget.Budget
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
		if blocks.size() < t.least && hasFreeMemory() {
			rest, err := k.fill(blocks, &p, t)
			if err != nil {
				return err
			}
			t.next = min(t.next, rest)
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

// fill adds to the reserve for one stint, if it may, and returns how long to rest.
func (k *Keeper) fill(blocks *blocks, p *policy, t target) (rest time.Duration, _ error) {
	if !t.fresh {
		if rest := k.config.Budget.Rest(); rest > 0 {
			return rest, nil
		}
	}
	before := blocks.size()
	used, err := blocks.grow(t.least, stint)
	k.config.Budget.Spend(used)
	if !t.fresh {
		return 0, err
	}
	p.took(blocks.size()-before, used)
	if blocks.size() >= t.least {
		return t.next, err
	}
	return freshRest, err
}
