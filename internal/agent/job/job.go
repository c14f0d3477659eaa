// Package job runs work on one replica at a time, under a claim in the store.
//
// The store deletes a claim no sooner than term after it was written. Its holder
// counts a shorter time from before it sent the write, so it has been told to stop by then.
// It may be paused with writes on their way, so its successor first has the store refuse those.
package job

import (
	"context"
	"crypto/rand"
	"errors"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// space cannot be the name of a table.
	space = "/jobs"
	term  = 10 * time.Second
	every = term / 5
	// format starts the value of a claim.
	format = "1:"
)

var errLost = errors.New("the job's claim could not be renewed")

// claim is one attempt to hold a job.
type claim struct {
	store kv.Store
	// next is the write that takes or renews it.
	next kv.Write
	// until is when it ends, unless it is renewed.
	until atomic.Int64
}

// Run waits until this replica holds the named job, and then runs work, whose ctx
// ends if the claim is lost. If work returns nil, the claim is kept until ctx
// ends, so that no other replica repeats it. Work must give holder to its writes, as kv.Write.Holder.
func Run(ctx context.Context, store kv.Store, version uint64, name string, work func(ctx context.Context, holder uint64) error) error {
	c := &claim{store: store, next: kv.Write{
		Key: kv.Key{Space: space, Name: name}, Value: []byte(format + rand.Text()),
		Version: version, Expiry: kv.Expiry{DeleteAfter: term},
	}}
	if err := c.next.Validate(); err != nil {
		return err
	}
	defer c.release()
	left, err := c.acquire(ctx)
	if err != nil {
		return err
	}

	held, lose := context.WithCancelCause(ctx)
	defer lose(nil)
	expiry := time.AfterFunc(left, func() { lose(errLost) })
	defer expiry.Stop()
	// Renewal outlasts ctx, since work may be slow to stop.
	renewing, stopRenewing := context.WithCancel(context.Background())
	renewed := make(chan struct{})
	go func() {
		defer close(renewed)
		c.keep(renewing, expiry)
	}()
	defer func() {
		stopRenewing()
		<-renewed
	}()

	holder, err := c.succeed(held)
	if err != nil {
		return err
	}
	if err := work(held, holder); err != nil {
		return err
	}
	<-held.Done()
	return context.Cause(held)
}

// acquire returns for how long the claim is held.
func (c *claim) acquire(ctx context.Context) (time.Duration, error) {
	for {
		// Reading first spares the store a write from every waiting replica.
		if r, err := c.store.Get(ctx, c.next.Key); err == nil && (r.Revision == 0 || c.ours(r)) {
			c.next.If = r.Revision
			if left, _ := c.write(ctx); left > 0 {
				return left, nil
			}
		}
		if !sleep.For(ctx, every) {
			return 0, ctx.Err()
		}
	}
}

func (c *claim) keep(ctx context.Context, expiry *time.Timer) {
	for sleep.For(ctx, every) {
		switch left, lost := c.write(ctx); {
		case lost:
			expiry.Reset(0)
			return
		case left > 0:
			expiry.Reset(left)
		}
	}
}

// write returns how long the claim is now good for, or 0 if it was not written.
func (c *claim) write(ctx context.Context) (left time.Duration, lost bool) {
	ctx, cancel := context.WithTimeout(ctx, term/2)
	defer cancel()
	sent := clock.Now()
	r, won, err := c.store.Swap(ctx, c.next)
	if err != nil {
		return 0, false
	}
	// A loss to its own value means that an earlier write's reply was lost.
	if !won && !c.ours(r) {
		return 0, true
	}
	if c.next.If = r.Revision; !won {
		return 0, false
	}
	until := sent.Add(lease.Shrink(term))
	c.until.Store(int64(until))
	return until.Sub(clock.Now()), false
}

func (c *claim) ours(r kv.Record) bool { return string(r.Value) == string(c.next.Value) }

// release lets the next replica start without waiting out the term.
func (c *claim) release() {
	if c.next.If == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	// If this fails, the claim expires.
	_, _, _ = c.store.Swap(ctx, kv.Write{Key: c.next.Key, If: c.next.If, Delete: true, Version: c.next.Version})
}
