package cores

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// Pressure says in three bits whether some cores are a good place for urgent work.
// From None to Severe, each step is a tenth of the CPU that they have lately wanted and a hypervisor has withheld.
type Pressure uint8

const (
	// NoRoom is for cores that should neither be left nor be given more: those that are busy with
	// work of their own, and those of which nothing is known. Were they left, callers would chase each other round a busy fleet.
	NoRoom Pressure = iota
	// None stands for under a tenth.
	None
	// Slight stands for under two tenths.
	Slight
	// Severe stands for six tenths or more.
	Severe Pressure = 7
)

// Heavy reports whether other cores may be clearly better.
func (p Pressure) Heavy() bool { return p > Slight }

// Relieves reports whether work would be clearly better off here than under the other pressure.
func (p Pressure) Relieves(other Pressure) bool { return p != NoRoom && p+2 <= other }

const (
	// The ticks are read every pressureEvery, and fade over pressureMemory. A tick is 10 ms, so less would be noise.
	pressureEvery, pressureMemory = 250 * time.Millisecond, 750 * time.Millisecond
	// assumedTicks are taken to have been granted, so that one stolen tick of an idle host means little.
	assumedTicks = 5
	// roomyShare is the most of their time that cores with room have in use, stolen time included.
	roomyShare = 0.72
)

// A Gauge tells the pressure on this process's cores. It reads their ticks
// only while it is asked, so an idle process has no timer. The zero value is ready.
type Gauge struct {
	pressure atomic.Uint32
	fresh    atomic.Bool

	mu                sync.Mutex
	last              Ticks
	readAt            time.Time
	all, used, stolen float64
}

// Pressure never waits, so the first answer after a pause is an old one.
func (g *Gauge) Pressure() Pressure {
	if !g.fresh.Load() && !g.fresh.Swap(true) {
		go func() {
			g.note(Read(), time.Now())
			time.Sleep(pressureEvery)
			g.fresh.Store(false)
		}()
	}
	return Pressure(g.pressure.Load())
}

func (g *Gauge) note(ticks Ticks, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	before, kept := g.last, math.Exp(-float64(now.Sub(g.readAt))/float64(pressureMemory))
	if g.last, g.readAt = ticks, now; before.All == 0 || ticks.All <= before.All {
		return
	}
	all := float64(ticks.All - before.All)
	g.all = kept*g.all + all
	g.used = kept*g.used + all*(1-ticks.IdleSince(before))
	g.stolen = kept*g.stolen + all*ticks.StolenSince(before)
	pressure := min(None+Pressure(10*g.stolen/(g.used+assumedTicks)), Severe)
	if !pressure.Heavy() && g.used > roomyShare*g.all {
		pressure = NoRoom
	}
	g.pressure.Store(uint32(pressure))
}
