package lifetime

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestOnlyWorkThatOutlastsTheDelayIsActedOnAndThenAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		list := &SlowList{Delay: 50*time.Millisecond + time.Microsecond}
		var wg sync.WaitGroup
		for seed := range uint64(5) {
			wg.Go(func() {
				random, entry := rand.New(rand.NewPCG(seed, 0)), new(SlowEntry)
				for range 200 {
					var ranAfter time.Duration
					began, took := time.Now(), time.Duration(random.IntN(70))*time.Millisecond
					list.Add(entry, began, runnerFunc(func() { ranAfter = time.Since(began) }))
					time.Sleep(took)
					quick := list.Remove(entry)
					if quick != (took < list.Delay) || quick && ranAfter != 0 || !quick && ranAfter != list.Delay {
						t.Errorf("work of %v: removed %v, acted on after %v", took, quick, ranAfter)
					}
					time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
				}
			})
		}
		wg.Wait()
	})
}

func TestATimeoutKeepsItsDeadlineAndQuickWorkHasNoTimer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		list := &SlowList{Delay: time.Second}
		for _, d := range []time.Duration{time.Millisecond, list.Delay, 2 * list.Delay, time.Hour} {
			slow, began := new(Timeout), time.Now()
			slow.Start(list, began, d)
			<-slow.Done()
			if time.Since(began) != d || !errors.Is(slow.Err(), context.DeadlineExceeded) || slow.Finish() {
				t.Errorf("a timeout of %v ended after %v with %v", d, time.Since(began), slow.Err())
			}
		}
		quick := new(Timeout)
		quick.Start(list, time.Now(), time.Hour)
		new(Context).Follow(quick, new(Link))
		if !quick.Finish() || !errors.Is(quick.Err(), context.Canceled) || quick.timer != nil || list.oldest != nil {
			t.Error("quick work had a timer, or is still on the list")
		}
	})
}

func TestATimeoutThatWasCancelledBeforeItStartsStaysCancelled(t *testing.T) {
	early := new(Timeout)
	early.Cancel()
	early.Start(&SlowList{Delay: time.Second}, time.Now(), time.Hour)
	defer early.Finish()
	if !errors.Is(early.Err(), context.Canceled) {
		t.Errorf("it ended with %v", early.Err())
	}
}
