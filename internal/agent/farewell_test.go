package agent

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestStreamsEndOverATimeThatGrowsWithTheirNumber(t *testing.T) {
	for streams, want := range map[int]struct {
		within        time.Duration
		mostInASecond int
	}{3: {30 * time.Millisecond, 3}, 3000: {30 * time.Second, 200}, 9000: {longestFarewell, 350}} {
		bubble.Test(t, func(t *testing.T) {
			e, began := newVersionState(t.Context(), 1), time.Now()
			ends := make([]time.Duration, streams)
			var group sync.WaitGroup
			for i := range streams {
				e.openStreams.Add(1)
				told := e.farewell(context.Background())
				group.Go(func() {
					<-told.Done()
					ends[i] = time.Since(began)
				})
			}
			e.drain()
			group.Wait()
			bySecond := make([]int, 60)
			for _, end := range ends {
				bySecond[end/time.Second]++
			}
			if slices.Max(ends) > want.within || slices.Max(bySecond) > want.mostInASecond {
				t.Errorf("%d streams ended within %v, and so many in each second: %v", streams, slices.Max(ends), bySecond)
			}
		})
	}
}
