package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/agent/task"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// Each key has a history, to which every transaction that sends or cancels adds an event, and so does every atomic task.
// So it is in the order of the commits. The argument of a task is its key and the place of its sending there.
var (
	orderedTask   = taskKind("ordered", false, 1000)
	orderedAtomic = taskKind("orderedAtomic", true, 1000)
	histories     = table.Declare("histories", reflect.TypeFor[[]int](), table.Options{Private: true})
)

const (
	taskKeys = 6
	// Any other event is the commit of the task that was sent at that place.
	sentEvent, cancelEvent = -1, -2
)

func TestKeyedTasksThroughFaults(t *testing.T) {
	testTasks(t, taskLoad{[]*task.Kind{orderedTask, orderedAtomic}, (*taskWorld).keepSendingKeyed, (*taskWorld).performKeyed, (*taskWorld).auditKeyed})
}

func historyKey(kind *task.Kind, key int) string { return fmt.Sprint(kind.Name, key) }

func addEvent(ctx context.Context, history string, event int) (place int, _ error) {
	events, err := table.Update(ctx, histories, history, func(events *[]int, _ bool) error {
		*events = append(*events, event)
		return nil
	})
	return len(events) - 1, err
}

func (w *taskWorld) keepSendingKeyed(ctx context.Context, kind *task.Kind, random *rand.Rand) {
	for sleep.For(w.sending, time.Duration(random.Int64N(int64(1200*time.Millisecond)))) && ctx.Err() == nil {
		key := random.IntN(1 + random.IntN(taskKeys))
		name := historyKey(kind, key)
		_ = table.Atomically(ctx, func(ctx context.Context) (err error) { // The history shows whether it committed.
			for more := true; more && err == nil; more = random.IntN(4) == 0 {
				var place int
				if random.IntN(8) == 0 {
					_, err = addEvent(ctx, name, cancelEvent)
					err = errors.Join(err, table.Cancel(ctx, kind.Table, name))
				} else if place, err = addEvent(ctx, name, sentEvent); err == nil {
					err = table.Send(ctx, kind.Table, place*taskKeys+key, table.Sending{Key: &name})
				}
			}
			if random.IntN(8) == 0 {
				return errors.Join(table.Flush(ctx), errors.New("undone"))
			}
			return err
		})
	}
}

func (w *taskWorld) performKeyed(ctx context.Context, kind *task.Kind, t *queue.Task) (err error) {
	number := must.Get(table.Argument[int](ctx, kind.Table, t.Value))
	place, name := number/taskKeys, historyKey(kind, number%taskKeys)
	if !kind.Atomic { // Its start and its end are both noted, so that an overlap shows as disorder.
		note := func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.attempts[name] = append(w.attempts[name], place)
		}
		note()
		defer note()
	}
	time.Sleep(time.Duration(place%4) * 100 * time.Millisecond)
	if kind.Atomic {
		if err = table.Flush(ctx); err == nil { // See perform.
			_, err = addEvent(ctx, name, place)
		}
	}
	if place%7 == 0 && t.Attempts == 0 {
		return errors.New("a planned failure")
	}
	return err
}

func (w *taskWorld) auditKeyed(store kv.Store) {
	ctx, _ := taskContext(w.Context(), store, w.version)
	ran := 0
	for _, kind := range w.kinds {
		for key := range taskKeys {
			name := historyKey(kind, key)
			events, _, err := table.Get[[]int](ctx, histories, name)
			must.Pass(w, err)
			if problem := checkHistory(events, w.attempts[name], kind.Atomic); problem != "" {
				w.Errorf("the tasks of %s broke a promise: %s; the history is %v, and the attempts %v", name, problem, events, w.attempts[name])
			}
			ran += len(slices.Compact(w.attempts[name])) + len(slices.DeleteFunc(events, func(event int) bool { return event < 0 }))
		}
		must.Pass(w, store.Scan(ctx, "@line/"+kind.Name, func(string, kv.Record) error { return errors.New("the store broke a promise: a line is left") }))
	}
	if w.note("%d tasks with keys ran", ran); ran < 20 {
		w.Error("that is too few to show anything")
	}
}

func checkHistory(events, attempts []int, atomic bool) (problem string) {
	var line []int
	for place, event := range events {
		switch {
		case event == sentEvent:
			line = append(line, place)
		case event == cancelEvent:
			line = nil
		case len(line) == 0 || line[0] != event:
			return fmt.Sprintf("task %d committed at %d, when the line was %v", event, place, line)
		default:
			line = line[1:]
		}
	}
	switch {
	case !slices.IsSorted(attempts):
		return "attempts overlapped or were out of order"
	case slices.ContainsFunc(attempts, func(place int) bool { return place >= len(events) || events[place] != sentEvent }):
		return "a task ran that was never committed"
	case slices.ContainsFunc(line, func(place int) bool { return atomic || !slices.Contains(attempts, place) }):
		return fmt.Sprintf("some of %v never ran", line)
	}
	return ""
}
