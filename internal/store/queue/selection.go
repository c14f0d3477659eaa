package queue

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
)

// A change goes over its tasks again while some have changed under it, at most maxPasses times.
const (
	maxPasses     = 20
	betweenPasses = 100 * time.Millisecond
)

// A Selection is the tasks of a kind and state that have one of some IDs, or all of them if there are no IDs.
//
// A task is held by what it is, and not by whether a runner has found it. So until they are resumed,
// Held also selects the restored tasks that are stored as due or as running.
type Selection struct {
	Kind  string
	State State
	IDs   []string
	// cancelledToo also selects the tasks that are cancelled and still stored.
	cancelledToo bool
}

// A source visits the selected tasks that are stored in one state, until visit returns false.
type source func(visit func(Task) bool) error

// sources come in the order in which a task passes through them, so none slips behind a reader.
func (s Selection) sources(ctx context.Context, store kv.Store) ([]source, error) {
	if err := kv.ClearQueues(ctx, store, SpacePrefix+s.Kind); err != nil { // A commit may have sent, finished or cancelled a task.
		return nil, err
	}
	from := func(state State, last kv.Instant, selects func(*Task) bool) source {
		stored := until(state, last)
		stored.Values, stored.Live = true, !s.cancelledToo
		return func(visit func(Task) bool) error {
			return each(ctx, store, s.Kind, state, stored, func(t Task) bool {
				return t.Time > last || !selects(&t) || len(s.IDs) > 0 && !slices.Contains(s.IDs, t.ID) || visit(t)
			})
		}
	}
	all := func(*Task) bool { return true }
	own := from(s.State, never, all)
	if s.State == Waiting {
		return []source{from(parked, never, all), own}, nil
	}
	if s.State != Held {
		return []source{own}, nil
	}
	page, err := lookLatest(ctx, store)
	if err != nil {
		return nil, err
	}
	if resumed, err := page.Resumed(ctx, store); resumed || err != nil {
		return []source{own}, err
	}
	due, restored := page.Instant, page.Restored
	return []source{from(parked, due, restored), from(Waiting, due, restored), from(Running, never, restored), own}, nil
}

// A oneGeneration fails a read of a queue once the store has gone back. The operator chose among the tasks from before that.
type oneGeneration struct {
	kv.Store
	first *uint64
}

func (s *oneGeneration) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	answer, err := s.Store.Step(ctx, w, step)
	if err != nil || step.Kind != kv.StepReadQueue {
		return answer, err
	}
	page, err := kv.ParseQueuePage(answer.Value)
	s.first = cmp.Or(s.first, &page.Generation)
	if err == nil && page.Generation != *s.first {
		err = kv.ErrOtherGeneration
	}
	return answer, err
}

// lookLatest is LookNow at the shard whose clock is furthest on. No task that is later than that has fallen due.
func lookLatest(ctx context.Context, store kv.Store) (latest Page, _ error) {
	for _, probe := range store.Map().Probes() {
		page, err := LookNow(ctx, store, probe)
		if err != nil {
			return latest, err
		}
		if page.Instant >= latest.Instant {
			latest = page
		}
	}
	return latest, nil
}

// A sending identifies a task. One that its parent has sent again has the same ID.
type sending struct {
	id   string
	sent kv.Instant
}

// Each visits each selected task once, until visit returns false.
func (s Selection) Each(ctx context.Context, store kv.Store, visit func(Task) bool) error {
	sources, err := s.sources(ctx, &oneGeneration{Store: store})
	mayRecur := map[sending]bool{}
	for more := true; len(sources) > 0 && more && err == nil; sources = sources[1:] {
		err = sources[0](func(t Task) bool {
			more = mayRecur[sending{t.ID, t.Sent}] || visit(t)
			if len(sources) > 1 {
				mayRecur[sending{t.ID, t.Sent}] = true
			}
			return more
		})
	}
	return err
}

// Drop deletes the selected tasks, and returns how many it found.
func (s Selection) Drop(ctx context.Context, store kv.Store) (int, error) {
	s.cancelledToo = true // Only a process that runs their kind would delete them all.
	return s.apply(ctx, store, func(Task) bool { return false }, func(t Task) (found bool, err error) {
		for t.Revision != 0 && !found && err == nil { // A sweep may rewrite it meanwhile.
			t.Record, found, err = store.Swap(ctx, kv.Write{Key: t.Key(), If: t.Revision, Delete: true})
		}
		return found, err
	})
}

// Retry makes the selected tasks due, as if the given version had just sent them with their old IDs. It returns how many it found.
// It cannot convert an argument, so it moves only a record that is as it was read, and only to a later name.
func (s Selection) Retry(ctx context.Context, store kv.Store, version uint64) (int, error) {
	page, err := lookLatest(ctx, store)
	if err != nil {
		return 0, err
	}
	now := max(page.Instant, page.Began) + 1
	// Each gets its own date, since two records with one ID and date would have one name once they are claimed.
	var dates atomic.Uint64
	isRetried := func(t Task) bool { return now <= t.Sent && t.Sent <= now+kv.Instant(dates.Load()) }
	return s.apply(ctx, store, isRetried, func(t Task) (bool, error) {
		if t.State == Running {
			return false, nil
		}
		again := t
		again.State, again.Time, again.Sent = Waiting, now, now+kv.Instant(dates.Add(1))
		again.Version, again.Attempts = version, 0
		if t.State == Waiting {
			again.Time = max(now, t.Time+1)
		}
		return kv.Rename(ctx, store, kv.Writer{Version: version}, t.Key(), t.Revision, again.Key(), t.Value)
	})
}

// A tally counts the tasks that a change has found as they were read, and those that it has not.
type tally struct{ changed, missed atomic.Int64 }

// apply leaves out the tasks that are the caller's own. It has retried those, and they have failed again already.
func (s Selection) apply(ctx context.Context, store kv.Store, isOwn func(Task) bool, change func(Task) (found bool, _ error)) (int, error) {
	var count tally
	store = &oneGeneration{Store: store}
	if s.State == Failed {
		isOwn = orReleased(isOwn)
	}
	for pass := 1; ; pass++ {
		sources, err := s.sources(ctx, store)
		for ; len(sources) > 0 && err == nil; sources = sources[1:] {
			err = count.apply(ctx, sources[0], isOwn, change)
		}
		changed, missed := int(count.changed.Load()), count.missed.Swap(0)
		switch {
		case err != nil, missed == 0, s.State == Waiting, s.State == Running: // Tasks leave those two states by themselves.
			return changed, err
		case pass == maxPasses:
			return changed, fmt.Errorf("%d tasks are left, since they are claimed or keep changing; give the command again later", missed)
		}
		sleep.For(ctx, betweenPasses)
	}
}

// orReleased also leaves out any failed task of a line but the first. It has run only because the caller let it.
func orReleased(isOwn func(Task) bool) func(Task) bool {
	firsts := map[kv.Line]sending{}
	return func(t Task) bool {
		line, keyed := t.Line()
		first, seen := firsts[line]
		if keyed && !seen {
			firsts[line] = sending{t.ID, t.Sent}
		}
		return isOwn(t) || seen && first != sending{t.ID, t.Sent}
	}
}

func (c *tally) apply(ctx context.Context, tasks source, isOwn func(Task) bool, change func(Task) (found bool, _ error)) error {
	writes, unfailed := errgroup.WithContext(ctx)
	writes.SetLimit(kv.MaxQueueRange)
	err := tasks(func(t Task) bool {
		if isOwn(t) {
			return true
		}
		writes.Go(func() error {
			found, err := change(t)
			if found {
				c.changed.Add(1)
			} else {
				c.missed.Add(1)
			}
			return err
		})
		return unfailed.Err() == nil
	})
	return cmp.Or(writes.Wait(), err, ctx.Err())
}
