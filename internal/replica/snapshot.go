package replica

import (
	"bufio"
	"context"
	"errors"
	"io"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/frame"
	"github.com/placewell/placewell/internal/replica/statedb"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	snapshotRetry = 500 * time.Millisecond
	// A copy that brings no bytes for this long is given up, so that a sender
	// that vanished cannot keep the next one out.
	copyTimeout = 10 * time.Second
)

// stagedSnapshot is a received snapshot that the core has decided to install.
type stagedSnapshot struct {
	staged    *statedb.Staged
	installed chan struct{}
}

// sendSnapshot streams the state to a member that the log cannot bring up to date.
func (g *Group) sendSnapshot(e consensus.Envelope) {
	var busy bool
	_ = g.with(func(*consensus.Core) { busy, g.sending[e.Address] = g.sending[e.Address], true })
	err := errors.New("another is under way")
	if !busy {
		err = g.streamSnapshot(e)
	}
	if err != nil && sleep.For(g.ctx, snapshotRetry) {
		g.config.Logger.Warn("could not send a snapshot", "member", e.Address, "error", err)
	}
	_ = g.with(func(c *consensus.Core) {
		if !busy {
			delete(g.sending, e.Address)
		}
		c.SnapshotSent(e, err == nil)
	})
}

func (g *Group) streamSnapshot(e consensus.Envelope) error {
	conn, err := g.dial(e.Address) // its own, so that heartbeats do not queue behind it
	if err != nil {
		return err
	}
	defer conn.Close()
	stream, err := opSnapshot.Open(g.ctx, conn, g.config.Address)
	if err != nil {
		return err
	}
	defer stream.Close()
	if _, err := stream.Write(frame.Append(nil, 0, e.Append)); err != nil {
		return err
	}
	if err := g.copyState(stream); err != nil {
		return err
	}
	_, err = stream.Result()
	return err
}

func (g *Group) copyState(w io.Writer) error {
	if err := g.storeHeld(); err != nil {
		return err
	}
	view, err := g.db.View()
	if err != nil {
		return err
	}
	defer view.Close()
	if view.Checkpoint.Index == 0 {
		return errors.New("this replica is empty")
	}
	return view.Copy(w)
}

// stage puts a copy on disk, or an empty state if r is nil, and then runs f.
func (g *Group) stage(r io.Reader, f func(*statedb.Staged) error) error {
	if g.copying.Swap(true) {
		return outcome.Refused("another copy of the state is arriving")
	}
	defer g.copying.Store(false)
	return g.use(func() error {
		staged, err := g.db.Stage(r)
		if err != nil {
			return err
		}
		if err = f(staged); g.ctx.Err() != nil {
			return err // the log writer may still be installing it, and Open cleans up
		}
		return errors.Join(err, staged.Discard())
	})
}

// incoming returns a reader of a handler's stream that fails when the stream
// falls silent or the replica stops, and a function that releases it.
func (g *Group) incoming(ctx context.Context) (io.Reader, func()) {
	r, w := io.Pipe()
	go func() {
		_, err := io.Copy(w, rpc.StreamOf(ctx))
		w.CloseWithError(err)
	}()
	stop := context.AfterFunc(g.ctx, func() { w.CloseWithError(errClosed) })
	return bufio.NewReader(timeoutReader{r, w}), func() { stop(); r.Close() }
}

// timeoutReader fails a read that gets no bytes within copyTimeout.
type timeoutReader struct {
	r *io.PipeReader
	w *io.PipeWriter
}

func (t timeoutReader) Read(p []byte) (int, error) {
	timer := time.AfterFunc(copyTimeout, func() { t.w.CloseWithError(errors.New("the sender fell silent")) })
	defer timer.Stop()
	return t.r.Read(p)
}

// receiveSnapshot returns once the snapshot is installed, or proves not to be needed.
func (g *Group) receiveSnapshot(ctx context.Context, from string) (struct{}, error) {
	r, release := g.incoming(ctx)
	defer release()
	e, _, err := readEnvelope(r, from, nil)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, g.stage(r, func(staged *statedb.Staged) error {
		var needed bool
		o := &stagedSnapshot{staged, make(chan struct{})}
		err := g.with(func(c *consensus.Core) {
			g.offered = o
			c.Offer(e, staged.Checkpoint)
			needed = c.Installing()
		})
		if !needed {
			return err
		}
		select {
		case <-o.installed:
			return nil
		case <-g.ctx.Done():
			return errClosed
		}
	})
}

func (g *Group) install(at consensus.Checkpoint) error {
	if err := g.storeHeld(); err != nil {
		return err
	}
	if err := g.offered.staged.Install(at); err != nil {
		return err
	}
	return g.machine.Restore(g.db.DB)
}
