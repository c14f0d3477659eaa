package overload

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// Handshakes are late while lateRun in a row have been over lateHandshake late, with at most quietTime between them.
	lateHandshake, lateRun, quietTime = 5 * time.Millisecond, 4, 20 * time.Millisecond
	// Each core can afford leastDials late handshakes a second, whatever its usual rate of requests. None can afford a standingHandshake.
	leastDials, standingHandshake = 500, 40 * time.Millisecond
	// The handshakes beyond those are a rush once they would take rushTime to afford, and a storm at stormTime.
	rushTime, stormTime = 30 * time.Millisecond, 70 * time.Millisecond
	// A storm has also lasted for leastStorm, which a pool that opens all at once does not.
	leastStorm = 50 * time.Millisecond
	// While work takes the CPU, few handshakes finish. So late ones stop it for a trial, which shows how fast they come.
	trialTime, trialEvery, trialsAtOnce = 40 * time.Millisecond, 400 * time.Millisecond, 3
	// Requests surge if they are surgeTime ahead of twice the affordable rate.
	surgeTime = 15 * time.Millisecond
	// The usual rate is the mean of about usualSpans counts, each of usualSpan.
	usualSpans, usualSpan = 8, 250 * time.Millisecond
	// A count of crowdRate times the usual is a crowd, until two more have been lower.
	crowdRate = 1.5
)

// dials compares the requests and the late handshakes that come to a gateway with its usual rate of requests.
//
// A stall or a lost zone empties the clients' pools as a crowd does, but its dials come no faster than requests usually do.
// So only the excess counts. It is kept as the time at which it will have been afforded.
type dials struct {
	// usual is the requests a second while none were refused, over that many spans, and came counts those since countedFrom.
	usual                    float64
	came, spans              int
	countedFrom, lastRequest clock.Time
	surgeUntil, crowdUntil   clock.Time

	// A silence without requests excuses its usual number of dials, until excusedUntil.
	silence      time.Duration
	excused      float64
	excusedUntil clock.Time

	// These are of the present run of late handshakes.
	run                        int
	lastLate                   time.Duration
	runFrom, lastAt, lateUntil clock.Time

	excessFrom, excessUntil clock.Time
	// The present trial ends at trialUntil. Each puts off trialsUntil, which limits how many there are.
	trialUntil, trialsUntil clock.Time
}

// interval is the time between the dials that the machine can afford.
func (d *dials) interval(cores int) time.Duration {
	return time.Duration(float64(time.Second) / max(d.usual, float64(leastDials*cores)))
}

func (d *dials) noteRequest(now clock.Time, cores int, shedding bool) {
	// A machine that is behind gets its requests in batches, whose gaps are no stalls.
	if gap := now.Sub(d.lastRequest); gap > quietTime && gap < LongestWait && !shedding && now >= d.excusedUntil && !d.late(now) {
		d.silence, d.excused, d.excusedUntil = gap, d.usual*gap.Seconds(), now.Add(min(2*gap, longQueue))
	}
	d.lastRequest = max(d.lastRequest, now)
	if d.came++; !d.excuses(now) {
		d.surgeUntil = min(max(d.surgeUntil, now).Add(d.interval(cores)/2), now.Add(shortQueue))
	}
	if span := now.Sub(d.countedFrom); span >= usualSpan {
		if d.spans > 0 && float64(d.came) > crowdRate*d.usual*span.Seconds() {
			d.crowdUntil = now.Add(2 * usualSpan)
		}
		if !shedding && d.countedFrom != 0 {
			d.spans = min(d.spans+1, usualSpans)
			d.usual += (float64(d.came)/span.Seconds() - d.usual) / float64(d.spans)
		}
		d.came, d.countedFrom = 0, now
	}
}

func (d *dials) excuses(now clock.Time) bool { return d.excused >= 1 && now < d.excusedUntil }

// noteHandshake is told how much longer than usual a new connection took to open, and whether the port lets only a few in.
//
// A client's kernel answers a handshake at once, so that is the machine's queue of packets. Every handshake meets that queue, so
// one that is prompt shows that there is none. Nor does a queue jump in length from one to the next, as the delay of a poor network does.
func (d *dials) noteHandshake(now clock.Time, late time.Duration, cores int, few bool) {
	gap, jumps := now.Sub(d.lastAt), (late-d.lastLate).Abs() > max(quietTime, late/3, d.lastLate/3)
	if d.lastLate, d.lastAt = late, now; late <= lateHandshake || !few && (jumps || now >= d.lateUntil) {
		d.run, d.runFrom = 0, now
	}
	if late <= lateHandshake {
		return
	}
	// A long queue delivers them in batches.
	if d.lateUntil = now.Add(min(max(late/2, quietTime), longQueue)); few {
		d.lateUntil = d.lateUntil.Add(quietTime)
	}
	if d.run++; d.run == lateRun && now >= d.trialUntil && d.trialsUntil.Sub(now) < trialsAtOnce*trialEvery {
		d.trialUntil, d.trialsUntil = now.Add(trialTime), max(d.trialsUntil, now).Add(trialEvery)
	}
	switch {
	case d.excuses(now) && late < d.silence+quietTime:
		d.excused--
	case d.run < lateRun:
	case late > standingHandshake: // The excess then grows as fast as time passes.
		d.addExcess(now, max(d.interval(cores), 2*min(gap, quietTime)))
	default:
		d.addExcess(now, d.interval(cores))
	}
}

func (d *dials) addExcess(now clock.Time, excess time.Duration) {
	if now >= d.excessUntil {
		d.excessFrom, d.excessUntil = now, now
	}
	d.excessUntil = min(d.excessUntil.Add(excess), now.Add(2*stormTime))
}

func (d *dials) late(now clock.Time) bool { return d.run >= lateRun && now < d.lateUntil }

func (d *dials) surge(now clock.Time) bool { return d.surgeUntil.Sub(now) > surgeTime }

func (d *dials) rush(now clock.Time) bool { return d.excessUntil.Sub(now) > rushTime }

func (d *dials) storm(now clock.Time) bool {
	return d.excessUntil.Sub(now) > stormTime && now.Sub(d.excessFrom) > leastStorm
}
