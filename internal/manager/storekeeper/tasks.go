package storekeeper

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

const (
	// Counting reads the tasks, so the next count waits for countTasksEvery, and for countRest times as long as the last one took.
	countTasksEvery  = 3 * time.Second
	countRest        = 9
	longestCountRest = 30 * time.Second
)

// watchTasks counts the stored tasks of each kind that has ever been deployed, while this manager leads.
// The last counts stay while a shard does not answer, which is reported by itself.
func (k *Keeper) watchTasks() {
	var surveyor queue.Surveyor
	for ctx, rest := k.ctx, time.Duration(0); sleep.For(ctx, countTasksEvery+min(rest, longestCountRest)); {
		began := time.Now()
		if backlogs, err := k.countTasks(ctx, &surveyor); err == nil {
			k.tasks.Store(backlogs)
		}
		rest = countRest * time.Since(began)
	}
}

func (k *Keeper) countTasks(ctx context.Context, surveyor *queue.Surveyor) (backlogs []queue.Backlog, _ error) {
	state := k.leader.Rollouts()
	for _, space := range slices.Sorted(maps.Keys(state.Data.Held)) {
		kind, ok := queue.KindOf(space)
		if !ok {
			continue
		}
		b, err := surveyor.Survey(ctx, k.client, kind, time.Now())
		if err != nil {
			return nil, err
		}
		declared := declares(state.Serving.Build, space)
		k.noteBacklog(b, declared)
		if declared || b != (queue.Backlog{Kind: kind}) {
			backlogs = append(backlogs, b)
		}
	}
	return backlogs, nil
}

// Backlogs returns the latest counts.
func (k *Keeper) Backlogs() []queue.Backlog {
	backlogs, _ := k.tasks.Load().([]queue.Backlog)
	return backlogs
}

func declares(build rollout.Build, space string) bool {
	return slices.ContainsFunc(build.Tables, func(t schema.Table) bool { return t.Name == space })
}

func (k *Keeper) noteBacklog(b queue.Backlog, declared bool) {
	set := func(kind string, holds bool, text string) {
		subject := notice.Subject{Kind: kind, Job: "task " + b.Kind}
		if holds {
			k.leader.Notices.Raise(subject, text)
		} else {
			k.leader.Notices.Clear(subject)
		}
	}
	late := "its module is down, or needs more replicas or a higher Concurrency"
	if !declared {
		late = "the serving version does not declare them"
	}
	set("tasks_late", b.IsLate(), "tasks have been due for over a minute; "+late)
	set("tasks_stranded", !declared && b != queue.Backlog{Kind: b.Kind}, "the store has such tasks, and the serving version does not declare them; "+
		"deploy a build that does, or see `placewell task drop --help`")
	set("tasks_failed", b.Failed > 0, fmt.Sprintf("tasks have given up; see `placewell task list %s`", b.Kind))
	set("tasks_held", b.Held > 0, "restored tasks are due, and may have run before; see `placewell task resume --help`")
}

// Instant returns the latest that this manager has had from a shard.
func (k *Keeper) Instant() kv.Instant { return k.client.Instant() }

// RefreshInstant soon brings Instant up to date, if the store has tasks. An idle shard's stands still.
func (k *Keeper) RefreshInstant() {
	if k.shards.Load() == nil || kindsLackedBy(rollout.Build{}, slices.Collect(maps.Keys(k.leader.Rollouts().Data.Held))) == nil {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(k.ctx, lookForTasksWithin)
		defer cancel()
		_, _ = queue.LookNow(ctx, k.client, 0) // Without it, the manager's own clock must do.
	}()
}
