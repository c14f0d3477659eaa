package storekeeper

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/rollout"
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
	set("tasks_failed", b.Failed > 0, fmt.Sprintf("tasks have given up; see `placewell task list %s`", b.Kind))
	set("tasks_held", b.Held > 0, "restored tasks are due, and may have run before; see `placewell task resume --help`")
}

// CheckTasks refuses a build that lacks a kind of task which the serving one has, while such tasks are stored.
func (k *Keeper) CheckTasks(ctx context.Context, request rollout.Request) (problems error) {
	state := k.leader.Rollouts()
	if request.AllowBreaking || state.Find(request.ID).Version != 0 || k.shards.Load() == nil {
		return nil
	}
	for _, t := range state.Serving.Build.Tables {
		kind, ok := queue.KindOf(t.Name)
		if !ok || declares(state.BuildOf(request), t.Name) {
			continue
		}
		stored, err := queue.Any(ctx, k.client, kind)
		if err != nil { // It is not wrapped, since a refusal makes the operator's client try again.
			return fmt.Errorf("the build lacks the task %s, and the store cannot say whether it has any: %s; try again, or pass --allow-breaking", kind, err.Error())
		}
		if stored {
			problems = errors.Join(problems, fmt.Errorf("the build lacks the task %[1]s, and the store has some; let them run, delete them with "+
				"`placewell task drop %[1]s`, or pass --allow-breaking to keep them for a later build", kind))
		}
	}
	return problems
}
