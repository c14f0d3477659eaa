package ledger

import (
	"context"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// bind returns the reservation, if there is one.
func bind(t *testing.T, book *Ledger, header string, timeout time.Duration, want Scope) *Attempt {
	t.Helper()
	got, reservation, err := book.Bind(t.Context(), Key("", "k"), header, timeout)
	if got != want || err != nil {
		t.Fatalf("the scope for %s is %d, %v, want %d", header, got, err, want)
	}
	return reservation
}

func TestABindingIsReleasedOnlyIfNobodyElseReliesOnIt(t *testing.T) {
	store := &steppedStore{Store: memory.New()}
	book := New(store, Retention{})
	defer book.Close()
	book.Release(bind(t, book, "X-Org", time.Second, OwnCallers))

	// The release comes just after a second attempt has read the reservation.
	first := bind(t, book, "X-User", time.Second, OwnCallers)
	store.afterSwap = func() { book.Release(first) }
	bind(t, book, "X-User", time.Second, OwnCallers)
	bind(t, book, "X-Org", time.Second, OtherCallers)

	store.Store = memory.New()
	first = bind(t, book, "X-User", time.Second, OwnCallers)
	book.Release(bind(t, book, "X-User", time.Second, OwnCallers))
	bind(t, book, "X-Org", time.Second, OtherCallers)
	book.Release(first)
	bind(t, book, "X-Org", time.Second, OtherCallers)
}

// steppedStore calls afterSwap once.
type steppedStore struct {
	kv.Store
	afterSwap func()
}

func (s *steppedStore) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	if step := s.afterSwap; step != nil {
		s.afterSwap = nil
		defer step()
	}
	return s.Store.Swap(ctx, w)
}

func TestAQuickRouteDoesNotShortenTheBindingOfASlowOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const slow = 12 * time.Hour
		book := New(memory.New(), Retention{})
		defer book.Close()
		bind(t, book, "X-Tenant", slow, OwnCallers)
		bind(t, book, "X-Tenant", time.Second, OwnCallers)
		time.Sleep(DefaultRetention.Longest(slow))
		bind(t, book, "X-User", time.Second, OtherCallers)
	})
}

func TestABindingOutlivesTheRecordOfItsLastCaller(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store, ctx := memory.New(), t.Context()
		book := New(store, Retention{})
		defer book.Close()
		expect := func(header string, want Scope) {
			t.Helper()
			bind(t, book, header, time.Second, want)
		}
		expect("X-Tenant", OwnCallers)
		time.Sleep(DefaultRetention.Keys)
		expect("X-Tenant", OwnCallers)
		late := CallerKey("late", "k")
		attempt, _, err := book.Claim(ctx, late, Fingerprint{}, time.Second)
		must.Pass(t, err)
		time.Sleep(DefaultRetention.Keys - time.Minute)
		if got := must.Get(SettleLater(ctx, store, attempt.Token(), 1, []byte("late"))); got != Settled {
			t.Fatalf("the key was not settled: %d", got)
		}
		for must.Get(store.Get(ctx, late)).Revision != 0 {
			expect("X-User", OtherCallers)
			time.Sleep(time.Minute)
		}
		time.Sleep(time.Hour)
		expect("X-User", OwnCallers)
	})
}
