package lifetime

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

func ended(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return true
	default:
		return false
	}
}

func TestADeadlinePassesWatchedOrNot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		until := time.Now().Add(time.Second)
		alone, parent, child := &Context{Until: until}, &Context{Until: until}, new(Context)
		child.Follow(parent, new(Link))
		standard, cancel := context.WithCancel(child)
		defer cancel()
		all := []context.Context{alone, parent, child, standard}
		time.Sleep(time.Second - time.Nanosecond)
		for i, ctx := range all {
			if ctx.Err() != nil {
				t.Errorf("context %d ended early", i)
			}
		}
		time.Sleep(time.Nanosecond)
		synctest.Wait()
		for i, ctx := range all {
			if !errors.Is(ctx.Err(), context.DeadlineExceeded) || !ended(ctx) {
				t.Errorf("context %d: %v", i, ctx.Err())
			}
		}
	})
}

func TestOnlyUnbrokenLinksFollow(t *testing.T) {
	for seed := range uint64(200) {
		random, parent := rand.New(rand.NewPCG(seed, 0)), new(Context)
		children, links, broken := make([]Context, 8), make([]Link, 8), make([]bool, 8)
		for i := range children {
			children[i].Follow(parent, &links[i])
			if j := random.IntN(i + 1); random.IntN(2) == 0 {
				if links[j].Break() == broken[j] {
					t.Fatalf("seed %d: Break of link %d reported %v", seed, j, broken[j])
				}
				broken[j] = true
			}
		}
		parent.Cancel()
		for i := range children {
			if ended(&children[i]) == broken[i] || links[i].Break() {
				t.Fatalf("seed %d: child %d has %v, broken %v", seed, i, children[i].Err(), broken[i])
			}
		}
	}
}

func TestNobodyMissesAnEndThatRacesWithIt(t *testing.T) {
	for range 500 {
		var parent, child Context
		var wg sync.WaitGroup
		wg.Go(parent.Cancel)
		wg.Go(func() { child.Follow(&parent, new(Link)) })
		wg.Go(func() {
			standard, cancel := context.WithCancel(&child)
			defer cancel()
			<-standard.Done()
		})
		if wg.Wait(); !errors.Is(child.Err(), context.Canceled) {
			t.Fatal(child.Err())
		}
	}
}

func TestAStandardParentIsFollowedUntilTheLinkIsBroken(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		parent, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var follower, parted, late Context
		var links [4]Link
		var ran atomic.Bool
		follower.Follow(parent, &links[0])
		parted.Follow(parent, &links[1])
		links[2].OnEnd(parent, runnerFunc(func() { ran.Store(true) }))
		if !links[1].Break() {
			t.Error("a link could not be broken in time")
		}
		time.Sleep(2 * time.Second)
		late.Follow(parent, &links[3])
		if !errors.Is(follower.Err(), context.DeadlineExceeded) || !errors.Is(late.Err(), context.DeadlineExceeded) || parted.Err() != nil {
			t.Errorf("they ended with %v, %v and %v", follower.Err(), late.Err(), parted.Err())
		}
		if !ran.Load() || links[2].Break() {
			t.Error("the function did not run, or could still be stopped")
		}
	})
}
