package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/shard"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// maxSnapshots is how many backups may read from a server at once. Each holds back
// the reclaiming of space, and one of PostgreSQL's connections.
const maxSnapshots = 3

var (
	errManySnapshots = outcome.Refused("%d other backups are being taken", maxSnapshots)
	errNewGeneration = errors.New("a generation of the store has just begun")
	errPauseOver     = errors.New("it resumed before the other shards had paused")
	errSnapshotIdle  = errors.New("the backup read nothing for " + engine.SnapshotIdle.String())
)

// snapshot serves kv.OpSnapshot, where the steps are described.
func (s *server) snapshot(ctx context.Context, pause time.Duration) (none struct{}, err error) {
	stream := rpc.StreamOf(ctx)
	if stream == nil {
		return none, outcome.Refused("a snapshot needs a stream")
	}
	reader, format := rpc.NotifierOf(ctx).Release(), uint64(0)
	if err := s.view(ctx, nil, func(v *shard.View) { format = v.Settings().Format }); err != nil {
		return none, err
	}
	if err := checkReader(reader, format); err != nil {
		return none, err
	}
	snapshot, err := s.leaseSnapshot(ctx)
	if err != nil {
		return none, refusal(err)
	}
	defer snapshot.end(nil)
	if err := cmp.Or(manage.Signal(stream), manage.AwaitSignal(stream)); err != nil {
		return none, err
	}
	if err := s.pinWhilePaused(snapshot, stream, min(pause, manage.MaxPause)); err != nil {
		return none, err
	}
	v, out := shard.NewView(snapshot, nil), cbor.NewEncoder(stream)
	if err := cmp.Or(v.Err(), checkReader(reader, v.Settings().Format)); err != nil { // It may have been raised meanwhile.
		return none, err
	}
	if err := out.Encode(v.Holdings()); err != nil {
		return none, err
	}
	return none, shard.Copy(snapshot, func(p *kv.Page) error { return out.Encode(p.Append(nil)) })
}

// checkReader refuses a command that would write the rows into a file of too low a format, which its release would restore and misread.
func checkReader(reader release.Number, format uint64) error {
	if reader < release.Current && format > kv.PreviousRowFormat {
		return outcome.Refused("the shard has been upgraded, and the command is of %s; take the backup with that of %s", reader, release.Current)
	}
	return nil
}

// pinWhilePaused pins the snapshot within a batch, and keeps that batch open until
// the client's signal. If it then commits, no server of the shard has committed
// anything meanwhile, and all that the snapshot shows is durable. The batch never
// waits for the stream itself, so no client can hold it for longer than limit.
func (s *server) pinWhilePaused(snapshot *leasedSnapshot, stream io.ReadWriter, limit time.Duration) error {
	paused, resumed, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	go func() {
		var failure error
		err := s.change(snapshot.ctx, func(b *shard.Batch) {
			if !b.MayCopy() {
				failure = errNewGeneration
				return
			}
			ctx, cancel := context.WithTimeoutCause(snapshot.ctx, cmp.Or(limit, manage.MaxPause), errPauseOver)
			defer cancel()
			if failure = snapshot.use(func() error { return snapshot.inner.Pin(ctx) }); failure != nil {
				return
			}
			if close(paused); limit > 0 {
				select {
				case <-resumed:
				case <-ctx.Done():
					failure = context.Cause(ctx)
				}
			}
		})
		ended <- cmp.Or(err, failure)
	}()
	select {
	case <-paused:
	case err := <-ended:
		if err != nil {
			return err
		}
		ended <- nil
	}
	if err := cmp.Or(manage.Signal(stream), manage.AwaitSignal(stream)); err != nil {
		return err
	}
	close(resumed)
	return <-ended
}

// A leasedSnapshot is closed once it lies unread, or its call or server ends, even
// if its handler is still waiting for the client.
type leasedSnapshot struct {
	ctx  context.Context
	end  context.CancelCauseFunc
	idle *time.Timer

	mu    sync.Mutex // held to use or close inner
	inner engine.Snapshot
}

func (s *server) leaseSnapshot(ctx context.Context) (*leasedSnapshot, error) {
	if s.snapshots.Add(1) > maxSnapshots {
		s.snapshots.Add(-1)
		return nil, errManySnapshots
	}
	l := new(leasedSnapshot)
	l.ctx, l.end = context.WithCancelCause(ctx)
	l.idle = time.AfterFunc(engine.SnapshotIdle, func() { l.end(errSnapshotIdle) })
	forget := context.AfterFunc(s.working, func() { l.end(errClosing) })
	inner, err := s.engine.Snapshot(l.ctx)
	l.inner = inner
	context.AfterFunc(l.ctx, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if err == nil {
			inner.Close()
		}
		l.idle.Stop()
		forget()
		s.snapshots.Add(-1)
	})
	if err != nil {
		l.end(err)
	}
	return l, err
}

func (l *leasedSnapshot) use(f func() error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := context.Cause(l.ctx); err != nil {
		return err
	}
	l.idle.Reset(engine.SnapshotIdle)
	return f()
}

// Get implements engine.Reader.
func (l *leasedSnapshot) Get(keys []string) (values [][]byte, err error) {
	err = l.use(func() (err error) { values, err = l.inner.Get(keys); return err })
	return values, err
}

// Range implements engine.Reader.
func (l *leasedSnapshot) Range(from, to string, limit, size int) (rows []engine.Row, err error) {
	err = l.use(func() (err error) { rows, err = l.inner.Range(from, to, limit, size); return err })
	return rows, err
}
