package freight

import (
	"context"
	"errors"
	"hash/crc32"
	"strconv"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/state"
)

const (
	// A table cannot be listed, so open bookings lie in a fixed number of records. A record holds
	// 1 MiB, so have one for each few hundred bookings that can be open at once.
	trays = 16
	// sweepEvery is also how long a booking is left to its handler. That only saves work.
	sweepEvery = time.Second
)

type tray struct{ Bookings map[string]Booking }

var openBookings = state.NewTable[tray]("open")

func trayOf(b Booking) string { return strconv.Itoa(int(crc32.ChecksumIEEE([]byte(b.ID)) % trays)) }

// open writes a booking down. Only the sweeper strikes it out, since a handler cannot know
// whether its answer will be stored.
func open(ctx context.Context, b Booking) error {
	_, err := openBookings.Update(ctx, trayOf(b), func(t *tray, _ bool) error {
		if t.Bookings == nil {
			t.Bookings = map[string]Booking{}
		}
		t.Bookings[b.ID] = b
		return nil
	})
	return err
}

// sweep begins with work and not with a wait, since its job may move to another replica at any time.
func (*desk) sweep(ctx context.Context) error {
	for {
		for i := range trays {
			t, _, err := openBookings.Get(ctx, strconv.Itoa(i))
			for _, b := range t.Bookings {
				if time.Since(b.Opened) >= sweepEvery {
					err = errors.Join(err, closeBooking(ctx, b))
				}
			}
			if err != nil && ctx.Err() == nil {
				placewell.Logger(ctx).Warn("some bookings stay open for now", "error", err)
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(sweepEvery):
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
	_, err = openBookings.Update(ctx, trayOf(b), func(t *tray, _ bool) error {
		delete(t.Bookings, b.ID)
		return nil
	})
	return err
}
