package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/placewell/placewell/bench/booking/job"
	"github.com/placewell/placewell/state"
)

// stock gives each sailing its capacity, as schema.sql does.
func (*desk) stock(w http.ResponseWriter, r *http.Request) {
	job.Reply(w, "stocked", forEach(job.Sailings+1, func(id int32) error { return space.Give(r.Context(), keyOf(id), job.Capacity(id)) }))
}

func (*desk) totals(w http.ResponseWriter, r *http.Request) {
	var t job.Totals
	err := scan(r.Context(), bookings, func(_ string, b booking) {
		t.Bookings++
		if b.Confirmed {
			t.Confirmed++
		}
	})
	left, spaceErr := sum(r.Context(), space, job.Sailings+1)
	t.Units = job.Capacity(0) + job.Sailings*job.Capacity(1) - left
	var debitedErr error
	t.Debited, debitedErr = sum(r.Context(), debited, job.Accounts+1)
	job.Reply(w, t, errors.Join(err, spaceErr, debitedErr))
}

func sum(ctx context.Context, counter *state.Counter, keys int) (int64, error) {
	var total atomic.Int64
	err := forEach(keys, func(id int32) error {
		least, most, err := counter.Bounds(ctx, keyOf(id))
		if least != most {
			return fmt.Errorf("key %d still has holds", id)
		}
		total.Add(least)
		return err
	})
	return total.Load(), err
}

func scan[T any](ctx context.Context, table *state.Table[T], visit func(string, T)) error {
	for cursor := ""; ; {
		page, next, err := table.Scan(ctx, cursor, 1000)
		for _, entry := range page {
			visit(entry.Key, entry.Value)
		}
		if err != nil || next == "" {
			return err
		}
		cursor = next
	}
}

// forEach calls work with each number below count, many at a time.
func forEach(count int, work func(int32) error) error {
	errs := make([]error, min(count, 256))
	var workers sync.WaitGroup
	for first := range errs {
		workers.Go(func() {
			for i := first; i < count && errs[first] == nil; i += len(errs) {
				errs[first] = work(int32(i))
			}
		})
	}
	workers.Wait()
	return errors.Join(errs...)
}
