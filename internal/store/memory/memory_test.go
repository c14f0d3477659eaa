package memory

import (
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestMemoryFreesWhatHasExpired(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := New()
		for i := range 20_000 {
			w := kv.Write{Key: kv.Key{Space: "s", Name: fmt.Sprint(i)}, Value: make([]byte, 100), Expiry: kv.Expiry{DeleteAfter: 1000 * time.Second}}
			if _, _, err := m.Swap(t.Context(), w); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		// A live record has a row, a tail and an alarm.
		if held := m.rows.rows.Len(); held > 3*1100 {
			t.Errorf("%d rows are held for 1000 live records", held)
		}
	})
}
