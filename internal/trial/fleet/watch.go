package fleet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/trial/synth"
)

// silentAfter is how long a host that the run cannot do without may go unheard.
const silentAfter = 30 * time.Second

// watch ends a run as soon as it can have no verdict, so that no host is paid to wait for that.
func (h *hub) watch(ctx context.Context) {
	for synth.Sleep(ctx, time.Second) == nil && !h.published(over) {
		if err := h.doomed(time.Now(), h.published(begun)); err != nil {
			h.fail(err)
		}
	}
}

func (h *hub) published(name string) bool {
	select {
	case <-h.fact(name).known:
		return true
	default:
		return false
	}
}

// doomed needs every member until the traffic begins. From then on it needs only the clients.
func (h *hub) doomed(now time.Time, begun bool) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, g := range h.guests {
		switch {
		case !g.steps[joined] || begun && g.role != clientRole:
		case len(g.crashes) > 0:
			return errors.New(g.crashes[0])
		case now.Sub(g.heard) > silentAfter:
			return fmt.Errorf("%s, a %s's host, has been silent for %v", h.site.Hosts[i], g.role, silentAfter)
		}
	}
	return nil
}
