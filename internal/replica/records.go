package replica

import (
	"bufio"
	"context"
	"errors"
	"io"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/replica/statedb"
	"github.com/placewell/placewell/internal/transport/rpc"
)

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
	select {
	case g.copying <- struct{}{}:
		defer func() { <-g.copying }()
	default:
		return outcome.Refused("another copy of the state is arriving")
	}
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
	timer := time.AfterFunc(copyTimeout, func() { t.w.CloseWithError(errSilentSource) })
	defer timer.Stop()
	return t.r.Read(p)
}
