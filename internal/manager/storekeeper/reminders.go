package storekeeper

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/fanout"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

const (
	// remindEvery is how often each store server is reminded, and asked for its last commit.
	remindEvery = 250 * time.Millisecond
	// neighbours is how many other shards each reminder tells of.
	neighbours = 3
)

// remindServers runs for the whole term. A silent server delays the others' reminders only in the first round.
func (k *Keeper) remindServers() {
	var calls sync.WaitGroup
	defer calls.Wait()
	var busy, stopwatches sync.Map
	grantor := manage.NewGrantor(k.client, k.leader.Confirm)
	for recalled := false; k.ctx.Err() == nil; sleep.For(k.ctx, remindEvery) {
		shards := k.shards.Load()
		if shards == nil {
			continue
		}
		if !recalled {
			k.recallReminders(shards)
			recalled = true
		}
		// A reminder vouches for the time since its stopwatch was read only if this manager has led after that.
		known := maps.Collect(stopwatches.Range)
		if !k.stillLeads() {
			continue
		}
		for _, i := range shards.Present() {
			for _, address := range shards.Shards[i] {
				if _, called := busy.LoadOrStore(address, true); !called {
					calls.Go(func() {
						defer busy.Delete(address)
						reminder := k.reminderFor(shards, i)
						reminder.Since, _ = known[address].(uint64)
						stopwatches.Store(address, k.remind(address, reminder, grantor))
					})
				}
			}
		}
	}
}

func (k *Keeper) stillLeads() bool {
	ctx, cancel := context.WithTimeout(k.ctx, tellFor)
	defer cancel()
	return k.leader.Confirm(ctx) == nil
}

// recallReminders learns what earlier leaders have told the servers, since the log may have gone back in time.
func (k *Keeper) recallReminders(shards *kv.Map) {
	ctx, cancel := context.WithTimeout(k.ctx, tellFor)
	defer cancel()
	recall := func(address string) (manage.Reminder, error) { return k.client.Recall(ctx, address) }
	for _, earlier := range fanout.Answers(slices.Concat(shards.Shards...), recall) {
		k.progress.adopt(append(earlier.Others, earlier.Seen)...)
	}
}

func (k *Keeper) reminderFor(shards *kv.Map, shard int) manage.Reminder {
	reminder := manage.Reminder{Seen: k.progress.seen(shards.ID(shard)), Lasting: true, Recent: !k.progress.stale(shards.ID(shard))}
	logged, _ := progressKey.Get(k.leader.Log()) // logProgress reports an error.
	reminder.Logged, reminder.Fence = logged[shards.ID(shard)].Seen, logged[shards.ID(shard)].Fence
	reminder.Generations = k.Generations()
	present := shards.Present()
	at := slices.Index(present, shard)
	others := slices.Concat(present[at+1:], present[:at])
	for _, other := range others[:min(len(others), neighbours)] {
		reminder.Others = append(reminder.Others, k.progress.seen(shards.ID(other)))
	}
	return reminder
}

// remind returns the server's kv.Stopwatch, or 0.
func (k *Keeper) remind(address string, reminder manage.Reminder, grantor *manage.Grantor) uint64 {
	ctx, cancel := context.WithTimeout(k.ctx, tellFor)
	defer cancel()
	// A server that does not answer is reported by the healer.
	standing, err := k.client.Remind(ctx, address, reminder)
	if err != nil {
		return 0
	}
	if k.progress.advance(standing.Mark) {
		k.work.Ring()
	}
	if standing.Fenced {
		k.progress.fence(standing.Mark)
		k.discovered.Ring()
	}
	_ = grantor.Answer(ctx, address, standing.Bid, reminder) // The server bids again in the next round.
	k.answerDoubt(ctx, address, standing.Appeal, reminder)
	return standing.Stopwatch
}
