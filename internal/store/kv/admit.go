package kv

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
)

// While a shard has a standing queue, its clients pace the work that has not begun, and never that which finishes other work.
// The shard itself refuses only what it has no memory for, since a refusal would cost it as many packets as the write. All its clients see
// the same queue, so they need no agreement. Priority is only a different aim: a lower one has stopped before a higher one is paced.

// A Priority is that of a route, as in control.Route, or else Background.
type Priority int

// The priorities.
const (
	Background Priority = iota - 2 // jobs, the claims of tasks, and copies of requests
	Sheddable
	Normal
	Critical
)

// queueAim returns the queue at which work is paced. That of Critical work leaves a transaction most of its time.
// That of Normal work is not far below, since a client would rather wait so long than be refused.
func (p Priority) queueAim() time.Duration {
	return [...]time.Duration{50, 100, 250, 350}[p.index()] * time.Millisecond
}

const (
	// A request waits up to maxHold for its turn, and an operation up to maxYield.
	maxHold, maxYield = 500 * time.Millisecond, 2 * time.Second
	// A request is refused only once the standing queue has stayed over its aim for proofTime.
	proofTime = 500 * time.Millisecond
	// A queue of twice its aim lowers the rate's logarithm by proportionalGain at once, and by 1 more in integralTime.
	proportionalGain = 0.8
	integralTime     = 4 * time.Second
	// A limit rises by a factor of e in recoveryTime once the shard answers within quickDelay.
	recoveryTime = 500 * time.Millisecond
	quickDelay   = 20 * time.Millisecond
	// leastShare of its usual rate is always admitted, so a limit can soon rise again.
	leastShare = 1.0 / 16
	// Turns that have to wait begin together, every turnGrain. Spread evenly, they would share no packets, and so cost more than before.
	turnGrain = 100 * time.Millisecond
	// usualTime is that over which the usual rate is measured.
	usualTime = 2 * time.Second
)

// ErrBusy refuses work that has not begun, since its shard has a long queue. No error whose outcome is unknown matches it.
var ErrBusy = outcome.Refused("the shard of the store has a long queue")

// An Admitter is a Store that paces new work.
type Admitter interface {
	// Reserve returns how long work must wait for its turn at the shard of a slot. It gives no turn that is further off than limit.
	Reserve(slot int, p Priority, limit time.Duration) (wait time.Duration, given bool)
}

// Reserve is that of an Admitter. Any other store has no queue.
func Reserve(s Store, slot int, p Priority, limit time.Duration) (wait time.Duration, given bool) {
	if admitter, ok := s.(Admitter); ok {
		return admitter.Reserve(slot, p, limit)
	}
	return 0, true
}

// Admit returns nil once a request may begin at the shards of some keys. It leaves the request most of its time. Its error is ErrBusy.
func Admit(ctx context.Context, s Store, p Priority, keys ...Key) error {
	wait, spare := time.Duration(0), maxHold+turnGrain
	if deadline, ok := ctx.Deadline(); ok {
		spare = max(time.Until(deadline)/4, 0)
	}
	for _, key := range keys {
		turn, given := Reserve(s, key.Slot(), p, min(maxHold, spare))
		if wait = max(wait, min(turn, spare)); !given {
			return ErrBusy
		}
	}
	if wait > 0 && !sleep.For(ctx, wait) {
		return ErrBusy
	}
	return nil
}

// Yield delays an operation that holds no lock, if its priority is below Normal. It refuses nothing, since its caller has begun.
func Yield(ctx context.Context, s Store, slot int, p Priority) (waited time.Duration) {
	if p >= Normal {
		return 0
	}
	if waited, _ = Reserve(s, slot, p, maxYield); waited > 0 {
		sleep.For(ctx, waited) // The operation tells if ctx has ended.
	}
	return waited
}

// PriorityKey is that of the Priority of a context's work.
type PriorityKey struct{}

// PriorityOf returns Normal for a context that has none.
func PriorityOf(ctx context.Context) Priority {
	p, _ := ctx.Value(PriorityKey{}).(Priority)
	return p
}

var boxedPriorities = [...]any{Background, Sheddable, Normal, Critical}

// Value returns p for a context's Value method, which must not allocate.
func (p Priority) Value() any { return boxedPriorities[p.index()] }

func (p Priority) index() int { return int(min(max(p, Background), Critical) - Background) }

// Reserve implements Admitter.
func (c *Client) Reserve(slot int, p Priority, limit time.Duration) (wait time.Duration, given bool) {
	r := c.routes.Load()
	if len(r.links) == 0 {
		return 0, true
	}
	l, now := r.links[r.shardOf(slot)], time.Now()
	if l.crowding[p.index()].lasts(now) {
		return min(limit, proofTime), false
	}
	q := l.writeDelay.queue(now)
	if reads := l.readDelay.queue(now); reads.standing > q.standing || q == (queueLength{}) {
		q = reads
	}
	return l.pacers[p.index()].reserve(now, q, p, limit)
}

// A pacer limits the rate of one priority's work at one shard. It is a proportional-integral controller of the rate's
// logarithm. Without the first part it would swing, since the retries that have gathered fill any limit at once.
type pacer struct {
	mu sync.Mutex
	// These are in a second. Usual is the rate before there was a limit. Limit is the rate while the queue is at its aim, or 0.
	usual, limit float64
	// last is when work last came, turn is the latest that was given, and heldAt is when the limit last delayed any.
	last, turn, heldAt time.Time
	// base is the shard's delay without a queue.
	base time.Duration
	// overAt is since when the standing queue has been over its aim, or zero. Proved is set from proofTime after that until the limit ends.
	overAt time.Time
	proved bool
}

// reserve is Admitter.Reserve. If it gives no turn, the wait is the limit.
func (p *pacer) reserve(now time.Time, q queueLength, priority Priority, limit time.Duration) (wait time.Duration, given bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	aim, previous := priority.queueAim(), p.last
	passed := max(now.Sub(previous), 0).Seconds()
	p.last = now
	if p.limit == 0 {
		p.usual = p.usual*math.Exp(-passed/usualTime.Seconds()) + 1/usualTime.Seconds()
		if q.standing <= aim && q.last <= 2*aim { // A queue that grows fast cannot wait to be proved.
			return 0, true
		}
		p.limit, p.heldAt, p.turn, passed = p.usual, now, previous, 0
		p.base, p.overAt, p.proved = q.base, time.Time{}, false
	}
	switch {
	case q.standing <= aim:
		p.overAt = time.Time{}
	case p.overAt.IsZero():
		p.overAt = now
	case now.Sub(p.overAt) >= proofTime:
		p.proved = true
	}
	// A queue that is held steady soon passes for the base delay. Work that can wait believes that only once it has all but stopped.
	if priority >= Normal || q.base < p.base || p.limit <= p.usual*leastShare {
		p.base = q.base
	}
	room := max(1-float64(q.last+q.base-p.base)/float64(aim), -4)
	switch step := min(passed, usualTime.Seconds()); {
	case room > 0 && now.Sub(p.heldAt) > usualTime:
		p.limit = 0
		return 0, true
	case q.base+q.standing < quickDelay && room > 0.75:
		p.limit *= math.Exp(step / recoveryTime.Seconds())
	case room > 0 && now.Sub(p.turn).Seconds()*p.limit > 2: // A limit that is not reached does not rise.
	default:
		p.limit = max(p.limit*math.Exp(room*step/integralTime.Seconds()), p.usual*leastShare)
	}
	rate := max(p.limit*math.Exp(room*proportionalGain), p.usual*leastShare)
	if wait = max(p.turn.Sub(now)+time.Duration(float64(time.Second)/rate), 0); wait > aim/2 {
		p.heldAt = now
	}
	if wait > limit {
		// One late answer starts a limit too, as after a stall. Until the queue is proved, a request only waits as long as it may.
		return limit, !p.proved && priority > Background
	}
	if p.turn = now.Add(wait); wait > 0 {
		wait = p.turn.Truncate(turnGrain).Add(turnGrain).Sub(now)
	}
	return wait, true
}
