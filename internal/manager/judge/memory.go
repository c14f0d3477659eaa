package judge

import (
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// leakProof is how long memory must grow at a steady pace, since a cache that fills does so too at first.
	leakProof = 40 * time.Second
	// leakPause is how long it may go without a rise. A process reports growth in steps.
	leakPause = 10 * time.Second
	mebibyte  = 1 << 20
)

// growth follows the memory that the watched version's processes have kept since their modules opened.
type growth struct {
	// most holds the most that each has kept, and rises what was added to those in each slot. So memory that comes and goes
	// counts once, and a process that is replaced takes none away.
	most  map[control.Incarnation]int64
	rises timeline[float64]
	// older is the most that those of the version before have kept.
	older int64
}

func (g *growth) note(now clock.Time, grown map[control.Incarnation]int64) {
	if g.most == nil {
		g.most = map[control.Incarnation]int64{}
	}
	for process, bytes := range grown {
		if bytes > g.most[process] {
			*g.rises.at(slotOf(now)) += float64(bytes - g.most[process])
			g.most[process] = bytes
		}
	}
}

// at returns the bytes that had been added by a time, and when the last of them were.
func (g *growth) at(when clock.Time) (bytes float64, last clock.Time) {
	for _, each := range g.rises.between(0, slotOf(when)+1) {
		bytes, last = bytes+each.value, each.slot.time()
	}
	return bytes, last
}

// pace returns the bytes a second between two times. It measures from rise to rise, since the steps are large.
func (g *growth) pace(from, to clock.Time) float64 {
	before, began := g.at(from)
	after, ended := g.at(to)
	if before == 0 {
		return 0
	}
	return ratio(after-before, ended.Sub(began).Seconds())
}

// leak finds memory that goes on growing at one pace, to twice what the old version came to hold. A cache stops
// near the old one's size, or fills ever more slowly. If requests have begun to suffer, as they do once memory is short, half the time is enough.
func (c *comparison) leak(suffering bool) finding {
	g, age := &c.troubles.growth, c.now.Sub(c.began)
	all, last := g.at(c.now)
	if c.decided || c.exempt("memory") || all == 0 || c.now.Sub(last) > leakPause {
		return finding{}
	}
	// The first quarter is left out, since a process reports nothing until it has grown by some tens of MiB.
	middle := c.began.Add(age * 5 / 8)
	earlier, later := g.pace(c.began.Add(age/4), middle), g.pace(middle, c.now)
	f := finding{weight: remarked, subject: "memory"}
	f.text = fmt.Sprintf("its processes have kept %.0f MiB more in %.0f s, where those of version %d kept %d MiB in all",
		all/mebibyte, age.Seconds(), c.watch.Blue, g.older/mebibyte)
	most := 2 * float64(g.older)
	f.open = all+max(later, all/age.Seconds())*(c.watch.Length+overtime-age).Seconds() > most
	lasted := age >= leakProof || suffering && age >= leakProof/2
	if lasted && all > most && earlier > 0 && later >= 0.95*earlier {
		f.weight, f.text = proven, f.text+", and the growth has not slowed"
	}
	return f
}
