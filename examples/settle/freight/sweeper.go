package freight

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

const (
	// sweepEvery is also how long a booking is left to its handler. That only saves work.
	sweepEvery = time.Second
	// The sweeper reads pageSize bookings at a time, and closes sweepWidth side by side, to keep up with many handlers.
	pageSize, sweepWidth = 500, 100
)

// openBookings has a record for each booking that has yet to be closed, under its ID.
var openBookings = state.NewTable[Booking]("open-bookings")

// open writes a booking down. Only the sweeper strikes it out, since a handler cannot know
// whether its answer will be stored.
func open(ctx context.Context, b Booking) error { return openBookings.Put(ctx, b.ID, b) }

// sweep begins with work and not with a wait, since its job may move to another replica at any time.
func (*desk) sweep(ctx context.Context) error {
	for {
		if err := sweepOnce(ctx); err != nil && ctx.Err() == nil {
			placewell.Logger(ctx).Warn("some bookings stay open for now", "error", err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(sweepEvery):
		}
	}
}

func sweepOnce(ctx context.Context) error {
	var closing errgroup.Group
	closing.SetLimit(sweepWidth)
	for cursor := ""; ; {
		page, next, err := openBookings.Scan(ctx, cursor, pageSize)
		for _, entry := range page {
			if time.Since(entry.Value.Opened) >= sweepEvery {
				closing.Go(func() error { return closeBooking(ctx, entry.Value) })
			}
		}
		if cursor = next; cursor == "" || err != nil {
			return errors.Join(err, closing.Wait())
		}
	}
}

// closeBooking may stop anywhere, since the next sweep starts it again.
func closeBooking(ctx context.Context, b Booking) error {
	answer, err := finish(ctx, b)
	if err != nil {
		return err
	}
	// If the handler's own answer was stored, this changes nothing.
	if _, err := placewell.Settle(ctx, b.ID, answer); errors.Is(err, placewell.ErrStillRunning) {
		return nil
	} else if err != nil {
		return err
	}
	return openBookings.Delete(ctx, b.ID)
}
