package lifetime

import (
	"sync/atomic"
	"time"
)

// A deadline more than twice this far off waits up to so long for a timer of its own.
const longestPostponement = 500 * time.Millisecond

// FarDeadlines spares a timer to the many Contexts that end long before their deadlines. They
// follow one Context, at whose end those that are left start their timers. The zero value is ready.
type FarDeadlines struct{ present atomic.Pointer[Context] }

// A Postponement is one Context's place among FarDeadlines.
type Postponement struct {
	among *FarDeadlines
	link  Link
}

// ExpireAt sets Until, and lets its timer be postponed.
func (c *Context) ExpireAt(until time.Time, among *FarDeadlines, p *Postponement) {
	c.Until, c.far, p.among = until, p, among
}

// postpone is called with mu held.
func (c *Context) postpone() {
	present := c.far.among.present.Load()
	if present == nil || !present.Lasts() {
		present = &Context{Until: time.Now().Add(longestPostponement)}
		c.far.among.present.Store(present)
	}
	c.far.link.OnEnd(present, (*postponed)(c))
}

type postponed Context

func (p *postponed) Run() {
	c := (*Context)(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state.Load() == watched {
		c.startTimer(time.Until(c.Until))
	}
}
