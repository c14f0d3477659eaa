package replica

import (
	"context"
	"errors"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/consensus"
)

const (
	releaseLimit  = 10 * time.Second
	handOverLimit = 2 * time.Second
)

var errClosed = errors.New("the replica is closed")

// Done is closed when the replica has stopped; Close then gives the reason.
func (g *Group) Done() <-chan struct{} { return g.ctx.Done() }

// Close hands over leadership and stops. Call it before closing the Server.
func (g *Group) Close() error { return g.close() }

func (g *Group) shutDown() error {
	var yielding bool
	_ = g.with(func(c *consensus.Core) { g.closing, yielding = true, c.Resign() })
	// It stays for its proposals, and until its successor has won, since its vote may help.
	g.awaitCore(handOverLimit, func(c *consensus.Core) bool {
		s := c.Status()
		return c.Idle() && (!yielding || s.Leader != "" && s.Leader != s.Address)
	})
	g.leave()
	g.mu.Lock()
	g.stop(errClosed)
	g.mu.Unlock()
	released := make(chan struct{})
	go func() { g.users.Wait(); g.db.Drain(); close(released) }()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	select {
	case <-released:
	case <-sleep.AfterAwake(ctx, releaseLimit):
		return errors.New("the replica has stopped, but its files stay open: the disk is stalled or full")
	}
	if err := context.Cause(g.ctx); !errors.Is(err, errClosed) {
		return errors.Join(err, g.closeFiles())
	}
	return g.closeFiles()
}

// awaitCore waits until a condition holds, the replica has stopped, or the limit is over. A pause
// of the process does not use the limit up, since the work that is awaited was paused too.
func (g *Group) awaitCore(limit time.Duration, holds func(*consensus.Core) bool) {
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	go func() { sleep.Awake(ctx, limit); cancel() }()
	for done := false; !done && sleep.For(ctx, time.Millisecond); {
		_ = g.with(func(c *consensus.Core) { done = holds(c) })
	}
}

func (g *Group) closeFiles() (err error) {
	if g.log != nil {
		err = g.log.Close()
	}
	if g.mark != nil {
		err = errors.Join(err, g.mark.Close())
	}
	if g.db != nil {
		err = errors.Join(err, g.db.Close())
	}
	return err
}
