package rpc

import (
	"context"
	"sync/atomic"
	"time"
)

// One goroutine at a time encrypts and writes a connection, and one reads it, so a
// busy one leaves cores idle at both ends. A Conn whose Target allows it then opens
// further connections, its lanes, and closes them when the load has passed. Each
// is filled before the next, since calls that are spread thin share fewer writes.
const (
	// laneCalls is how many calls under way fill a lane.
	laneCalls = 16
	// mostLanes counts the first connection. There is also at most one for each core.
	mostLanes = 8
	// Calls that merely wait need no lanes. They are opened after a period with
	// busyWork, in which a call counts 1, and 1 more for each workBytes that it carries.
	lanePeriod = 50 * time.Millisecond
	busyWork   = 2000
	workBytes  = 4 << 10
	// They are kept until quietPeriods in a row have had under half of that.
	quietPeriods = 100
)

// lanes belongs to the first connection, which alone speaks for the peer's health.
type lanes struct {
	most  int
	dial  func(context.Context) (*Conn, error)
	life  context.Context // until the first connection is closed outright
	close context.CancelFunc

	tended atomic.Bool // tendLanes runs
	work   atomic.Int64
	open   atomic.Pointer[[]*Conn] // without the first; replaced, never changed
}

func newLanes(most int, dial func(context.Context) (*Conn, error)) *lanes {
	l := &lanes{most: most, dial: dial}
	l.life, l.close = context.WithCancel(context.Background())
	return l
}

func (l *lanes) list() []*Conn {
	if l != nil {
		if open := l.open.Load(); open != nil {
			return *open
		}
	}
	return nil
}

// count notes a call that carried so many bytes.
func (l *lanes) count(bytes int) {
	if l != nil && l.tended.Load() {
		l.work.Add(int64(1 + bytes/workBytes))
	}
}

// lane returns the connection for a new call: the first that is not full, or else
// the least full.
func (c *Conn) lane() *Conn {
	best, least := c, c.inFlight.Load()
	if c.lanes == nil || least < laneCalls || c.closing.Load() {
		return c
	}
	if !c.lanes.tended.Load() && !c.lanes.tended.Swap(true) {
		go c.tendLanes()
	}
	for _, lane := range c.lanes.list() {
		if calls := lane.inFlight.Load(); least >= laneCalls && calls < least && lane.Responsive() {
			best, least = lane, calls
		}
	}
	return best
}

// tendLanes runs from when the first connection is full until it needs no lanes.
func (c *Conn) tendLanes() {
	l := c.lanes
	defer l.tended.Store(false)
	defer l.retire()
	ticker := time.NewTicker(lanePeriod)
	defer ticker.Stop()
	l.work.Store(0)
	for quiet := 0; quiet == 0 || quiet < quietPeriods && len(l.list()) > 0; {
		select {
		case <-c.done:
			return
		case <-ticker.C:
		}
		work := l.work.Swap(0)
		if quiet++; work >= busyWork/2 {
			quiet = 0
		}
		if work >= busyWork {
			l.widen(min(l.most, 1+c.InFlight()/laneCalls))
		}
	}
}

// widen forgets the lanes that have failed, and opens others until there are so
// many. One that does not open is tried again in the next period.
func (l *lanes) widen(wanted int) {
	var open []*Conn
	for _, lane := range l.list() {
		if !lane.closing.Load() {
			open = append(open, lane)
		}
	}
	for 1+len(open) < wanted {
		lane, err := l.dial(l.life)
		if err != nil {
			break
		}
		open = append(open, lane)
		go func() {
			select {
			case <-lane.done:
			case <-l.life.Done():
				lane.Close()
			}
		}()
	}
	l.open.Store(&open)
}

// retire lets the calls on the lanes finish.
func (l *lanes) retire() {
	open := l.list()
	l.open.Store(nil)
	for _, lane := range open {
		lane.Retire()
	}
}
