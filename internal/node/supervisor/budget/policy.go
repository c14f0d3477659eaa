package budget

import (
	"math"
	"time"
)

const (
	// A queue grows as one over the CPU that is spare. So work that takes spareShare of that CPU
	// makes requests queue about that much longer. A full machine still gives leastShare of itself.
	spareShare, leastShare = 0.1, 0.02
	// An operator waits for a version's start, so that gets startingFactor times spareShare.
	// Nobody waits for an exit, or for the reserve.
	startingFactor = 2
	// Urgent work gets at least urgentShare of the machine, whatever requests feel.
	urgentShare = 0.25
	// As the spare part of a machine rises from mostlyIdle to all of it, so does the share.
	mostlyIdle = 0.8
	// CPU that is freed by moving calls to other machines is used only beyond ampleSpare.
	// The balancer makes those machines as busy as this one, and they must not fill up.
	ampleSpare = 0.3
	// A node and its processes do at least ownPart of the work of a host that they have to
	// themselves. The kernel's work on their packets, and a hypervisor's, are the rest.
	ownPart = 1.0 / 3

	// The share falls to nothing as the recent queueing rises from calmRatio to queuedRatio times the usual.
	calmRatio, queuedRatio = 1.15, 1.6
	// A machine is taken to stall once its hypervisor withholds stallingSteal of it.
	stallingSteal = 0.2
	// Queueing under unfelt is too short to compare.
	unfelt = time.Millisecond
	// The recent means are over about recentTime, the usual queueing over usualTime, and the usual spare CPU over spareTime.
	recentTime, usualTime, spareTime = time.Second, 30 * time.Second, 10 * time.Second
	// The recent queueing counts priorRequests at the usual figure, so that a few requests say little.
	priorRequests = 10

	// A machine is overloaded while it has under overloadedSpare to spare, and either its gateway
	// mostly holds requests back or they queue for longQueue. That verdict stands for overloadHold.
	// A hypervisor's stalls make queues on a machine that is far from full. So stolen time counts as spare, as long as stalledSpare is left.
	overloadedSpare, stalledSpare = 0.4, 0.15
	longQueue, overloadHold       = 250 * time.Millisecond, 3 * time.Second
	// A machine has nothing to protect once it has had no request and no call for quietTime.
	quietTime = 5 * time.Second
)

// A Sample is what a machine did in some time.
type Sample struct {
	// Requests counts those that ended at its gateway, and Queued adds up their time in queues on any machine.
	Requests int
	Queued   time.Duration
	// Held is set if the gateway is holding requests back, and Called if a process has reported calls.
	Held, Called bool
	// Starting is set if a version is being fetched or started beside another.
	Starting bool
	// Idle is the part of the host's cores that nobody used, and Stolen the part that a hypervisor withheld.
	Idle, Stolen float64
	// Own is the CPU that the node and its processes used, background work included.
	Own time.Duration
	// Fleet is the number of machines, or 0 if that is not known.
	Fleet int
}

// policy turns samples into the cores that background work may use. It is pure.
type policy struct {
	// cores is what the machine was given, and hostCores what it may run on.
	cores, hostCores float64
	fleet            int
	starting         bool

	recent, usual queueing
	// These are recent means of cores: those that background work uses, those that the node
	// and its processes use otherwise, and all of the host's that are not idle or in background work.
	working, serving, busy float64
	// held is the recent part of the time in which the gateway held requests back.
	held float64
	// stolen is the recent mean of Sample.Stolen.
	stolen float64
	// usualSpare is the usual result of spare. It does not rise while background work goes on.
	usualSpare float64
	// quietFor and overloadedFor are how long the machine has been quiet, and will count as overloaded.
	quietFor, overloadedFor time.Duration
}

// queueing is a pair of sums that fade with time.
type queueing struct{ requests, seconds float64 }

func (q *queueing) add(s Sample, kept float64) {
	const longest = time.Second // so that one stall does not stand for many
	q.requests = q.requests*kept + float64(s.Requests)
	q.seconds = q.seconds*kept + min(s.Queued, time.Duration(s.Requests)*longest).Seconds()
}

// observe takes in a sample, during which background work used spent.
func (p *policy) observe(s Sample, elapsed, spent time.Duration) {
	kept := func(over time.Duration) float64 { return math.Exp(-elapsed.Seconds() / over.Seconds()) }
	follow := func(mean *float64, value float64, over time.Duration) { *mean = value + (*mean-value)*kept(over) }
	p.fleet, p.starting = s.Fleet, s.Starting
	p.recent.add(s, kept(recentTime))
	p.usual.add(s, kept(usualTime))
	working := spent.Seconds() / elapsed.Seconds()
	follow(&p.working, working, recentTime)
	follow(&p.serving, s.Own.Seconds()/elapsed.Seconds()-working, recentTime)
	follow(&p.busy, (1-s.Idle)*p.hostCores-working, recentTime)
	var held float64
	if s.Held {
		held = 1
	}
	follow(&p.held, held, recentTime)
	follow(&p.stolen, s.Stolen, recentTime)
	if p.spare() < p.usualSpare || p.working < p.owned()*leastShare/4 {
		follow(&p.usualSpare, p.spare(), spareTime)
	}

	p.quietFor += elapsed
	if s.Requests > 0 || s.Held || s.Called {
		p.quietFor = 0
	}
	p.overloadedFor = max(p.overloadedFor-elapsed, 0)
	// With no requests the recent queueing is the usual one, which takes minutes to fade.
	recent, _ := p.queued()
	full := p.spare()+p.stolen < overloadedSpare || p.spare() < stalledSpare
	if queues := p.held > 0.5 || recent > longQueue.Seconds(); p.quietFor < quietTime && full && queues {
		p.overloadedFor = overloadHold
	}
}

// queued returns a request's recent and usual seconds in queues.
func (p *policy) queued() (recent, usual float64) {
	usual = p.usual.seconds / max(p.usual.requests, 1)
	return (p.recent.seconds + priorRequests*usual) / (p.recent.requests + priorRequests), usual
}

// spare returns the part of the machine that requests leave.
func (p *policy) spare() float64 { return min(1-p.busy/p.hostCores, 1-p.serving/p.cores, 1) }

// owned returns the cores that this node may call its own. Many nodes may share a host, and
// each sees the same idle cores. So a node claims the host in proportion to its part of the host's
// work. Other programs' work must not starve it, so it claims at least an equal part among the fleet.
func (p *policy) owned() float64 {
	part := 1 / float64(max(p.fleet, 1))
	if p.busy > 0 {
		part = max(part, p.serving/p.busy/ownPart)
	}
	return min(part*p.hostCores, p.cores)
}

// share returns the cores that background work may use now.
func (p *policy) share(urgent bool) float64 {
	if p.quietFor >= quietTime {
		return p.cores
	}
	recent, usual := p.queued()
	ratio := (recent + unfelt.Seconds()) / (usual + unfelt.Seconds())
	calm := min(max((queuedRatio-ratio)/(queuedRatio-calmRatio), 0), 1)
	if p.overloadedFor > 0 {
		calm = 0
	}
	// The balancer takes calls away from a machine that has more to do than its peers. The work
	// gets the CPU that this frees, so the last machines of a rollout use the room of all the others.
	freed := max(p.spare()-max(p.usualSpare, ampleSpare), 0)
	factor := 1.0
	if p.starting {
		factor = startingFactor
	}
	share := calm * max(factor*spareShare*p.spare()+freed, leastShare)
	// A hypervisor's stalls make queues that no pause would shorten, and the whole fleet waits for a start. Stolen
	// time counts as spare, or the machines that lose the most, and are given the fewest calls, would start the slowest.
	if p.starting && p.overloadedFor == 0 && p.stolen > stallingSteal {
		share = max(share, spareShare*(p.spare()+p.stolen))
	}
	// Where most of the CPU is idle, queueing has some other cause, which the new version may cure.
	share = max(share, (p.spare()-mostlyIdle)/(1-mostlyIdle))
	if urgent {
		share = max(share, urgentShare)
	}
	return share * p.owned()
}
