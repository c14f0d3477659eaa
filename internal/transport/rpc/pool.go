package rpc

import (
	"context"
	"net"
	"sync"

	"github.com/placewell/placewell/internal/base/outcome"
)

// Pool keeps one connection for each address and group, all to the same kind of target.
type Pool struct {
	dialer *Dialer
	target Target
	ctx    context.Context
	cancel context.CancelFunc
	links  sync.WaitGroup

	mu     sync.Mutex
	latest map[destination]*link
}

type destination struct {
	address string
	group   uint64
}

// link is one attempt to connect, which all who wait for it share.
type link struct {
	ready chan struct{}
	conn  *Conn // these two are set under Pool.mu, before ready is closed
	err   error
}

// NewPool returns a pool without connections.
func NewPool(dialer *Dialer, target Target) *Pool {
	ctx, cancel := context.WithCancel(context.Background())
	return &Pool{dialer: dialer, target: target, ctx: ctx, cancel: cancel, latest: map[destination]*link{}}
}

// Get returns the connection to address, and dials if there is none that takes
// calls. Dialling goes on for the next caller if ctx ends. Errors are refusals.
func (p *Pool) Get(ctx context.Context, address string) (*Conn, error) {
	return p.GetFor(ctx, address, p.target.Group)
}

// GetFor is Get with another Target.Group.
func (p *Pool) GetFor(ctx context.Context, address string, group uint64) (*Conn, error) {
	to := destination{address, group}
	p.mu.Lock()
	if p.ctx.Err() != nil {
		p.mu.Unlock()
		return nil, outcome.Refused("%w", net.ErrClosed)
	}
	l := p.latest[to]
	if l == nil || l.err != nil || l.conn != nil && l.conn.closing.Load() {
		fresh := &link{ready: make(chan struct{})}
		l, p.latest[to] = fresh, fresh
		p.links.Go(func() { p.keep(to, fresh) })
	}
	conn := l.conn
	p.mu.Unlock()
	if conn != nil {
		return conn, nil
	}
	select {
	case <-l.ready:
		return l.conn, l.err
	case <-ctx.Done():
		return nil, outcome.Refused("connect to %s: %w", address, ctx.Err())
	}
}

// keep dials a link and holds it until it or the pool ends.
func (p *Pool) keep(to destination, l *link) {
	target := p.target
	target.Group = to.group
	conn, err := p.dialer.Dial(p.ctx, to.address, target)
	p.mu.Lock()
	l.conn, l.err = conn, err
	p.mu.Unlock()
	close(l.ready)
	if err == nil {
		select {
		case <-conn.Done():
		case <-p.ctx.Done():
			conn.Close()
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.latest[to] == l {
		delete(p.latest, to)
	}
}

// Close closes every connection.
func (p *Pool) Close() error {
	p.mu.Lock()
	p.cancel()
	p.mu.Unlock()
	p.links.Wait()
	return nil
}
