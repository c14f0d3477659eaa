// Package reserve keeps the memory that a rollout needs ready between rollouts.
//
// A hypervisor takes back the pages that its guest has left free for a few seconds, and
// supplying them again costs the guest about 3 s of CPU for each GiB. So the node holds
// whatever of two versions' memory is not in use. It frees pages just before a process
// takes them, and takes them back as soon as a process has freed them. The kernel hands
// out the page that was freed last, so the hypervisor never sees them free.
//
// The kernel may discard any page of the reserve at any time, with no I/O, so the reserve
// is never the reason that anything runs out of memory.
package reserve

import "time"

const (
	// blockSize is the size of a huge page where a page is 4 KiB.
	blockSize = 2 << 20
	// leastVersion is the smallest version for which a reserve is worth keeping.
	leastVersion = 128 << 20
	// A version is taken to need the most that it has held within about peakTime.
	peakTime = 5 * time.Minute
	// leadPerCore is what a process can touch between two looks. That much is left free
	// while a process grows, and for leadTime after it last did or was expected to.
	leadPerCore, mostLead, leadTime = 64 << 20, 256 << 20, 400 * time.Millisecond
	// pacedLead is enough for a process that prefaults its heap, and twice as much is left each time that it is not.
	// The lead should be small, since a hypervisor stalls the network for as long as it takes to discard it.
	pacedLead = 12 << 20
	// reportingDelay is how long Linux leaves free pages before it tells the hypervisor of them.
	reportingDelay = 2 * time.Second
	// slack is how far a heap may swing without the reserve following it.
	slack = 32 << 20
	// The processes are looked at this often: when one has just grown, for the rest of
	// leadTime, while any may grow, and otherwise.
	growingEvery  = 3 * time.Millisecond
	leadingEvery  = 12 * time.Millisecond
	changingEvery = 50 * time.Millisecond
	steadyEvery   = time.Second
)

// Usage is what a machine's processes hold, in bytes.
type Usage struct {
	// Largest is the most that one version holds, and Total what all do.
	Largest, Total int64
	// Changing is set during a rollout, and while a module starts or stops.
	Changing bool
	// Paced is set during a rollout, when a process that grows should be doing so at an even pace.
	Paced bool
}

// policy decides how large the reserve should be. It is pure.
type policy struct {
	// limit is the most that is reserved for one version.
	limit, lead int64
	// outrun counts how often a paced process has used up its lead, since it began to grow.
	outrun int
	// peak is what a version needs. It stands still during a rollout, so that whatever green takes comes
	// out of the reserve. It follows a first version as that starts, when the machine is likely to be idle.
	peak   int64
	peakAt time.Time
	// total is what the processes held when that last changed by half a block.
	total                    int64
	grewAt, shrankAt, gaveAt time.Time
	// backed is what the processes and the reserve hold, plus what either has just freed.
	backed int64
	// slowBlocks counts the blocks in a row that the hypervisor had to supply.
	slowBlocks int
	// reported is set when backed is known to be too high.
	reported bool
	// stoppedAt is when the processes were last seen to be stopped, or zero while they run.
	stoppedAt time.Time
}

// A target is what the keeper should do until it next looks.
type target struct {
	// The reserve should hold from least to most bytes.
	least, most int64
	// fresh is set if there are free pages that the hypervisor has not yet been told of.
	fresh bool
	next  time.Duration
}

// setStopped keeps leadTime from running while the processes are stopped. One that
// takes memory as it goes on must find some free, however long it has rested.
func (p *policy) setStopped(now time.Time, stopped bool) {
	if !p.stoppedAt.IsZero() && p.stoppedAt.Sub(p.grewAt) < leadTime {
		p.grewAt = p.grewAt.Add(now.Sub(p.stoppedAt))
	}
	p.stoppedAt = time.Time{}
	if stopped {
		p.stoppedAt = now
	}
}

// gave notes that bytes were freed for a process that asked. They count as its own at
// once, so that they are not taken back before it has run, and their growth needs no lead.
func (p *policy) gave(now time.Time, bytes int64) { p.total, p.gaveAt = p.total+bytes, now }

func (p *policy) decide(now time.Time, u Usage, held int64) target {
	if now.Sub(p.gaveAt) < reportingDelay {
		u.Total = max(u.Total, p.total)
	}
	if !u.Paced && u.Largest >= p.peak || !u.Changing && now.Sub(p.peakAt) > peakTime {
		p.peak, p.peakAt = min(u.Largest, p.limit), now
	}
	if now.Sub(p.grewAt) >= leadTime {
		p.outrun = 0
	}
	if u.Total-p.total >= p.leadFor(u) && p.leadFor(u) < p.lead {
		p.outrun++
	}
	switch {
	case u.Total >= p.total+blockSize/2:
		p.total, p.grewAt = u.Total, now
	case u.Total <= p.total-blockSize/2:
		p.total, p.shrankAt = u.Total, now
	}
	if p.peak < leastVersion {
		return target{next: steadyEvery}
	}
	growing := u.Changing && now.Sub(p.grewAt) < leadTime
	switch {
	case p.reported || min(now.Sub(p.shrankAt), now.Sub(p.grewAt)) >= reportingDelay:
		p.backed, p.reported = u.Total+held, false
	case !growing:
		p.backed = max(p.backed, u.Total+held)
	}
	p.backed = min(p.backed, 2*p.peak+slack)
	t := target{most: 2*p.peak + slack - u.Total, fresh: u.Total+held <= p.backed-blockSize, next: steadyEvery}
	switch {
	case !p.stoppedAt.IsZero():
		t.next = changingEvery
	case growing && now.Equal(p.grewAt) && (!u.Paced || p.outrun > 0):
		t.next = growingEvery
	case growing:
		t.next = leadingEvery
	case u.Changing:
		t.next = changingEvery
	}
	if growing {
		// A reserve that is short is spent first, so that none of it goes unused.
		t.most = p.backed - p.leadFor(u) - u.Total
	}
	t.least = t.most - slack
	if u.Paced {
		// Pages that the hypervisor must supply can wait until the machine has less to do.
		t.least = min(t.least, p.backed-u.Total)
	}
	if u.Changing && !growing && now.Sub(p.shrankAt) < leadTime {
		// Whatever is free when the kernel next reports is lost, so a process that is shrinking is followed with no slack.
		t.least = min(t.most-blockSize, p.backed-u.Total)
	}
	t.least, t.most = max(t.least, 0), max(t.most, 0)
	return t
}

// leadFor returns how much to leave free while a process grows.
func (p *policy) leadFor(u Usage) int64 {
	if u.Paced {
		return min(pacedLead<<p.outrun, p.lead)
	}
	return p.lead
}

// took notes the CPU that it took to add some fresh bytes to the reserve. A slow block shows that some of
// the pages which were freed have been reported after all, and a few in a row that all have.
func (p *policy) took(bytes int64, used time.Duration) {
	const slowBlock, enough, lost = 2 * time.Millisecond, 3, 8 << 20
	if used < slowBlock*time.Duration(bytes/blockSize) {
		p.slowBlocks = 0
	} else {
		p.slowBlocks, p.backed = p.slowBlocks+1, p.backed-lost
	}
	if p.slowBlocks >= enough {
		p.slowBlocks, p.reported = 0, true
	}
}
