package mirror_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/state"
)

// Every round of these tests also checks that the real store saw no write, lock, task, transaction or idempotency key.

func TestACopyStopsAtAModuleThatIsNotContained(t *testing.T) {
	calling := serving(func(_ *desk, ctx context.Context) (any, error) {
		_, _ = post.Call(ctx, "a letter") // The program hides the refusal.
		return nil, nil
	})
	inEachLayout(t, calling, answering(nil), func(s *shop) {
		calling.posted.Store(0)
		s.wantStopped(s.request("/other", http.StatusOK), "module office is not Contained")
		s.wantStopped(s.request("/office", http.StatusOK), "module office is not Contained")
		if posted := calling.posted.Load(); posted != 2 {
			s.t.Errorf("the office ran %d times for two real requests", posted)
		}
	})
}

func TestAGoroutineThatOutlastsItsCopyCanDoNothing(t *testing.T) {
	ended, results := make(chan struct{}), make(chan error, 3)
	b := serving(func(_ *desk, ctx context.Context) (any, error) {
		if ctx := context.WithoutCancel(ctx); isCopy(ctx) {
			go func() {
				<-ended
				_, err := debit.Call(ctx, order{Customer: "ada"})
				if err != nil {
					err = receipts.Put(ctx, "r", order{})
				}
				results <- err
			}()
		}
		return nil, nil
	})
	s := openShop(t, layouts["together"], b, b)
	s.wantDiffering(s.request("/other", http.StatusOK))
	s.store.armed.Store(true)
	close(ended)
	for range 3 {
		if err := <-results; !errors.Is(err, placewell.ErrRefused) {
			t.Errorf("the goroutine's work gave %v", err)
		}
	}
	s.wantUntouched()
}

func TestACopyCannotSettleAKey(t *testing.T) {
	var token string
	b := &build{other: func(_ *desk, _ http.ResponseWriter, r *http.Request) {
		if !isCopy(r.Context()) {
			token = placewell.SettleToken(r)
		} else if settled, _ := placewell.Settle(r.Context(), token, placewell.Answer{Status: http.StatusTeapot}); settled || placewell.SettleToken(r) != "" {
			t.Error("a copy has a token, or has settled a key")
		}
	}}
	s := openShop(t, layouts["together"], b, b)
	s.wantStopped(s.request("/other", http.StatusOK), "it settles an idempotency key")
}

func TestACopyNeitherWaitsForALockNorTakesOne(t *testing.T) {
	b := serving(func(_ *desk, ctx context.Context) (any, error) {
		return nil, state.Atomically(ctx, func(ctx context.Context) error {
			_, _, err := receipts.Get(ctx, "locked")
			return errors.Join(err, receipts.Put(ctx, "r", order{}))
		})
	})
	s := openShop(t, layouts["together"], b, b)
	sample := s.request("/other", http.StatusOK)
	must.Pass(t, state.Atomically(s.ctx, func(ctx context.Context) error {
		_, err := receipts.Update(ctx, "locked", func(o *order, _ bool) error { o.Cents++; return nil })
		done := make(chan struct{})
		writes <- func() {
			defer close(done)
			s.wantDiffering(sample)
		}
		<-done
		return err
	}))
}

func TestACopyProvesNoCut(t *testing.T) {
	inEachLayout(t, new(build), new(build), func(s *shop) {
		s.wantDiffering(s.request("/atomic/7", http.StatusCreated))
		for i, a := range s.next.Agents {
			if err := credit.Give(a.Context(t.Context()), "ada", 1); !strings.Contains(fmt.Sprint(err), "before its cut") {
				s.t.Errorf("a write of the new version's process %d gave %v", i, err)
			}
		}
	})
}

func TestACopyCountsInNoProfile(t *testing.T) {
	inEachLayout(t, new(build), new(build), func(s *shop) {
		sample := s.request("/atomic/7", http.StatusCreated)
		counted := func() (n int) {
			for _, a := range append(s.old.Agents, s.next.Agents...) {
				p := a.TakeProfile()
				n += len(p.Edges) + len(p.Costs) + len(p.Times) + len(p.Signals) + len(a.Status().Notices)
			}
			for _, p := range append(s.old.Gateway.TakeProfiles(), s.next.Gateway.TakeProfiles()...) {
				n += len(p.Routes) + p.InFlight
			}
			return n
		}
		if counted() == 0 {
			s.t.Fatal("the real request was not counted")
		}
		for range 50 {
			s.wantDiffering(sample)
		}
		if n := counted(); n > 0 {
			s.t.Errorf("the copies have left %d figures", n)
		}
	})
}

func TestACopyThatFlushesOrHijacksReachesNobody(t *testing.T) {
	b := &build{other: func(_ *desk, w http.ResponseWriter, r *http.Request) {
		if !isCopy(r.Context()) {
			return
		}
		w.WriteHeader(http.StatusEarlyHints)
		fmt.Fprint(w, "a part")
		c := http.NewResponseController(w)
		if _, _, err := c.Hijack(); c.Flush() != nil || err == nil {
			t.Error("a copy could not flush, or has taken over a connection")
		}
		if _, _, err := receipts.Get(r.Context(), "r"); err != nil {
			t.Errorf("the copy's store then gave %v", err)
		}
	}}
	s := openShop(t, layouts["together"], b, b)
	s.wantDiffering(s.request("/other", http.StatusOK))
}

func TestAFaultOfTheStoreOrOfALeaseGivesTheSampleUp(t *testing.T) {
	hiding := serving(func(_ *desk, ctx context.Context) (any, error) {
		_, _, err := receipts.Get(ctx, "r")
		return err == nil, nil
	})
	for name, fault := range map[string]func(*shop){
		"store":           func(s *shop) { s.store.failing.Store(true) },
		"process's lease": func(s *shop) { s.next.Agents[0].Lease(0) },
		"gateway's lease": func(s *shop) { s.next.Gateway.SetRights(lease.Rights{}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := openShop(t, layouts["together"], hiding, hiding)
			sample := s.request("/other", http.StatusOK)
			fault(s)
			s.wantStopped(sample, scratch.Fault)
		})
	}
}

func TestACopyEndsWithItsProcesssLease(t *testing.T) {
	var s *shop
	waiting := serving(func(_ *desk, ctx context.Context) (any, error) {
		s.next.Agents[0].Lease(0)
		<-ctx.Done()
		return nil, nil
	})
	s = openShop(t, layouts["together"], answering(nil), waiting)
	s.wantStopped(s.request("/other", http.StatusOK), scratch.Fault)
}

func TestACopyReadsABoundedAmount(t *testing.T) {
	b := serving(func(_ *desk, ctx context.Context) (_ any, err error) {
		for i := 0; i < 1000 && err == nil; i++ {
			_, _, err = receipts.Get(ctx, fmt.Sprint(i))
		}
		return nil, err
	})
	s := openShop(t, layouts["together"], b, b)
	s.wantStopped(s.request("/other", http.StatusOK), "it reads too much data")
}

// setPolicy tells the new version how to use the orders.
func (s *shop) setPolicy(use schema.Use) {
	s.next.Agents[0].Apply(control.VersionOrders{
		Stage: control.Starting, Slots: []control.Slot{{Modules: layouts["together"][0]}}, Data: &schema.Policy{Uses: map[string]schema.Use{"orders": use}},
	})
}

func TestACopyEndsNoIndexAndPrunesNoEntry(t *testing.T) {
	b := serving(func(_ *desk, ctx context.Context) (any, error) {
		page, _, err := byCustomer.List(ctx, "ada", "", 5)
		return len(page), err
	})
	s := openShop(t, layouts["together"], b, b)
	sample := s.request("/other", http.StatusOK)
	must.Pass(t, orders.Put(s.ctx, "a", order{Customer: "ada"}))
	_, _, err := s.store.Swap(t.Context(), kv.Write{Key: kv.Key{Space: "orders", Name: "a"}, Always: true, Delete: true}) // Its entry stays.
	must.Pass(t, err)
	s.wantDiffering(sample)
	s.setPolicy(schema.Use{Ends: []schema.IndexEpoch{{Index: "gone", Stamp: 1}}})
	s.wantDiffering(s.request("/atomic/7", http.StatusCreated))
}

func TestACopyStopsAtAnIndexThatIsNotComplete(t *testing.T) {
	b := serving(func(_ *desk, ctx context.Context) (any, error) {
		page, _, _ := byCustomer.List(ctx, "ada", "", 5)
		return page, nil
	})
	s := openShop(t, layouts["together"], b, b)
	s.setPolicy(schema.Use{})
	s.wantStopped(s.request("/other", http.StatusOK), "it reads an index that is not complete yet")
}
