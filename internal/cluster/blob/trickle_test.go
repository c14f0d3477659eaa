package blob

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

func TestOnlyLaterBinariesArriveSlowly(t *testing.T) {
	for _, c := range []struct {
		besideRequests bool
		mib            int
		least, most    time.Duration
	}{
		{false, 8, 450 * time.Millisecond, 550 * time.Millisecond},
		{true, 8, 3700 * time.Millisecond, 4000 * time.Millisecond},
		{true, 64, 9 * time.Second, 11 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := must.Get(Open(t.TempDir()))
			store.BesideRequests = c.besideRequests
			put := func(mib int) time.Duration {
				began := time.Now()
				must.Get(store.Put(bytes.NewReader(make([]byte, mib<<20))))
				return time.Since(began)
			}
			if first, second := put(1), put(c.mib); first != 0 || second < c.least || second > c.most {
				t.Errorf("%+v: the first took %v, and the second %v", c, first, second)
			}
		})
	}
}
