package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

func TestOnlyKeysThatV05WouldMisreadAreFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, done, unknown := t.Context(), []byte{1, 0}, []byte{1, 2}
		for _, format := range []Format{FormatV05, FormatCurrent} {
			store := kv.NewMemory()
			book := New(store, Retention{})
			defer book.Close()
			expect := func(key string, misread bool) {
				if got := must.Get(HasKeyThatV05CannotSettle(ctx, store)); got != (misread && format == FormatCurrent) {
					t.Errorf("with a key of format %d that is %s, the result is %v", format, key, got)
				}
			}
			claim := func(key string) *Attempt {
				attempt, _, err := book.Claim(ctx, Key("", key), Fingerprint{}, time.Second, format)
				must.Pass(t, err)
				return attempt
			}
			bind(t, book, "X-User", time.Second, OwnCallers)
			answered := claim("answered")
			expect("running", true)
			answered.HideFromV05()
			must.Pass(t, book.Settle(answered, 1, done))
			expect("answered", false)

			open := claim("open")
			must.Pass(t, book.Settle(open, 1, unknown))
			expect("unknown", true)
			time.Sleep(time.Minute)
			if got := must.Get(SettleLater(ctx, store, open.Token(), 1, done)); got != Settled {
				t.Fatalf("the key was not settled: %d", got)
			}
			expect("settled by the program", true)
		}
	})
}
