package rpc

import (
	"cmp"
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
	// Probe, if set, is how long a new call waits in silence before the server is pinged.
	// The connection is then Lagging from half as long after the ping until the answer. It suits
	// a caller that has other servers to choose from, and costs a ping for each slow call on a quiet link.
	Probe time.Duration
}

var defaultPatience = Patience{Suspect: 500 * time.Millisecond}

func (p Patience) or(other Patience) Patience {
	return Patience{cmp.Or(p.Suspect, other.Suspect), cmp.Or(p.GiveUp, other.GiveUp), cmp.Or(p.Probe, other.Probe)}
}

const ticksToSuspect = 4

// livenessCheck notices a silent server, with one timer for all of a connection's calls.
// It counts ticks rather than time, so that a pause of this process is not
// blamed on the other. Conn.mu guards it.
type livenessCheck struct {
	Patience
	timer   *time.Timer
	running bool
	quiet   int  // ticks since the server was last heard
	pinged  bool // in this silence
	newCall bool // since the last ping
}

func (w *livenessCheck) period() time.Duration {
	return max(cmp.Or(w.Probe/2, w.Suspect/ticksToSuspect), time.Millisecond)
}

// pingAfter returns how much silence calls for a ping.
func (w *livenessCheck) pingAfter() time.Duration {
	if w.Probe > 0 && w.newCall {
		return w.Probe
	}
	return w.period() * (w.Suspect / w.period() / 2)
}

// untilTick aligns the ticks of all connections, so that they share a wake-up.
func (w *livenessCheck) untilTick() time.Duration {
	return w.period() - time.Duration(time.Now().UnixNano())%w.period()
}

func (w *livenessCheck) stop() {
	if w.running = false; w.timer != nil {
		w.timer.Stop()
	}
}

// GiveUpAfter changes Patience.GiveUp. The present silence counts toward it.
func (c *Conn) GiveUpAfter(silence time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.liveness.GiveUp = silence
}

func (c *Conn) startWatch() {
	w := &c.liveness
	if w.newCall = true; w.running {
		return
	}
	w.running, w.pinged = true, false
	w.quiet = -1 // the first tick comes early, and does not count
	c.heard.Store(false)
	if w.timer == nil {
		w.timer = time.AfterFunc(w.untilTick(), c.tick)
	} else {
		w.timer.Reset(w.untilTick())
	}
}

func (c *Conn) tick() {
	ping, giveUp := c.countSilence()
	if ping {
		c.out.control(header{kind: kindPing}, nil)
	}
	if giveUp {
		c.refuseNew(errSilent)
		c.out.socket.Close()
	}
}

func (c *Conn) countSilence() (ping, giveUp bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := &c.liveness
	heard := c.heard.Swap(false)
	if w.quiet++; heard {
		w.quiet, w.pinged = 0, false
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
	limit := cmp.Or(w.GiveUp, max(8*time.Second, 2*w.Suspect))
	if ping = !w.pinged && silence >= w.pingAfter(); ping {
		w.pinged, w.newCall = true, false
	}
	return ping, silence >= limit
}
