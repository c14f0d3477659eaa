package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

func TestABindingOutlivesTheRecordOfItsLastCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, ctx := kv.NewMemory(), t.Context()
		book := New(store, Retention{})
		defer book.Close()
		expect := func(header string, want Scope) {
			t.Helper()
			if got := must.Get(book.Bind(ctx, "k", header, time.Second)); got != want {
				t.Fatalf("the scope for %s is %d, want %d", header, got, want)
			}
		}
		expect("X-Tenant", OwnCallers)
		time.Sleep(DefaultRetention.Keys)
		expect("X-Tenant", OwnCallers)
		late := CallerKey("late", "k")
		attempt, _, err := book.Claim(ctx, late, Fingerprint{}, time.Second, FormatCurrent)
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
