package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
)

const (
	// quietFor is how long operations wait without any reply before the client asks
	// whether another server serves. Asking gives up nothing, so it can be early. It
	// must be: one request meets a lost leader through several clients in turn.
	// On a slow shard the time that it has lately needed takes its place, since asking costs every server a call.
	quietFor = 100 * time.Millisecond
	// precedence is the head start that a server has over the next in its shard
	// when both can serve. Clients that share a server share its batches.
	precedence = 150 * time.Millisecond
	// renewAfter is the age at which a path in use is found again. Tickets take their date
	// from the path, and a write in doubt with a date of yesterday ends as unknown.
	renewAfter = time.Hour
)

// watch sees that check runs soon.
func (l *link) watch() {
	if !l.watching.Load() && !l.watching.Swap(true) {
		l.repliesBefore.Store(l.replies.Load())
		wait := max(quietFor, l.patience())
		if p := l.path.Load(); p != nil {
			wait = max(wait, p.conn.Probe())
		}
		l.timer.Reset(wait)
	}
}

func (l *link) check() {
	quiet := l.replies.Load() == l.repliesBefore.Load()
	l.watching.Store(false)
	waiting := len(l.places) < maxUnderWay
	if waiting {
		l.watch()
	}
	p := l.path.Load()
	due := p != nil && (p.via != 0 && time.Now().After(p.retryAt) || time.Since(p.found) > renewAfter || p.description.Blank)
	switch {
	case due:
		l.search()
	case !waiting || !quiet:
	case p != nil && p.via == 0 && p.description.Database == "":
		l.searchBeside(p.server) // The question would only join the queue of a leader that is slow.
	default:
		l.search()
	}
}

// A search is one look for a path to the serving member. A new list of servers ends it.
type search struct {
	*link
	ctx   context.Context
	end   context.CancelFunc
	since uint64 // the epoch of its list of servers
	heard uint64 // the link's replies when it began
	// listed is that list, and hopeful counts those in it that have yet to say that they are blank.
	listed  []string
	hopeful atomic.Int32
	// spared is a server that is not asked, if there is one.
	spared string
}

// search looks for the serving member, unless a search is running already. Every
// server is asked at once, and answers when it can serve. So a silent one delays
// nothing, a new leader is found as it is elected, and the connection to it is
// open beforehand. The result is closed when the search ends.
func (l *link) search() <-chan struct{} { return l.searchBeside("") }

// searchBeside is search, but need not ask the given server.
func (l *link) searchBeside(spared string) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.searching; s != nil && s.spared != "" && s.spared != spared {
		s.end()
	}
	if l.searching == nil || l.searching.ctx.Err() != nil {
		s := &search{link: l, since: l.epoch, listed: l.servers, heard: l.replies.Load(), spared: spared}
		s.ctx, s.end = context.WithTimeout(l.client.ctx, RetryTimeout)
		l.searching, l.problem = s, errors.New("no server is serving")
		go s.run()
	}
	return l.searching.ctx.Done()
}

func (s *search) run() {
	s.hopeful.Store(int32(len(s.listed)))
	s.askAll(0)
	forwardAt := time.Now().Add(s.patience())
	for forwarded := false; sleep.For(s.ctx, ForwardAfter) && !s.keepPath(); {
		if !forwarded && time.Since(forwardAt) >= ForwardAfter/2 {
			forwarded = true
			s.askAll(ToLeader)
		}
	}
}

// keepPath ends the search if the link's path has carried a reply since it began.
func (s *search) keepPath() bool {
	p := s.path.Load()
	if p == nil || s.replies.Load() == s.heard {
		return false
	}
	kept := *p
	kept.retryAt = time.Now().Add(min(time.Since(p.found), retryDirectEvery))
	s.path.CompareAndSwap(p, &kept)
	s.end()
	return true
}

func (l *link) noteProblem(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.problem = err
}

func (l *link) lastProblem() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.problem
}

func (s *search) askAll(via uint16) {
	for rank, address := range s.listed {
		if address != s.spared {
			go s.await(rank, address, via)
		}
	}
}

// await asks one server until it can serve, or forward, or the search ends.
func (s *search) await(rank int, address string, via uint16) {
	a := attempts{ctx: s.ctx, closed: s.ctx}
	for began := time.Now(); ; {
		conn, err := s.client.pool.GetFor(s.ctx, address, uint64(s.id))
		p := &path{conn: conn, server: address, via: via}
		told := s.witness.testimony()
		if err = cmp.Or(err, s.checkDetour(via)); err == nil {
			p.description, err = callOn(s.ctx, p, OpTestify, told)
		}
		if err = cmp.Or(err, s.checkDetour(via)); err == nil {
			err = s.verify(p)
		}
		if err == nil {
			if p.description.Descends {
				s.witness.merge(told)
			}
			if p.description.Blank {
				// An empty database proves nothing, so it stands for the shard only if every server has one.
				if s.hopeful.Add(-1) > 0 {
					return
				}
				rank = 0
			}
			if p.description.Stopped || p.description.Doubtful {
				rank += len(s.listed) // Only this server may have restarted, or been pointed at an old copy.
			}
			if p.description.Database != "" {
				_, err = a.wait(nil, time.Duration(rank)*precedence, errClosed)
			}
			if err == nil && (via == 0 || !s.keepPath()) {
				s.adopt(p)
			}
			return
		}
		// A server holds a direct question, but refuses one to forward at once. All the clients of a slow shard may be asking.
		if a.pause(err) != nil || via != 0 && !sleep.For(s.ctx, time.Since(began)/2) {
			return
		}
		if via == 0 {
			s.noteProblem(fmt.Errorf("%s: %w", address, err))
		}
	}
}

var errLeaderInReach = errors.New("the leader answers pings")

// checkDetour refuses a path through a follower while the leader is only slow. Each change of path sends the
// client's writes again, to the back of the same queue, so they might never reach its front.
func (s *search) checkDetour(via uint16) error {
	if p := s.path.Load(); via != 0 && p != nil && p.via == 0 && p.conn.Responsive() && !p.conn.Lagging() {
		return errLeaderInReach
	}
	return nil
}

// adopt makes p the link's path, unless the search has found another.
func (s *search) adopt(p *path) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return
	}
	if s.superseded(p) { // The client has been told so since p was verified.
		s.end()
		return
	}
	s.noteHistory(p.description)
	s.relays.offered.Store(p.description.Receipts)
	if p.description.Receipts && s.client.dialer.Datagrams != nil {
		s.relays.ready() // This subscribes, which a new version would otherwise do for every shard at its cut.
	}
	p.found = time.Now()
	if old := s.path.Swap(p); old != nil && old.conn != p.conn {
		s.abandon(old)
	}
	s.end()
}

// abandon has what waits on a former path sent again. A server that has handed over its lead refuses that by itself, and
// goes on to relay receipts on the same connection. So the connection is closed only if it has to be.
func (l *link) abandon(old *path) {
	if !old.takesPosts() || !old.conn.Responsive() || old.conn.Lagging() {
		old.conn.Close()
		return
	}
	time.AfterFunc(quietFor, func() {
		if p := l.path.Load(); old.conn.InFlight() > 0 && (p == nil || p.conn != old.conn) {
			old.conn.Close()
		}
	})
}

// unreachableAfter is how long a shard may be silent before it counts as out of reach.
const unreachableAfter = 500 * time.Millisecond

// Unreachable reports whether the client has been looking for some shard for a while, with no reply from it.
func (c *Client) Unreachable() bool {
	return slices.ContainsFunc(c.routes.Load().present, func(l *link) bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		s := l.searching
		if s == nil || s.ctx.Err() != nil || l.replies.Load() != s.heard {
			return false
		}
		deadline, _ := s.ctx.Deadline()
		return RetryTimeout-time.Until(deadline) > unreachableAfter
	})
}
