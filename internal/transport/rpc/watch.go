package rpc

import (
	"cmp"
	"sync/atomic"
	"time"
)

// Patience says how long a server may be silent while calls wait for it. It is
// pinged after half of Suspect, and a live one answers however slow its handlers
// are. A connection with no call under way sends nothing.
type Patience struct {
	// Suspect is when the connection stops being Responsive. The default is 500 ms.
	Suspect time.Duration
	// GiveUp is when it is closed. The default is 8 s, or twice Suspect if that is more.
	GiveUp time.Duration
	// Probe, if set, is the least that a new call waits in silence before the server is pinged.
	// The connection is then Lagging from half as long after the ping until the answer. It suits
	// a caller that has other servers to choose from, and costs a ping for each slow call on a quiet link.
	Probe time.Duration
}

var defaultPatience = Patience{Suspect: 500 * time.Millisecond}

func (p Patience) or(other Patience) Patience {
	return Patience{cmp.Or(p.Suspect, other.Suspect), cmp.Or(p.GiveUp, other.GiveUp), cmp.Or(p.Probe, other.Probe)}
}

const (
	ticksToSuspect = 4
	longestProbe   = 250 * time.Millisecond
)

// livenessCheck notices a silent server, with one timer for all of a connection's calls.
// A tick that comes late counts for no more than a quarter of Suspect, so that a pause
// of this process is not blamed on the other. Conn.mu guards it.
type livenessCheck struct {
	Patience
	// longerProbe is a time.Duration that takes the place of a shorter Probe, but leaves the period as it is.
	longerProbe atomic.Int64
	timer       *time.Timer
	running     bool
	// quiet counts the periods since the server was last heard, up to the tick at lastTick.
	quiet    int
	lastTick time.Duration
	pinged   bool // in this silence
	newCall  bool // since the last ping
	// giveUpAfter takes the place of GiveUp in this silence.
	giveUpAfter time.Duration
	// detoured says that a Detour was answered since the last tick.
	detoured bool
	// stuck counts the ticks for which the lane's byte at stuckAt has had no acknowledgement.
	stuck   int
	stuckAt uint64
}

func (w *livenessCheck) period() time.Duration {
	return max(cmp.Or(w.Probe/2, w.Suspect/ticksToSuspect), time.Millisecond)
}

// pingAfter returns how much silence calls for a ping.
func (w *livenessCheck) pingAfter() time.Duration {
	if w.Probe > 0 && w.newCall {
		return max(w.Probe, time.Duration(w.longerProbe.Load()))
	}
	return w.period() * (w.Suspect / w.period() / 2)
}

// untilTick aligns the later ticks of all connections, so that they share a wake-up. It is at least half a period.
func (w *livenessCheck) untilTick() time.Duration {
	return w.period()*3/2 - (time.Duration(time.Now().UnixNano())+w.period()/2)%w.period()
}

func (w *livenessCheck) periodsSinceTick() int {
	now := time.Since(epoch)
	elapsed := min(now-w.lastTick, w.Suspect/ticksToSuspect)
	w.lastTick = now
	return max(int((elapsed+w.period()/2)/w.period()), 1)
}

func (w *livenessCheck) stop() {
	w.running = false
	if w.timer != nil {
		w.timer.Stop()
	}
}

// Lagging reports whether the answer to a ping is overdue, as Patience.Probe describes.
func (c *Conn) Lagging() bool { return c.unanswered.Load() }

// GiveUpAfter changes Patience.GiveUp until the server is next heard. The present silence counts toward it.
func (c *Conn) GiveUpAfter(silence time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.liveness.giveUpAfter = silence
}

// Probe returns how long a new call now waits in silence before the server is pinged.
func (c *Conn) Probe() time.Duration {
	return max(c.liveness.Probe, time.Duration(c.liveness.longerProbe.Load()))
}

func (c *Conn) startWatch(now time.Duration) {
	w := &c.liveness
	w.newCall = true
	if w.running {
		return
	}
	w.running, w.pinged, w.lastTick = true, false, now
	w.quiet, w.detoured, w.giveUpAfter = 0, false, 0
	c.heard.Store(false)
	if first := cmp.Or(w.Probe, w.period()); w.timer == nil {
		w.timer = time.AfterFunc(first, c.tick)
	} else {
		w.timer.Reset(first)
	}
}

// noteTime is told when an answered call was sent.
//
// A ping costs a server more than a small call. With a fixed wait, one that became slow would get a ping for each call
// of a quiet link, and so stay slow. The wait therefore follows the slowest recent calls, as TCP's timeout does.
func (c *Conn) noteTime(sent time.Duration) {
	w := &c.liveness
	if w.Probe > 0 {
		last := time.Duration(w.longerProbe.Load())
		w.longerProbe.Store(int64(min(max(2*(time.Since(epoch)-sent), last-last/4), longestProbe)))
	}
}

// noteAnswer stops the timer once every call has its answer, so that it seldom fires.
func (c *Conn) noteAnswer() {
	if c.calls.size == 0 && !c.liveness.pinged {
		c.liveness.stop()
	}
}

func (c *Conn) tick() {
	ping, giveUp := c.countSilence()
	if ping {
		c.out.control(header{kind: kindPing}, nil)
	}
	if giveUp {
		c.refuseNew(errSilent)
		c.out.socket.reset()
	}
}

func (c *Conn) countSilence() (ping, giveUp bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := &c.liveness
	// A server may defer its replies while calls are answered by detours. That is no silence until one waits.
	heard := c.heard.Swap(false) || w.detoured && !c.hasCallFrom(time.Since(epoch)-w.period())
	lost := c.seemsLost(heard && !w.detoured)
	w.detoured = false
	w.quiet += w.periodsSinceTick()
	if heard {
		w.quiet, w.pinged, w.giveUpAfter = 0, false, 0
	}
	silence := time.Duration(w.quiet) * w.period()
	c.suspect.Store(silence > w.Suspect-w.period())
	c.unanswered.Store(w.pinged && w.Probe > 0)
	// Silence goes on being counted after its calls have given up: otherwise calls
	// with short deadlines would never find out that the server is gone.
	if !w.running || c.calls.size == 0 && heard {
		w.running = false
		return false, false
	}
	w.timer.Reset(w.untilTick())
	limit := cmp.Or(w.giveUpAfter, w.GiveUp, max(8*time.Second, 2*w.Suspect))
	ping = !w.pinged && silence >= w.pingAfter()
	if ping {
		w.pinged, w.newCall = true, false
	}
	overdue := c.takeOverdueDetours()
	return ping || lost || overdue, silence >= limit
}

// takeOverdueDetours reports whether a Detour has waited for a whole probe, once for each. Its reply may
// have been deferred after the last frame that was heard, so it needs a ping even if there is no silence.
func (c *Conn) takeOverdueDetours() (overdue bool) {
	if c.liveness.Probe == 0 {
		return false
	}
	before := time.Since(epoch) - c.Probe()
	for k := range c.calls.all() {
		if k.detour && !k.fetched && k.sent <= before {
			k.fetched, overdue = true, true
		}
	}
	return overdue
}

func (c *Conn) hasCallFrom(before time.Duration) bool {
	for k := range c.calls.all() {
		if k.sent <= before {
			return true
		}
	}
	return false
}

// seemsLost reports whether the server keeps talking, but has not acknowledged a datagram
// for as long as a silence would last before a ping. The ping repairs it.
func (c *Conn) seemsLost(talking bool) bool {
	w := &c.liveness
	offset, waiting := c.out.unacknowledged()
	if !talking || !waiting || offset != w.stuckAt {
		w.stuck, w.stuckAt = 0, offset
		return false
	}
	w.stuck++
	return time.Duration(w.stuck)*w.period() >= w.pingAfter()
}
