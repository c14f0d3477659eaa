package storekeeper

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/queue"
)

// A build must not drop a kind of task that has tasks. That is checked when its command arrives, and then
// from its turn until its cut. The old version may send one even later, so its rollout ends by naming any that are left.

const (
	// A rollout that waits on the store's tasks has them read about this often, and gives a read up after lookForTasksWithin.
	lookForTasksEvery  = 200 * time.Millisecond
	lookForTasksWithin = 15 * time.Second
)

// DroppedKinds names the kinds of task that the serving build has and that a request needs consent to drop.
func DroppedKinds(state *rollout.State, request rollout.Request) []string {
	if request.AllowBreaking {
		return nil
	}
	var spaces []string
	for _, t := range state.Serving.Build.Tables {
		spaces = append(spaces, t.Name)
	}
	return kindsLackedBy(state.BuildOf(request), spaces)
}

// FormerKinds names the kinds of task that some build has had, and that the serving one lacks.
func FormerKinds(state *rollout.State) []string {
	return kindsLackedBy(state.Serving.Build, slices.Sorted(maps.Keys(state.Data.Held)))
}

func kindsLackedBy(build rollout.Build, spaces []string) (kinds []string) {
	for _, space := range spaces {
		if kind, ok := queue.KindOf(space); ok && !declares(build, space) {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// StoredTasks is what a read of the store has found of some kinds of task.
type StoredTasks struct {
	// Began is when the read did. It is zero if there has been none.
	Began time.Time
	// Kinds has those with tasks.
	Kinds []string
	// Refusal says why a build must not drop those, and Doubt why the store could not tell.
	Refusal, Doubt error
}

// CheckTasks refuses a build that lacks a kind of task which the serving one has, while such tasks are stored.
func (k *Keeper) CheckTasks(ctx context.Context, request rollout.Request) error {
	state := k.leader.Rollouts()
	if state.Find(request.ID).Version != 0 {
		return nil
	}
	stored := k.readTasks(ctx, DroppedKinds(state, request))
	return errors.Join(stored.Refusal, stored.Doubt)
}

// A taskLookout reads the store for a caller that must not wait.
type taskLookout struct {
	mu      sync.Mutex
	reading bool
	kinds   []string
	latest  StoredTasks
}

// LookForTasks returns the latest read of some kinds at once, and begins another if that is old.
func (k *Keeper) LookForTasks(kinds []string) StoredTasks {
	l := &k.lookout
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Equal(kinds, l.kinds) {
		l.latest = StoredTasks{}
	}
	if !l.reading && time.Since(l.latest.Began) >= lookForTasksEvery {
		l.reading = true
		go func() {
			ctx, cancel := context.WithTimeout(k.ctx, lookForTasksWithin)
			defer cancel()
			stored := k.readTasks(ctx, kinds)
			l.mu.Lock()
			defer l.mu.Unlock()
			l.reading, l.kinds, l.latest = false, kinds, stored
		}()
	}
	return l.latest
}

func (k *Keeper) readTasks(ctx context.Context, kinds []string) StoredTasks {
	stored := StoredTasks{Began: time.Now()}
	if k.shards.Load() == nil {
		return stored
	}
	for _, kind := range kinds {
		states, err := queue.StatesOf(ctx, k.client, kind)
		if err != nil { // It is not wrapped, since a refusal makes the operator's client try again.
			stored.Doubt = fmt.Errorf("the build lacks the task %s, and the store cannot say whether it has any: %s; try again, or pass --allow-breaking", kind, err.Error())
			break
		}
		if len(states) == 0 {
			continue
		}
		var drops []string
		for _, state := range states {
			drops = append(drops, fmt.Sprintf("`placewell task drop %s --state %v --all`", kind, state))
		}
		stored.Kinds = append(stored.Kinds, kind)
		stored.Refusal = errors.Join(stored.Refusal, fmt.Errorf("the build lacks the task %s, and the store has some; let them run, delete them with %s, "+
			"or pass --allow-breaking to keep them for a later build", kind, strings.Join(drops, " and ")))
	}
	return stored
}
