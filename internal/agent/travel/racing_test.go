//go:build !race

package travel

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
)

// The race detector would report this test, since the copy does read beside the writer.
func TestAMapThatAnotherLockGuardsArrivesRightOrNotAtAll(t *testing.T) {
	var done atomic.Bool
	var writer sync.WaitGroup
	var latest atomic.Pointer[map[string]int]
	defer writer.Wait()
	defer done.Store(true)
	latest.Store(&map[string]int{})
	writer.Go(func() {
		for size := 1; !done.Load(); size = size*2%4099 + 1 {
			counts := map[string]int{}
			latest.Store(&counts)
			for i := range 3 * size {
				counts[strconv.Itoa(i)] = i
				delete(counts, strconv.Itoa(i-size))
			}
		}
	})
	for range 2000 {
		got, _ := errors.AsType[*sharingError](Copy(&sharingError{7, *latest.Load()}))
		counts, _ := got.Value.(map[string]int)
		for key, count := range counts {
			if count != 0 && key != fmt.Sprint(count) { // An entry is zero until its value is stored.
				t.Fatalf("%q arrived with %d", key, count)
			}
		}
	}
}
