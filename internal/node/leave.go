package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/gateway/express"
)

const (
	// DefaultNotice lets a load balancer fail two health checks, 2 s apart.
	DefaultNotice = 5 * time.Second
	// moveTimeout bounds the wait for the modules to be moved away, while none of them is being opened elsewhere.
	moveTimeout = time.Minute
	// overhead is the most that a request may spend in the gateway besides its route's
	// timeout: its head, its body and its response at 30 s each, its turn and the ledger.
	overhead = 2 * time.Minute
	// streamGrace is how long event streams go on once all other requests have ended.
	streamGrace = time.Minute
	// pollEvery is how often a leaving node looks at what it waits for.
	pollEvery = 100 * time.Millisecond
	// transit is how long a packet that a client has sent may take to be read.
	transit = 250 * time.Millisecond
)

// leave stops serving clients without failing a request. A client cannot tell
// whether a request ran if its connection breaks, so each step makes sure that
// nothing is on its way before the next closes anything.
func (n *node) leave(clients *express.Server) {
	slog.Info("failing the health check, and moving work to other machines", "notice", n.config.Notice)
	n.leaving.Store(true)
	n.gateway.SetLeaving()
	n.notify()
	noticed := time.After(n.config.Notice)
	n.awaitMove()
	<-noticed

	n.config.Clients.leave()
	time.Sleep(transit)
	n.config.Clients.Close()
	// Shutdown drops, unanswered, a request that it finds unread.
	time.Sleep(transit)

	if !finishRequests(clients.Shutdown, n.gateway.Unfinished, n.longestTimeout) {
		slog.Warn("breaking off the streams that are still open")
		clients.Close()
	}
}

// finishRequests shuts a server down, and reports whether all its connections ended.
// It waits for each request for as long as its route allows, even if its client has gone, since a retry
// may want the answer. A route allows its timeout for an upload, and again for the handler. Open-ended streams get only streamGrace.
func finishRequests(shutdown func(context.Context) error, unfinished func() int64, longest func() time.Duration) bool {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- shutdown(ctx) }()
	if count := unfinished(); count > 0 {
		slog.Info("waiting for the requests in flight", "requests", count, "longest_timeout", longest())
	}
	for began := time.Now(); unfinished() > 0 && time.Since(began) < 2*longest()+overhead; {
		time.Sleep(pollEvery)
	}
	select {
	case err := <-ended:
		return err == nil || errors.Is(err, net.ErrClosed) // the port was closed before
	case <-time.After(streamGrace):
		return false
	}
}

// longestTimeout returns the longest route timeout of any version that may have requests.
func (n *node) longestTimeout() (longest time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, v := range n.orders.Versions {
		if v.Release != nil {
			longest = max(longest, v.Release.Program.LongestTimeout())
		}
	}
	return longest
}

// awaitMove waits until the manager has moved every module elsewhere, or cannot.
func (n *node) awaitMove() {
	busy := func(v control.VersionStatus) bool {
		return slices.ContainsFunc(v.Processes, func(p control.ProcessStatus) bool { return len(p.Running)+len(p.Busy) > 0 })
	}
	awaitMove(func() (moved bool, orders control.Orders, leased bool) {
		moved, leased = !slices.ContainsFunc(n.supervisor.Status(), busy), n.lease.Live()
		n.mu.Lock()
		defer n.mu.Unlock()
		return moved, n.orders, leased
	})
}

func awaitMove(look func() (moved bool, _ control.Orders, leased bool)) {
	var told sync.Once
	for began := time.Now(); ; time.Sleep(pollEvery) {
		moved, orders, leased := look()
		if moved {
			return
		}
		if orders.Succeeded {
			began = time.Now()
			told.Do(func() { slog.Info("waiting for modules to open on other machines") })
		}
		// While the lease lasts, a missing leader is likely to be only an election.
		if orders.Stranded || !leased || time.Since(began) > moveTimeout {
			slog.Warn("closing the port while modules still run here", "other_machines", !orders.Stranded, "leased", leased)
			return
		}
	}
}
