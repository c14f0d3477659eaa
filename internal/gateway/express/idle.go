package express

import (
	"cmp"
	"crypto/tls"
	"math"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// connsPerCore leaves room for idle connections beside the most requests that a gateway holds.
	connsPerCore = 24 << 10
	// leastIdle spares a connection that is in use, or about to be. Closing one races with its next request.
	leastIdle = time.Second
	// reclaimEvery bounds the time spent in looking for idle connections when there are none.
	reclaimEvery = 100 * time.Millisecond
)

// MaxConns leaves an eighth of the descriptors to the rest of the process.
func MaxConns() int { return min(connsPerCore*min(runtime.GOMAXPROCS(0), 8), descriptors()/8*7) }

func descriptors() int {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // without it, only the cores count
	return int(min(limit.Cur, math.MaxInt32))
}

// awaitRoom leaves new connections in the kernel's queue while mostConns are open.
func (s *Server) awaitRoom() {
	for int(s.open.Load()) >= s.mostConns && !s.closing.Load() {
		s.makeRoom()
	}
}

func (s *Server) makeRoom() {
	s.mu.Lock()
	s.reclaim()
	s.mu.Unlock()
	time.Sleep(acceptPause)
}

// endsConnections reports whether a response should be the last on its connection. Those
// that are never idle for long would otherwise keep new clients out for good.
func (s *Server) endsConnections() bool {
	return s.closing.Load() || int(s.open.Load()) >= s.mostConns-s.mostConns/32
}

// Overstays reports whether the previous response on a request's connection should have been the last, and room is still short.
// The handler must then give one that can say so, or a client of streams would keep its place for good. Only that handler may call it.
func Overstays(r *http.Request) bool {
	h, ok := r.Context().Value(handoverKey{}).(*handover)
	return ok && h.toldToEnd > 1
}

// noteState keeps track of the connections that net/http has. One that has yet to send a whole head is idle.
func (s *Server) noteState(conn net.Conn, state http.ConnState) {
	if state == http.StateNew {
		s.inFull.Store(conn, new(atomic.Int64))
	}
	entry, ok := s.inFull.Load(conn)
	if !ok {
		return
	}
	switch idleSince := entry.(*atomic.Int64); state {
	case http.StateNew, http.StateIdle:
		idleSince.Store(int64(time.Since(s.epoch)))
	case http.StateActive:
		idleSince.Store(math.MaxInt64)
	case http.StateHijacked, http.StateClosed:
		s.inFull.Delete(conn)
		if _, bare := conn.(*tls.Conn); bare { // A handover counts its own end, even after a Hijack.
			s.open.Add(-1)
		}
	}
}

// reclaim closes the connections that have been idle longest, up to a sixteenth of the limit.
// So idle clients cannot use up the memory or descriptors that others need. The caller holds mu.
func (s *Server) reclaim() {
	now := time.Since(s.epoch)
	if now-s.reclaimedAt < reclaimEvery {
		return
	}
	s.reclaimedAt = now
	idlers := s.idlers(now - leastIdle)
	slices.SortFunc(idlers, func(a, b idler) int { return cmp.Compare(a.since, b.since) })
	for _, i := range idlers[:min(len(idlers), s.maxConns/16+1)] {
		if c, inLane := i.conn.(*conn); !inLane || c.busy.CompareAndSwap(false, true) {
			go i.conn.Close() // TLS may wait to send its last record
		}
	}
}

type idler struct {
	conn  net.Conn
	since int64
}

// idlers returns the connections that have been idle since a time. The caller holds mu.
func (s *Server) idlers(since time.Duration) (idlers []idler) {
	add := func(i idler) {
		if i.since <= int64(since) {
			idlers = append(idlers, i)
		}
	}
	for c := range s.conns {
		if !c.busy.Load() {
			add(idler{c, c.restedAt.Load()})
		}
	}
	for conn, since := range s.inFull.Range {
		add(idler{conn.(net.Conn), since.(*atomic.Int64).Load()})
	}
	return idlers
}

// Connections is what a Server knows of its clients' connections.
type Connections interface {
	// CountDescriptors adds to the descriptors that requests hold beside their connections, which
	// count against the same limit. It reports whether that limit is exceeded.
	CountDescriptors(delta int) (exceeded bool)
}

// A Watcher is a Handler that is given its server's Connections, before any request.
type Watcher interface{ WatchConnections(Connections) }

// CountDescriptors implements Connections.
func (s *Server) CountDescriptors(delta int) (exceeded bool) {
	return int(s.open.Add(int64(delta))) > s.mostConns
}
