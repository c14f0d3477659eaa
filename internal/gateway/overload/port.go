package overload

import (
	"math"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

const (
	// A tight gateway answers at most tightAnswers of the handshakes. Those enlarge the clients' pools, and show when it has caught up.
	tightAnswers = 0.1
	// A port answers at least leastAnswered a second, since their lateness may have a cause that ignoring more would not cure.
	// Each prompt one adds promptGain to that rate.
	leastAnswered, promptGain = 100, 2
	// But it answers no more than mostQueued in the time by which they are late. The kernel repeats each answer that waits a second.
	mostQueued = 32
	// A wave is waveSize handshakes, and may come once in waveEvery.
	waveSize, waveEvery = 300, time.Second
	// Dials are counted over dialSpan. A peak fades over dialMemory, since a machine that is behind gets them in batches.
	dialSpan, dialMemory = 20 * time.Millisecond, 250 * time.Millisecond
)

// port limits the rate at which handshakes are answered during and after a flood.
//
// Each answer joins the queue in which the lease's renewal waits. When that queue is seconds long, no handshake
// finishes, so silence is no sign that the flood is over. The port therefore goes by the dials that the kernel
// has counted, and raises its rate only for handshakes that have finished promptly.
type port struct {
	// These are handshakes a second: those that it may answer beyond leastAnswered, and those that come.
	earned, dials float64
	// queue is how late the last handshake was, unless that was short or had another cause.
	queue time.Duration

	count       int
	countedFrom clock.Time
	// ample says that the cores are too idle for a flood to be what delays the handshakes.
	ample bool

	// These count the new connections and the requests since a wave was last considered.
	opened, requests int
	consideredAt     clock.Time
	wave             bool
}

// NotePort is told how many handshakes were ignored since it was last called, and whether the cores have time to spare.
func (g *Gate) NotePort(now clock.Time, ignored int, ample bool) {
	g.port.ample = ample
	g.port.dialled(now, ignored)
}

func (p *port) dialled(now clock.Time, n int) {
	p.count += n
	if span := now.Sub(p.countedFrom); span >= dialSpan {
		p.dials = max(float64(p.count)/span.Seconds(), p.dials*math.Exp(-float64(span)/float64(dialMemory)))
		p.count, p.countedFrom = 0, now
	}
}

// finished takes a handshake. A short queue costs nothing, or clients that keep no connections would be kept out of a busy machine.
func (p *port) finished(now clock.Time, late time.Duration) {
	p.dialled(now, 1)
	p.opened++
	if late <= tightQueue || p.ample {
		p.queue, p.earned = 0, min(p.earned+promptGain, 2*p.dials) // A rate that it has never met is no evidence.
		return
	}
	p.earned /= 1 + (late - tightQueue).Seconds()
	if p.queue = late; late > floodEchoes { // Hopeless is no measure of a queue.
		p.queue = longBacklog
	}
}

// answers is the share of handshakes that keeps to the rate. It moves in steps, since each change costs the port a new filter.
func (p *port) answers() float64 {
	rate := min(leastAnswered+p.earned, mostQueued/p.queue.Seconds())
	share := min(rate/p.dials, 1)
	return math.Exp2(math.Round(2*math.Log2(share)) / 2)
}

// inWave reports whether the port should answer every handshake for a moment.
//
// A client gives each connection to the request that has waited longest. Once that is about to time out, it takes the connection
// with it, so a trickle of connections never gets to the others, however low the load. Many at once do. The sign is that clients
// have no idle connections, and each new one brings only a request or two.
func (p *port) inWave(now clock.Time, spare bool) bool {
	if now.Sub(p.consideredAt) >= waveEvery {
		p.wave = !spare && p.requests < 2*p.opened && p.queue < longBacklog
		p.opened, p.requests, p.consideredAt = 0, 0, now
	}
	p.wave = p.wave && now.Sub(p.consideredAt).Seconds()*p.dials < waveSize
	return p.wave
}
