package goroutine

import (
	"runtime"
	"sync"
	"testing"
)

func deeply(depth int, run func()) {
	if depth == 0 {
		run()
		return
	}
	deeply(depth-1, run)
}

func TestAnIDStaysWithItsGoroutineAlone(t *testing.T) {
	own := Current()
	if own == 0 {
		t.Skip("this processor gives no IDs")
	}
	var others sync.WaitGroup
	for range 100 {
		others.Go(func() {
			if own.IsCurrent() {
				t.Error("another goroutine has the same ID")
			}
		})
	}
	others.Wait()
	runtime.GC()
	deeply(10_000, func() {
		if !own.IsCurrent() {
			t.Error("the ID changed when the stack moved")
		}
	})
}
