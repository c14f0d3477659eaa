// Package budget gives a node one allowance of CPU for all the work that no request waits for:
// fetching a binary, starting a version, filling the reserve of memory, and ending a version.
//
// A low priority would not hide that work. A container's or a hypervisor's quota counts it too,
// and then stops the whole machine for tens of milliseconds. So every kind of work says what it
// has spent, and all of them rest while the node is in debt.
//
// The allowance is a small part of the spare CPU. It falls when requests queue for longer than
// usual, and is nothing while the machine is overloaded. Nothing raises it as time passes, since
// a rollout may be delayed and a request may not.
package budget

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
)

const (
	// sampleEvery is the least time between samples, and so the longest rest before asking again.
	sampleEvery = 200 * time.Millisecond
	// Work rests once it owes leastDebt, since requests queue behind what it does between two rests.
	// Work that cannot rest runs up no more than mostDebt.
	leastDebt, mostDebt = 500 * time.Microsecond, 100 * time.Millisecond
	// mostCredit is kept for work that has overslept its rest.
	mostCredit = 500 * time.Microsecond
	// No request queues behind work in the idle class, which therefore owes only one part in idleDiscount
	// of its CPU. It is not free, since a quota counts it.
	idleDiscount = 2
	// A machine with under leastIdle left over counts as full.
	leastIdle = 0.05
	// Work counts as slowed for slowedHold after it has had to rest, for slowRest of the time, on under slowShare
	// of the machine. Work that mostly waits for something else rests only now and then.
	slowRest, slowShare, slowedHold = 0.25, 0.5, 5 * time.Second
)

// Budget is one node's allowance. It has no goroutine, and takes samples as it is used.
type Budget struct {
	sample func() Sample

	urgent atomic.Bool

	mu     sync.Mutex
	policy policy
	// spent is the CPU that work has used since sampled.
	sampled time.Time
	spent   time.Duration
	// As of settled, share is the cores that work may use, and owed the CPU that it has used
	// beyond that. Resting lasts until all of that is paid.
	share    float64
	owed     time.Duration
	settled  time.Time
	resting  bool
	slowedAt time.Time
	// restedPart is the recent part of the time in which work has rested, as of sampled, when allRested was restedBefore.
	restedPart   float64
	restedBefore time.Duration
	// allSpent and allRested only rise.
	allSpent, allRested time.Duration
}

// New returns the budget of a machine that was given some of its host's cores. Sample must
// return what has happened since its last call, and must not use the budget.
func New(cores, hostCores float64, sample func() Sample) *Budget {
	now := time.Now()
	p := policy{cores: cores, hostCores: max(hostCores, cores), usualSpare: 1, quietFor: quietTime}
	return &Budget{sample: sample, policy: p, share: cores, sampled: now, settled: now}
}

// SetUrgent says whether the work must get done even on an overloaded machine. It never blocks.
func (b *Budget) SetUrgent(urgent bool) { b.urgent.Store(urgent) }

// Spend charges the CPU that some work has used.
func (b *Budget) Spend(cpu time.Duration) { b.spend(cpu, cpu) }

// SpendIdle is Spend for work in the kernel's idle class.
func (b *Budget) SpendIdle(cpu time.Duration) { b.spend(cpu, cpu/idleDiscount) }

func (b *Budget) spend(cpu, price time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent += cpu
	b.allSpent += cpu
	b.owed += price
	b.settle()
}

// Rest returns 0 if work may go on, or else how soon to ask again.
func (b *Budget) Rest() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settle()
	if !b.resting {
		return 0
	}
	if b.share < slowShare*b.policy.owned() && b.restedPart >= slowRest {
		b.slowedAt = b.settled
	}
	if b.owed.Seconds() >= b.share*sampleEvery.Seconds() {
		return sampleEvery
	}
	return max(time.Duration(float64(b.owed)/b.share), time.Millisecond)
}

// Wait returns once work may go on, or ctx ends.
func (b *Budget) Wait(ctx context.Context) {
	for rest := b.Rest(); rest > 0 && sleep.For(ctx, rest); {
		rest = b.Rest()
	}
}

// State reports whether work has lately been held to a small share, and whether the machine is
// overloaded. It should be called about once a second, so that the usual queueing is known.
func (b *Budget) State() (slowed, overloaded bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settle()
	return b.settled.Sub(b.slowedAt) < slowedHold, b.policy.overloadedFor > 0
}

// Totals returns the CPU that work has used so far, and the time for which it has had to rest.
func (b *Budget) Totals() (cpu, rested time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.allSpent, b.allRested
}

// IdleSuffices reports whether there are requests to protect, and CPU is left over once they,
// other programs and the work itself have had theirs. Otherwise work that waited for idle CPU could starve.
func (b *Budget) IdleSuffices() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settle()
	leftOver := b.policy.spare() - b.policy.working/b.policy.cores
	return b.policy.quietFor < quietTime && leftOver >= leastIdle && !b.urgent.Load()
}

func (b *Budget) settle() {
	now := time.Now()
	paid := time.Duration(b.share * float64(now.Sub(b.settled)))
	switch {
	case b.resting && (b.share == 0 || paid <= b.owed):
		b.allRested += now.Sub(b.settled)
	case b.resting:
		b.allRested += time.Duration(float64(b.owed) / b.share)
	}
	b.owed, b.settled = min(max(b.owed-paid, -mostCredit), mostDebt), now
	if elapsed := now.Sub(b.sampled); elapsed >= sampleEvery {
		b.policy.observe(b.sample(), elapsed, b.spent)
		part := (b.allRested - b.restedBefore).Seconds() / elapsed.Seconds()
		b.restedPart = part + (b.restedPart-part)*math.Exp(-elapsed.Seconds()/recentTime.Seconds())
		b.sampled, b.spent, b.restedBefore = now, 0, b.allRested
	}
	b.share = b.policy.share(b.urgent.Load())
	if b.share >= b.policy.cores {
		b.owed = 0
	}
	b.resting = b.share == 0 || b.owed >= leastDebt || b.resting && b.owed > 0
}
