package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/control"
	"github.com/placewell/placewell/internal/express"
)

const (
	// DefaultNotice lets a load balancer fail two health checks, 2 s apart.
	DefaultNotice = 5 * time.Second
	// leaveTimeout bounds the wait for the modules to be moved away, and then the
	// wait for the requests in flight.
	leaveTimeout = time.Minute
	// transit is how long a packet that a client has sent may take to be read.
	transit = 250 * time.Millisecond
)

// ListenForClients opens a port that leave can close gently. Go would choose
// Multipath TCP where the kernel has it, and such a socket takes no filter.
func ListenForClients(ctx context.Context, address string) (net.Listener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	return config.Listen(ctx, "tcp", address)
}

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

	// Closing a listener resets the handshakes that are under way.
	if err := ignoreNewConnections(n.config.Clients); err != nil {
		slog.Warn("connections that are being opened may be reset", "cause", err)
	}
	time.Sleep(transit)
	n.config.Clients.Close()
	// Shutdown drops, unanswered, a request that it finds unread.
	time.Sleep(transit)

	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	if errors.Is(clients.Shutdown(ctx), context.DeadlineExceeded) {
		slog.Warn("breaking off the requests that are still running", "after", leaveTimeout)
		clients.Close()
	}
}

// awaitMove waits until the manager has moved every module elsewhere, or cannot.
func (n *node) awaitMove() {
	busy := func(v control.VersionStatus) bool {
		return slices.ContainsFunc(v.Processes, func(p control.ProcessStatus) bool { return len(p.Running)+len(p.Busy) > 0 })
	}
	for began := time.Now(); slices.ContainsFunc(n.supervisor.Status(), busy); time.Sleep(100 * time.Millisecond) {
		n.mu.Lock()
		stranded := n.orders.Stranded
		n.mu.Unlock()
		// While the lease lasts, a missing leader is likely to be only an election.
		if stranded || !n.lease.live() || time.Since(began) > leaveTimeout {
			slog.Warn("stopping with modules that were not moved", "other_machines", !stranded, "leased", n.lease.live())
			return
		}
	}
}

// lastOnConnection makes each response of a leaving node the last on its
// connection. Closing an idle one instead would race with its next request.
func (n *node) lastOnConnection(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n.leaving.Load() && r.Header.Get("Upgrade") == "" {
			w.Header().Set("Connection", "close") // on HTTP/2, this sends GOAWAY
		}
		next.ServeHTTP(w, r)
	})
}
