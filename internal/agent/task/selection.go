package task

import (
	"context"
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// A Selection is a queue.Selection whose held tasks include the one that a restored schedule has yet to send.
// Each method looks for that one first, since a runner may store it meanwhile.
type Selection queue.Selection

// An unsent is a task that would be held if a runner sent it now. It has no argument.
type unsent struct {
	queue.Task
	// skip moves the schedule past it.
	skip kv.Write
}

func (s Selection) unsent(ctx context.Context, store kv.Store) (u unsent, found bool, _ error) {
	if s.State != queue.Held {
		return u, false, nil
	}
	key := scheduleKey(s.Kind)
	p, err := readProgress(ctx, store, s.Kind)
	if err != nil || p.text == "" {
		return u, false, err
	}
	page, err := queue.LookNow(ctx, store, key.Slot())
	if err != nil || page.Began == 0 {
		return u, false, err
	}
	if resumed, err := page.Resumed(ctx, store); resumed || err != nil {
		return u, false, err
	}
	schedule, err := p.schedule()
	if err != nil {
		return u, false, err
	}
	due := schedule.lastUntil(schedule.Next(p.sentUntil.Time()), page.Instant.Time())
	if due.IsZero() || due.After(page.Instant.Time()) || p.generation == page.Began && due.After(p.doubtUntil.Time()) {
		return u, false, nil
	}
	p.sentUntil = kv.InstantOf(due)
	u.ID, u.State, u.Time = scheduledID(s.Kind, due), queue.Held, p.sentUntil
	u.skip = kv.Write{Key: key, If: p.revision, Value: p.value()}
	return u, len(s.IDs) == 0 || slices.Contains(s.IDs, u.ID), nil
}

// Each visits each selected task once, until visit returns false.
func (s Selection) Each(ctx context.Context, store kv.Store, visit func(queue.Task) bool) error {
	u, found, err := s.unsent(ctx, store)
	if err != nil || found && !visit(u.Task) {
		return err
	}
	return queue.Selection(s).Each(ctx, store, func(t queue.Task) bool { return found && t.ID == u.ID || visit(t) })
}

// Drop deletes the selected tasks, and returns how many it found.
func (s Selection) Drop(ctx context.Context, store kv.Store) (int, error) {
	u, found, err := s.unsent(ctx, store)
	var skipped bool
	if found {
		_, skipped, err = store.Swap(ctx, u.skip)
	}
	if err != nil {
		return 0, err
	}
	if found && !skipped { // A runner has written the record.
		return s.Drop(ctx, store)
	}
	dropped, err := queue.Selection(s).Drop(ctx, store)
	if skipped {
		dropped++
	}
	return dropped, err
}

// Retry is that of queue.Selection. It gives an error for an unsent task, whose argument only its program can write.
func (s Selection) Retry(ctx context.Context, store kv.Store, version uint64) (int, error) {
	u, found, err := s.unsent(ctx, store)
	if err != nil {
		return 0, err
	}
	retried, err := queue.Selection(s).Retry(ctx, store, version)
	if found && err == nil {
		err = fmt.Errorf("the schedule had not sent %s yet; give the command again once its module serves", u.ID)
	}
	return retried, err
}
