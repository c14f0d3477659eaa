package overload

import (
	"math"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// In a flood each core answers about leastAnswered dials a second. Each handshake within promptHandshake adds promptGain to that.
	leastAnswered, promptGain, promptHandshake = 100, 2, 20 * time.Millisecond
	// Dials are counted over dialSpan. A peak fades over dialMemory, since they come back in clumps.
	dialSpan, dialMemory = 20 * time.Millisecond, 250 * time.Millisecond
)

// flood is a storm that was not stopped in time, so that its clients time out and thousands of their dials are pending.
//
// Those come back for many seconds. While they are ignored the handshakes are prompt and the cores may be idle, so the port
// would open, and answer enough of them to fall a second behind. A flood therefore limits the rate of answers, and not only their share.
type flood struct {
	from, until clock.Time
	halvings    int // of the share that is answered, as in port
	// These are dials a second: those that come, and those that may be answered beyond leastAnswered.
	dials, earned float64

	count       int
	countedFrom clock.Time
}

func (f *flood) lasts(now clock.Time) bool { return now < f.until }

func (f *flood) begin(now clock.Time) {
	if !f.lasts(now) {
		f.from = now
	}
	f.until = now.Add(echoesTime)
}

// NoteIgnored is told how many dials have been ignored since its last call.
func (g *Gate) NoteIgnored(dials int) { g.flood.count += dials }

func (f *flood) noteHandshake(late time.Duration, ample bool) {
	if f.count++; late <= promptHandshake || ample {
		f.earned = min(f.earned+promptGain, 2*f.dials) // A rate that it has never met is no evidence.
	} else {
		f.earned /= 1 + (late - promptHandshake).Seconds()
	}
}

func (f *flood) tick(now clock.Time, cores int) {
	if span := now.Sub(f.countedFrom); span >= dialSpan {
		f.dials = max(float64(f.count)/span.Seconds(), f.dials*math.Exp(-float64(span)/float64(dialMemory)))
		f.count, f.countedFrom = 0, now
	}
	if f.halvings = 0; !f.lasts(now) {
		return
	}
	f.halvings = int(math.Round(math.Log2(max(f.dials/(float64(leastAnswered*cores)+f.earned), 1))))
	if f.halvings > echoHalvings && f.dials > float64(2*leastDials*cores) {
		f.until = now.Add(echoesTime)
	}
}

// floodedByCrowd tells a flood that came with more requests from one that came with less CPU.
func (g *Gate) floodedByCrowd(now clock.Time) bool {
	return g.flood.lasts(now) && g.dials.crowdUntil.Add(echoTime) > g.flood.from
}

// onlyEchoes reports whether the crowd has gone and left its dials behind. Refusing the usual load would not end those.
func (g *Gate) onlyEchoes(now clock.Time) bool {
	return g.floodedByCrowd(now) && now >= max(g.dials.crowdUntil, g.leavingUntil)
}

// holdsWork reports whether only critical requests start. That keeps a crowd's backlog from forming, but does not clear one that has.
func (g *Gate) holdsWork(now clock.Time) bool { return g.behind(now) && !g.floodedByCrowd(now) }
