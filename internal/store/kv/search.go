package kv

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// quietFor is how long operations wait without any reply before the client asks
	// whether another server serves. Asking gives up nothing, so it can be early. It
	// must be: one request meets a lost leader through several clients in turn.
	quietFor = 100 * time.Millisecond
	// precedence is the head start that a server has over the next in its shard
	// when both can serve. Clients that share a server share its batches.
	precedence = 150 * time.Millisecond
)

// watch sees that check runs soon.
func (l *link) watch() {
	if !l.watching.Load() && !l.watching.Swap(true) {
		l.answered.Store(false)
		l.timer.Reset(quietFor)
	}
}

func (l *link) check() {
	quiet := !l.answered.Load()
	l.watching.Store(false)
	if len(l.places) < maxUnderWay {
		if l.watch(); quiet {
			l.search()
		}
	}
}

// search looks for the serving member, unless a search is running already. Every
// server is asked at once, and answers when it can serve. So a silent one delays
// nothing, a new leader is found as it is elected, and the connection to it is
// open beforehand. The result is closed when the search ends.
func (l *link) search() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.searched == nil {
		l.searched, l.problem = make(chan struct{}), errors.New("no server is serving")
		ctx, found := context.WithTimeout(l.client.ctx, Patience)
		for rank, address := range l.servers {
			go l.await(ctx, found, rank, address)
		}
		context.AfterFunc(ctx, func() {
			found()
			l.mu.Lock()
			defer l.mu.Unlock()
			close(l.searched)
			l.searched = nil
		})
	}
	return l.searched
}

func (l *link) lastProblem() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.problem
}

// await asks one server until it can serve or the search ends.
func (l *link) await(ctx context.Context, found func(), rank int, address string) {
	a := attempts{ctx: ctx, closed: ctx}
	for {
		conn, err := l.client.pool.Get(ctx, address)
		var d Description
		if err == nil {
			d, err = OpAwait.Call(ctx, conn, struct{}{})
		}
		if err == nil {
			if d.Database != "" {
				_, err = a.wait(nil, time.Duration(rank)*precedence, errClosed)
			}
			if err == nil {
				l.noteHistory(d)
				if d.Guesses {
					l.guesser.Store(conn)
				}
				l.relays.offered.Store(d.Relays)
				if old := l.conn.Swap(conn); old != nil && old != conn {
					old.Close() // What waits on it is sent again, to conn.
				}
				found()
			}
			return
		}
		if a.pause(err) != nil {
			return
		}
		l.mu.Lock()
		l.problem = fmt.Errorf("%s: %w", address, err)
		l.mu.Unlock()
	}
}
