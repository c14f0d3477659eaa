package mirror_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/state"
)

// charging adds to a receipt. One that is stamped is never the same in two runs.
func charging(cents int64, stamped bool) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := receipts.Update(ctx, "r", func(o *order, _ bool) error {
			if o.Cents += cents; stamped {
				o.Customer = placewell.RequestID(ctx)
			}
			return nil
		})
		return err
	}
}

func TestASecondChangeDiffersAndAReadOfTheFirstDoesNot(t *testing.T) {
	type step = func(context.Context) error
	const twice, unread = "write:receipts.(twice)", "it reads what it has written, which the old version does not"
	plain, stamped, half := charging(price, false), charging(price, true), charging(price/2, false)
	get := func(ctx context.Context) error {
		found, _, err := receipts.Get(ctx, "r")
		if found.Customer == placewell.RequestID(ctx) {
			t.Error("a copy was told its own write")
		}
		return err
	}
	getAndPut := func(ctx context.Context) error {
		found, _, err := receipts.Get(ctx, "r")
		found.Cents += price
		return errors.Join(err, receipts.Put(ctx, "r", found))
	}
	// A release that stores another field writes other bytes than the real request did.
	put := func(o order) step { return func(ctx context.Context) error { return receipts.Put(ctx, "r", o) } }
	bare, filled, look := put(order{Cents: price}), put(order{Cents: price, Customer: "ada"}), charging(0, false)
	getAndName := func(name string) step {
		return func(ctx context.Context) error {
			_, _, err := receipts.Get(ctx, "r")
			return errors.Join(err, put(order{Cents: price, Customer: name})(ctx))
		}
	}
	fill := func(ctx context.Context) error {
		_, err := receipts.Update(ctx, "r", func(o *order, _ bool) error { o.Customer = "ada"; return nil })
		return err
	}
	const both = "it reads what it has written"
	list := func(ctx context.Context) error { _, _, err := receipts.Scan(state.Outside(ctx), "", 1); return err }
	for name, c := range map[string]struct {
		old, next []step
		differs   string
		stopped   scratch.Cause
	}{
		"a second update":                              {[]step{plain}, []step{plain, plain}, "write:receipts.Cents", ""},
		"a second update of a varied value":            {[]step{stamped}, []step{stamped, stamped}, twice, ""},
		"a get and a put of a varied value":            {[]step{stamped}, []step{stamped, getAndPut}, twice, ""},
		"a read":                                       {[]step{plain}, []step{plain, get}, "", ""},
		"a read of a varied value":                     {[]step{stamped}, []step{stamped, get}, "", unread},
		"a listing":                                    {[]step{plain}, []step{plain, list}, "", "it lists a table to which it writes, which the old version does not"},
		"an idle update in both":                       {[]step{bare, look}, []step{filled, look}, "", both},
		"an update in both that fills a field":         {[]step{bare, look}, []step{filled, fill}, "", both},
		"a read in both":                               {[]step{bare, get}, []step{filled, get}, "", both},
		"a get and a put in both":                      {[]step{bare, getAndName("")}, []step{filled, getAndName("bob")}, "", both},
		"a new idle update of a varied value":          {[]step{stamped}, []step{stamped, look}, "", unread},
		"a second change after a read in both":         {[]step{bare, get}, []step{filled, get, plain}, twice, ""},
		"a second change after an idle update in both": {[]step{bare, look}, []step{filled, look, plain}, twice, ""},
		"two updates in both":                          {[]step{half, half}, []step{half, half}, "", "it reads what it has written"},
	} {
		t.Run(name, func(t *testing.T) {
			inAndOutOfTransactions(t, func(t *testing.T, within func(context.Context, step) error) {
				doing := func(steps []step) *build {
					return serving(func(_ *desk, ctx context.Context) (any, error) {
						return nil, within(ctx, func(ctx context.Context) (err error) {
							for _, step := range steps {
								err = errors.Join(err, step(ctx))
							}
							return err
						})
					})
				}
				s := openShop(t, layouts["apart"], doing(c.old), doing(c.next))
				sample := s.request("/other", http.StatusOK)
				round, stopped := s.round(sample)
				if want := slices.DeleteFunc([]string{c.differs}, func(f string) bool { return f == "" }); stopped != c.stopped || !slices.Equal(round.Differed(), want) {
					t.Errorf("the copies differ in %q; stopped: %q", round.Differed(), stopped)
				}
				if c.differs != twice {
					return
				}
				unread := scratch.Cause(unread)
				if len(c.old) > 1 {
					unread = both
				}
				if round.Partly() != unread {
					t.Errorf("it is counted as tried, but for %q", round.Partly())
				}
				for _, flag := range []string{twice, "write:receipts"} {
					if round, stopped := s.round(sample, flag); stopped != unread || len(round.Differed()) > 0 {
						t.Errorf("with %s expected, the copies differ in %q; stopped: %q", flag, round.Differed(), stopped)
					}
				}
			})
		})
	}
}

func TestASecondChangeByOneOldCopyIsNoise(t *testing.T) {
	for _, odd := range []int64{1, 3} {
		var copies atomic.Int64
		b := serving(func(_ *desk, ctx context.Context) (any, error) {
			err := charging(price, true)(ctx)
			if isCopy(ctx) && copies.Add(1) == odd {
				err = charging(price, true)(ctx)
			}
			return nil, err
		})
		s := openShop(t, layouts["together"], b, b)
		if round, stopped := s.round(s.request("/other", http.StatusOK)); stopped == "" || !round.Noisy() || len(round.Differed()) > 0 {
			t.Errorf("with a second change in copy %d, the round is %+v; stopped: %q", odd, round, stopped)
		}
	}
}

func TestACopyThatPollsHangsAndIsGivenNothingTooOld(t *testing.T) {
	polls := map[string]func(context.Context) (int64, error){
		"an absent record": func(ctx context.Context) (int64, error) { _, _, err := receipts.Get(ctx, "none"); return -1, err },
		"a record": func(ctx context.Context) (int64, error) {
			found, _, err := receipts.Get(ctx, "clock")
			return found.Cents, err
		},
		"a listing": func(ctx context.Context) (int64, error) {
			page, _, err := receipts.Scan(ctx, "", 1)
			if err != nil {
				return 0, err
			}
			return page[0].Value.Cents, nil
		},
		"a counter": func(ctx context.Context) (int64, error) {
			_, most, err := credit.Bounds(ctx, "clock")
			return most, err
		},
	}
	for name, poll := range polls {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				var seconds atomic.Int64
				s := openShop(t, layouts["together"], answering(nil), serving(func(_ *desk, ctx context.Context) (any, error) {
					for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
						given, err := poll(ctx)
						if err != nil {
							return nil, err
						}
						if now := seconds.Load(); given >= 0 && time.Duration(now-given)*time.Second > scratch.MaxAge {
							t.Errorf("at second %d, the copy was given the value of second %d", now, given)
						}
					}
					return nil, ctx.Err()
				}))
				must.Pass(t, receipts.Put(s.ctx, "clock", order{}))
				sample, ended := s.request("/other", http.StatusOK), make(chan struct{})
				go func() {
					defer close(ended)
					for range 29 {
						time.Sleep(time.Second)
						s.store.armed.Store(false)
						if err := errors.Join(receipts.Put(s.ctx, "clock", order{Cents: seconds.Load() + 1}), credit.Give(s.ctx, "clock", 1)); err != nil {
							t.Error(err)
						}
						seconds.Add(1)
					}
				}()
				if round, stopped := s.round(sample); !round.Hung() {
					t.Errorf("the round is %+v; stopped: %q", round, stopped)
				}
				<-ended
			})
		})
	}
}
