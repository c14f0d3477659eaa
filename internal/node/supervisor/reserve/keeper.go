package reserve

import (
	"context"
	"log/slog"
	"math"
	"sync"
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
	config Config
	// changed wakes the keeper, and expected and stopped say why.
	changed           chan struct{}
	expected, stopped atomic.Bool
	// held and peak are published for other goroutines.
	held, peak atomic.Int64

	// mu is held around Config.Usage.
	mu      sync.Mutex
	policy  policy
	blocks  *blocks // nil unless it runs
	audits  sleep.Backoff
	auditAt time.Time
}

// New returns a keeper that holds nothing until it runs.
func New(config Config) *Keeper {
	lead := min(leadPerCore*int64(math.Ceil(config.Cores)), mostLead)
	return &Keeper{
		config: config, changed: make(chan struct{}, 1), policy: policy{limit: config.Limit, lead: lead},
		audits: sleep.Backoff{First: firstAudit, Longest: lastAudit},
	}
}

// Expect says that a process may be about to grow without asking. It never blocks.
func (k *Keeper) Expect() {
	k.expected.Store(true)
	sleep.Wake(k.changed)
}

// SetStopped says whether the processes that may be growing are stopped. It never blocks.
func (k *Keeper) SetStopped(stopped bool) {
	if k.stopped.Swap(stopped) != stopped {
		sleep.Wake(k.changed)
	}
}

// Give frees bytes for a process that will take them at once.
func (k *Keeper) Give(bytes int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.blocks != nil {
		k.blocks.shrink(max(k.blocks.size()-bytes, 0))
		k.policy.gave(time.Now(), bytes)
	}
}

// TakeBack takes the pages that a process has just freed.
func (k *Keeper) TakeBack() {
	_, _ = k.look() // Run meets any error too.
}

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
	blocks, err := mapBlocks(2*k.config.Limit + slack)
	if err != nil {
		return err
	}
	defer blocks.unmap()
	k.setBlocks(blocks)
	defer k.setBlocks(nil)
	for {
		next, err := k.look()
		if err != nil || !sleep.AtMost(ctx, next, k.changed) {
			return err
		}
	}
}

func (k *Keeper) setBlocks(b *blocks) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.blocks = b
}

// look resizes the reserve for what the processes now hold, and returns how soon to look again.
func (k *Keeper) look() (next time.Duration, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.blocks == nil {
		return 0, nil
	}
	now, usage := time.Now(), k.config.Usage()
	k.audit(now)
	k.policy.setStopped(now, k.stopped.Load())
	if k.expected.Swap(false) {
		k.policy.grewAt = now
	}
	t := k.policy.decide(now, usage, k.blocks.size())
	k.blocks.shrink(t.most)
	rest := t.next
	if k.blocks.size() < t.least && hasFreeMemory() {
		rest, err = k.fill(k.blocks, &k.policy, t)
	}
	k.held.Store(k.blocks.size())
	k.peak.Store(k.policy.peak)
	return min(t.next, rest), err
}

// audit forgets the blocks that the kernel has discarded, if it is time to.
func (k *Keeper) audit(now time.Time) {
	if now.Before(k.auditAt) {
		return
	}
	if k.blocks.forgetDiscarded() {
		k.policy.reported = true
	} else {
		k.audits.Reset()
	}
	k.auditAt = now.Add(k.audits.Next())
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
