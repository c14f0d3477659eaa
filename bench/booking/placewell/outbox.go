package main

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/placewell/placewell/bench/booking/job"
)

// desk hands the outbox's keys to its worker through memory. A scan finds those that a crash has left.
type desk struct{ unconfirmed chan string }

func openDesk(context.Context) (*desk, error) { return &desk{make(chan string, 1<<20)}, nil }

func (d *desk) confirmAll(ctx context.Context) error {
	if err := scan(ctx, outbox, func(key string, _ bool) { d.unconfirmed <- key }); err != nil {
		return err
	}
	ticker := time.NewTicker(150 * time.Millisecond)
	defer ticker.Stop()
	// A key waits for one tick at least, by when its transaction has usually been resolved.
	for ripe := 0; ctx.Err() == nil; <-ticker.C {
		waiting := len(d.unconfirmed)
		if err := forEach(ripe, func(int32) error { return confirm(ctx, <-d.unconfirmed) }); err != nil {
			return err
		}
		ripe = waiting - ripe
	}
	return nil
}

var errAborted = errors.New("the booking's transaction was aborted")

func confirm(ctx context.Context, key string) error {
	_, err := bookings.Update(ctx, key, func(b *booking, exists bool) error {
		if !exists {
			return errAborted
		}
		b.Confirmed = true
		return nil
	})
	if errors.Is(err, errAborted) {
		return nil
	}
	if err == nil {
		err = outbox.Delete(ctx, key)
	}
	if err == nil {
		job.Done.Add(1)
	}
	return err
}

func (*desk) done(w http.ResponseWriter, _ *http.Request) { job.Reply(w, job.Done.Load(), nil) }
