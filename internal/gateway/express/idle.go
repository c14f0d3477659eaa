package express

import (
	"cmp"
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
func MaxConns() int {
	descriptors := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // without it, only the cores count
	return min(connsPerCore*min(runtime.GOMAXPROCS(0), 8), int(min(descriptors.Cur, math.MaxInt32)/8*7))
}

// noteState keeps track of the connections that net/http has. One that has yet to send a whole head is idle.
func (s *Server) noteState(conn net.Conn, state http.ConnState) {
	if state == http.StateNew {
		s.inFull.Store(conn, new(atomic.Int64))
		s.inFullCount.Add(1)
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
		s.inFullCount.Add(-1)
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
	type idler struct {
		conn  net.Conn
		since int64
	}
	var idlers []idler
	for c := range s.conns {
		if !c.busy.Load() {
			idlers = append(idlers, idler{c, c.restedAt.Load()})
		}
	}
	for conn, since := range s.inFull.Range {
		idlers = append(idlers, idler{conn.(net.Conn), since.(*atomic.Int64).Load()})
	}
	idlers = slices.DeleteFunc(idlers, func(i idler) bool { return i.since > int64(now-leastIdle) })
	slices.SortFunc(idlers, func(a, b idler) int { return cmp.Compare(a.since, b.since) })
	for _, i := range idlers[:min(len(idlers), s.maxConns/16+1)] {
		if c, inLane := i.conn.(*conn); !inLane || c.busy.CompareAndSwap(false, true) {
			go i.conn.Close() // TLS may wait to send its last record
		}
	}
}
