package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

// Every call to a target goes through this file, which gives it a deadline. Nothing cancels a system call on a
// network mount whose server is down, so each call has a goroutine of its own, which may be left behind.

const (
	// patience is how long a label may take to be read, and a small object to reach a bucket.
	patience = 5 * time.Second
	// stalledAfter is how long any other call may make no progress.
	stalledAfter = 20 * time.Second
	// An upload has a second more for each slowestUpload bytes.
	slowestUpload = 128 << 10
	// readTries is how often an answer that breaks off is asked for.
	readTries = 5
	// mostLeftBehind bounds the calls that are left behind, since each may hold a thread.
	mostLeftBehind = 256
)

var (
	errStalled  = errors.New("the target does not answer")
	errBrokeOff = errors.New("the target's answer broke off")
)

func uploadTime(size int64) time.Duration { return time.Duration(size/slowestUpload) * time.Second }

// call returns what work does, unless ctx ends, or work goes for longer than limit without calling progress.
func call[T any](ctx context.Context, a *Archive, limit time.Duration, work func(ctx context.Context, progress func()) (T, error)) (none T, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(limit, func() { cancel(errStalled) })
	defer watchdog.Stop()
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	}
	if a.leftBehind.Load() >= mostLeftBehind {
		return none, errStalled
	}
	var result T
	var err error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		result, err = work(ctx, func() { watchdog.Reset(limit) })
	}()
	select {
	case <-ended:
		if err != nil && ctx.Err() != nil {
			return none, context.Cause(ctx)
		}
		return result, err
	case <-ctx.Done():
		a.leftBehind.Add(1)
		go func() {
			<-ended
			a.leftBehind.Add(-1)
		}()
		return none, context.Cause(ctx)
	}
}

// insist is call for a read, which it repeats if the answer stalls or breaks off.
func insist[T any](ctx context.Context, a *Archive, work func(ctx context.Context, progress func()) (T, error)) (result T, err error) {
	for range readTries {
		result, err = call(ctx, a, a.stalledAfter, work)
		if !mayPass(err) {
			break
		}
	}
	return result, err
}

// read gives use an object that must exist. One that keeps failing, in a target whose label can be read, is damaged:
// a service that checks its own disks breaks off its answer, and serves no wrong byte.
func read[T any](ctx context.Context, a *Archive, name string, use func(io.Reader) (T, error)) (T, error) {
	result, err := insist(ctx, a, reading(a, name, use))
	if !mayPass(err) {
		return result, lossOf(err)
	}
	if _, down := a.label(ctx); down != nil {
		return result, err
	}
	// An outage may have ended just before the label was read.
	if result, err = call(ctx, a, a.stalledAfter, reading(a, name, use)); mayPass(err) {
		return result, fmt.Errorf("%w: %s cannot be read: %w", ErrDamaged, name, err)
	}
	return result, lossOf(err)
}

func mayPass(err error) bool { return errors.Is(err, errStalled) || errors.Is(err, errBrokeOff) }

// reading returns the work of giving an object's content to use.
func reading[T any](a *Archive, name string, use func(io.Reader) (T, error)) func(context.Context, func()) (T, error) {
	return func(ctx context.Context, progress func()) (none T, _ error) {
		content, err := a.place.get(ctx, name)
		if err != nil {
			return none, err
		}
		defer content.Close()
		if ctx.Err() != nil {
			return none, ctx.Err() // It was left behind, and must touch nothing of its caller's.
		}
		return use(&watchedReader{ctx, content, progress})
	}
}

// A watchedReader reports its progress, and gives nothing once its call has been left behind.
type watchedReader struct {
	ctx      context.Context
	content  io.Reader
	progress func()
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.content.Read(p)
	r.progress()
	switch {
	case r.ctx.Err() != nil:
		return 0, r.ctx.Err()
	case err != nil && !errors.Is(err, io.EOF):
		return n, fmt.Errorf("%w: %w", errBrokeOff, err)
	}
	return n, err
}

func (a *Archive) upload(ctx context.Context, name string, content io.Reader, size int64) error {
	return a.do(ctx, a.stalledAfter+uploadTime(size), func(ctx context.Context) error { return a.place.put(ctx, name, content, size) })
}

func (a *Archive) remove(ctx context.Context, name string) error {
	return a.do(ctx, a.stalledAfter, func(ctx context.Context) error { return a.place.remove(ctx, name) })
}

// find fails with fs.ErrNotExist if there is no such object.
func (a *Archive) find(ctx context.Context, name string) error {
	return a.do(ctx, patience, func(ctx context.Context) error { return a.place.find(ctx, name) })
}

func (a *Archive) do(ctx context.Context, limit time.Duration, work func(context.Context) error) error {
	_, err := call(ctx, a, limit, func(ctx context.Context, _ func()) (none struct{}, _ error) { return none, work(ctx) })
	return err
}

// list returns the whole names of the objects that begin with prefix and sort after the name after.
// It may lack any that is put or deleted meanwhile.
func (a *Archive) list(ctx context.Context, prefix, after string) ([]string, error) {
	return insist(ctx, a, func(ctx context.Context, progress func()) (names []string, _ error) {
		err := a.place.list(ctx, prefix, after, func(name string) {
			progress()
			if name > after {
				names = append(names, name)
			}
		})
		return names, err
	})
}
