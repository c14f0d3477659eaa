package batchpoll

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

func compute(d time.Duration) {
	for began := time.Now(); time.Since(began) < d; { //nolint:revive // it only uses the processor
	}
}

// urgentPlace starts ten pieces of work that give way, of which the first sends a message.
// It returns how many had run when the message was read.
func urgentPlace(t *testing.T) (place int32) {
	from, to, err := os.Pipe()
	must.Pass(t, err)
	defer from.Close()
	defer to.Close()
	var ran atomic.Int32
	var wg sync.WaitGroup
	wg.Go(func() {
		must.Get(from.Read(make([]byte, 1)))
		place = ran.Load()
	})
	time.Sleep(time.Millisecond) // so that the reader waits in the poller
	for range 10 {
		wg.Go(func() {
			if GiveWay(); ran.Add(1) == 1 {
				must.Get(to.Write([]byte{1}))
			}
			compute(2 * otherWork)
		})
	}
	wg.Wait()
	return place
}

// On a busy host a poll may be late, and then nothing gives way for a while.
func TestAMessageOvertakesWorkThatGivesWay(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	must.Eventually(t, "the message is read before most of the work, three times in a row", func() bool {
		return slices.Max([]int32{urgentPlace(t), urgentPlace(t), urgentPlace(t)}) <= 2
	})
}

// Go polls only every 10 ms or more while a goroutine computes. At one poll each, these would take over 200 s.
func TestWorkThatGivesWayKeepsUpBesideALongComputation(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var stop atomic.Bool
	defer stop.Store(true)
	go func() {
		for !stop.Load() { //nolint:revive // it only uses the processor
		}
	}()
	const pieces = 20_000
	var ran atomic.Int32
	for range pieces {
		go func() {
			GiveWay()
			ran.Add(1)
		}()
	}
	must.Eventually(t, "all have run", func() bool { return ran.Load() == pieces })
}
