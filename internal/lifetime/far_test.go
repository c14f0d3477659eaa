package lifetime

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPostponedTimerKeepsItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var far FarDeadlines
		var wg sync.WaitGroup
		for range 20 {
			for _, left := range []time.Duration{longestPostponement / 2, 2 * longestPostponement, 2*longestPostponement + 1, time.Hour} {
				wg.Go(func() {
					c, began := new(Context), time.Now()
					c.ExpireAt(began.Add(left), &far, new(Postponement))
					if <-c.Done(); time.Since(began) != left || !errors.Is(c.Err(), context.DeadlineExceeded) {
						t.Errorf("a context of %v ended after %v with %v", left, time.Since(began), c.Err())
					}
				})
			}
			time.Sleep(longestPostponement / 4)
		}
		wg.Wait()
	})
}

func TestShortWorkMakesNoTimerAndIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var far FarDeadlines
		c := new(Context)
		c.ExpireAt(time.Now().Add(time.Hour), &far, new(Postponement))
		new(Context).Follow(c, new(Link))
		c.Cancel()
		if c.far.link.Break() {
			t.Error("it is still among the far deadlines")
		}
		if time.Sleep(time.Minute); c.timer != nil {
			t.Error("it has a timer")
		}
	})
}

func TestLongWorkKeepsNoOtherInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var far FarDeadlines
		var contexts [3]Context
		var places [3]Postponement
		for i := range contexts {
			contexts[i].ExpireAt(time.Now().Add(time.Hour), &far, &places[i])
			contexts[i].Done()
		}
		if <-contexts[1].Done(); places[1].link.older != nil || places[1].link.newer != nil {
			t.Error("it still refers to its neighbours")
		}
	})
}
