// Package stall finds the methods and handlers whose calls have stopped ending, all fail or are slow, and says
// what their process should do. A [Census] reads the counters that calls keep anyway, and a
// [Detector], which is pure, follows one subject.
//
// The remedies need evidence in proportion to their cost. Calls are diverted, which is undone
// as soon as one finishes, when the subject is far slower than its own history and at least half
// of the other replicas are not. A process is replaced only once calls have outlasted their
// route's timeout, which no legitimate call does. When the other replicas are stalled too, the
// cause may lie outside the program and pass, so a replacement waits for sharedPatience as well.
package stall

import "time"

// Tick is how often a process takes a census.
const Tick = 200 * time.Millisecond

const (
	// A subject's patience is how long its calls may run with none finishing. It is the
	// longest of leastPatience, a part of the route's timeout, and multiples of its
	// mean time and of the longest such wait that it has lately come through.
	leastPatience = time.Second
	timeoutParts  = 30
	meanFactor    = 4
	quietFactor   = 2
	// History fades by one part in memoryTicks at each tick in which a call finished.
	memoryTicks = 256

	// Fewer calls than enoughCalls prove little, so they get fewFactor times the patience.
	enoughCalls = 3
	fewFactor   = 5

	// recently is how long a finished call shows that a replica works.
	recently = 10 * time.Second
	// retryAfter is how long calls are still diverted once the stalled ones have all given up.
	retryAfter = 10 * time.Second
	// A subject whose calls give up, rather than leak, is stuck when it stalls after so many retries.
	mostRetries = 2
	// probeEvery bounds how fast a full subject can go on leaking, and a failing one failing.
	probeEvery = 5 * time.Second
	// sharedPatience is how long, beyond its timeout, a subject may leak calls everywhere before it is taken to be deadlocked.
	sharedPatience = 2 * time.Minute
	// pileSize is how many leaked calls of one subject are worth a restart.
	pileSize = 256
)

// Report is what a replica says of a subject to one whose calls stall, fail or are slow.
type Report struct {
	// Blocked is set if its own calls seem to be stalling, and Working if one finished recently.
	Blocked, Working bool
	// Waiting is set if it has calls under way, whatever they wait for, and none has finished for a while.
	Waiting bool
	// Patience is 0 if no call has ever finished there.
	Patience time.Duration
	// Failing is set if most of its recent calls failed, and FailureRate is how many do in a second.
	Failing     bool
	FailureRate float64
	// CallTime is how long its calls have lately run at most, and Running is how many did at once.
	CallTime time.Duration
	Running  float64
}

// Detector follows one subject in one process. The zero value is ready.
type Detector struct {
	last Sample
	// quiet is how long calls have run with none finishing, and callTime their running time
	// in all that while.
	quiet, callTime time.Duration
	sinceFinish     time.Duration
	// These leave out the calls that are older than the last tick in which one finished,
	// since they say nothing of what a new call would meet.
	enteredBefore uint64
	leakedBefore  int
	suspects      int

	// The history is in seconds and calls. Its sums fade.
	sumTime, sumCalls, longestQuiet float64

	// peers is the latest word of the others, and alone is set if there are none.
	peers []Report
	alone bool
	// sharedUntil is the value of quiet when the others were last found blocked too.
	sharedUntil time.Duration

	diverting, piledUp, probing bool
	clearing                    bool
	sinceProbe                  time.Duration
	spin                        spin
	failing                     failing
	slow                        slow
	idle                        time.Duration
	retries                     int
}

// Observe takes the next sample, and the time since the last.
func (d *Detector) Observe(s Sample, elapsed time.Duration) {
	d.sinceFinish += elapsed
	d.callTime += time.Duration(max(s.Running-s.Leaked, 0)) * elapsed
	if s.Finished > d.last.Finished {
		d.learn(s.Finished - d.last.Finished)
		d.enteredBefore, d.leakedBefore, d.sinceFinish, d.retries = d.last.Entered, s.Leaked, 0, 0
		d.restart()
	}
	d.leakedBefore = min(d.leakedBefore, s.Leaked)
	d.suspects = min(s.Running-d.leakedBefore, int(s.Entered-d.enteredBefore))
	switch d.last = s; {
	case d.sinceFinish == 0:
	case d.suspects > 0:
		d.quiet, d.idle = d.quiet+elapsed, 0
	case !d.diverting:
		d.restart()
	case d.idle >= retryAfter:
		d.retries++
		d.restart()
	default:
		d.idle += elapsed
	}
	d.failing.observe(s, elapsed)
	d.slow.observe(s, elapsed)
	needsProbes := s.full() || d.Failing() || d.Room() > 0
	if d.probing || !needsProbes {
		d.sinceProbe = 0
	}
	d.sinceProbe += elapsed
	d.probing = needsProbes && d.sinceProbe >= probeEvery
	d.spin.observe(s, elapsed, d.quiet, d.patience())
	d.piledUp = (s.Leaked >= pileSize || s.Leaked > 0 && d.Spinning()) && (d.piledUp || d.sumCalls > 0 && d.quiet < d.patience())
	d.decide()
}

func (s Sample) full() bool {
	for _, n := range s.Nodes {
		if n.Full {
			return true
		}
	}
	return false
}

func (d *Detector) learn(finished uint64) {
	const keep = 1 - 1.0/memoryTicks
	d.sumTime, d.sumCalls = d.sumTime*keep+d.callTime.Seconds(), d.sumCalls*keep+float64(finished)
	d.longestQuiet, d.callTime = max(d.longestQuiet*keep, d.quiet.Seconds()), 0
}

func (d *Detector) restart() {
	d.quiet, d.idle, d.sharedUntil, d.peers, d.alone = 0, 0, 0, nil, false
	d.diverting, d.clearing = false, false
}

// ownPatience is 0 without a history.
func (d *Detector) ownPatience() time.Duration {
	if d.sumCalls == 0 {
		return 0
	}
	seconds := max(meanFactor*d.sumTime/d.sumCalls, quietFactor*d.longestQuiet)
	return max(time.Duration(seconds*float64(time.Second)), d.floor())
}

func (d *Detector) floor() time.Duration { return max(leastPatience, d.last.Timeout/timeoutParts) }

// patience is 0 if neither this replica nor the others have a history.
func (d *Detector) patience() time.Duration {
	patience := d.ownPatience()
	if patience == 0 {
		for _, peer := range d.peers {
			if peer.Patience > 0 {
				patience = max(patience, peer.Patience, d.floor())
			}
		}
	}
	return patience
}

// Asking reports whether the other replicas should be asked. That begins before the
// subject has stalled, so that their answers are there when it does.
func (d *Detector) Asking() bool { return d.stalling() || d.failing.asking() || d.slow.asking() }

func (d *Detector) stalling() bool {
	return d.diverting || d.quiet >= max(d.ownPatience(), d.floor())*d.fewness()/2
}

func (d *Detector) fewness() time.Duration {
	if d.suspects < enoughCalls {
		return fewFactor
	}
	return 1
}

// Hear takes the reports of the other replicas that answered, and whether this is the only one.
func (d *Detector) Hear(peers []Report, alone bool) {
	d.failing.hear(peers)
	d.slow.hear(peers)
	if !d.stalling() {
		return
	}
	d.peers, d.alone = peers, alone
	// Calls that stalled everywhere may never return, though their cause has gone. So after
	// that, new calls must fail here before this replica is taken to be the sick one.
	if len(peers) > 0 && !d.peersAreWell() && d.Stalled() {
		d.sharedUntil = d.quiet
	}
	d.decide()
}

func (d *Detector) peersAreWell() bool {
	well := 0
	for _, peer := range d.peers {
		if !peer.Blocked {
			well++
		}
	}
	return well > 0 && 2*well >= len(d.peers)
}

func (d *Detector) decide() {
	// With too few leaks left the process would not be replaced, and would refuse the calls that could show it to be well.
	d.clearing = d.clearing && d.leaksEnough() || d.last.OnlyCopy && d.leaksEverywhere() && d.quiet >= sharedPatience-leakGrace
	d.diverting = d.peersAreWell() && (d.diverting || d.clearing || d.Stalled() && d.quiet-d.sharedUntil >= d.patience())
}

// leaksEverywhere reports whether a subject that once worked here leaks calls, while the other replicas stall too.
func (d *Detector) leaksEverywhere() bool {
	return len(d.peers) > 0 && !d.peersAreWell() && d.leaksEnough() && d.ownPatience() > 0
}

func (d *Detector) leaksEnough() bool { return d.last.Leaked-d.leakedBefore >= enoughCalls }

// Clearing reports whether new calls should be refused here, so that all have leaked by the time that the process
// is replaced. It waits for any that have not, and a module that allows only one copy is down for that long.
func (d *Detector) Clearing() bool { return d.clearing }

// Stalled reports whether calls have run for longer than the subject's patience, with none finishing.
func (d *Detector) Stalled() bool {
	patience := d.patience()
	return d.diverting || patience > 0 && d.quiet >= patience*d.fewness()
}

// Diverting reports whether new calls should be refused here, so that another replica takes them.
func (d *Detector) Diverting() bool { return d.diverting }

// Failing reports whether new calls should be refused here, since all fail while other replicas' do not.
func (d *Detector) Failing() bool { return d.failing.diverting }

// Stuck reports whether the subject has stalled for good, and a restart may cure it: it works in
// another process, or there is no other, or it has long been stalled everywhere. The last two need a call
// to have finished in this process, so a cause that restarts do not cure costs each replica only one.
// An only replica has nobody else to serve for it, so without such a call it merely waits longer.
func (d *Detector) Stuck() bool {
	leaking := d.last.Leaked > d.leakedBefore
	if d.Spinning() && d.last.LeftOut { // the manager has found that few replicas spin
		return d.last.Leaked > 0
	}
	if d.alone {
		return leaking && d.Stalled() || d.leaksEnough() && d.quiet >= d.last.Timeout+sharedPatience
	}
	if d.leaksEverywhere() && d.quiet >= d.last.Timeout+sharedPatience {
		return true
	}
	for _, peer := range d.peers {
		if d.diverting && peer.Working && !peer.Blocked && (leaking || d.retries >= mostRetries) {
			return true
		}
	}
	return false
}

// Probing reports, at one tick in each probeEvery, that a full, failing or slow subject should take one call
// all the same. Only so can it learn that new calls would succeed.
func (d *Detector) Probing() bool { return d.probing }

// Leaking reports whether leaked calls have piled up, or spin, while other calls went on finishing.
func (d *Detector) Leaking() bool { return d.piledUp }

// Report returns what to tell another replica.
func (d *Detector) Report() Report {
	patience := d.ownPatience()
	return Report{
		Blocked:  d.diverting || d.last.full() || d.quiet >= max(2*Tick, patience/4),
		Working:  patience > 0 && d.sinceFinish < recently,
		Waiting:  min(d.last.Oldest, d.sinceFinish) >= 2*Tick,
		Patience: patience,
		Failing:  d.failing.mostly(), FailureRate: d.failing.failureRate,
		CallTime: d.slow.mostTime(), Running: d.slow.running,
	}
}
