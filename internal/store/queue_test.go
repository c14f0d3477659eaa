package store_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

func (s subject) testQueues(t *testing.T) {
	t.Run("rivals claim each due task once", s.testRivalClaims)
	t.Run("a claim of large tasks is read whole", s.testLargeClaim)
	t.Run("transactions hide and hold tasks", s.testLockedTasks)
	t.Run("operators count, retry and drop", s.testOperator)
	t.Run("lines", s.testLines)
}

// enqueue stores tasks with the times 1 to count, in the first and the last slot by turns.
func (s subject) enqueue(t *testing.T, kind string, state queue.State, count int, value []byte) {
	var sends errgroup.Group
	sends.SetLimit(16)
	for i := range count {
		task := queue.Task{Space: queue.SpacePrefix + kind, Slot: i % 2 * (kv.Slots - 1), State: state, Time: kv.Instant(i + 1), ID: fmt.Sprintf("%04d", i+1)}
		sends.Go(func() error { return kv.Enqueue(t.Context(), s, kv.Writer{}, task.Key(), value) })
	}
	must.Pass(t, sends.Wait())
}

// claimAll claims the tasks that are due at now.
func claimAll(t *testing.T, s kv.Store, kind string, now kv.Instant, limit int) (claimed []queue.Task) {
	for _, head := range must.Get(queue.AllHeads(t.Context(), s, queue.SpacePrefix+kind, queue.Waiting)) {
		head.Time = now
		for more := true; more; {
			claim := must.Get(queue.NewClaim(t.Context(), s, 0, head, limit, now))
			claimed, more = append(claimed, must.Get(claim.Read(t.Context(), s))...), claim.Count > 0
		}
	}
	return claimed
}

func (s subject) testRivalClaims(t *testing.T) {
	s.enqueue(t, "rivals", queue.Waiting, 200, []byte("x"))
	var rivals sync.WaitGroup
	claimed := make([][]queue.Task, 4)
	for i := range claimed {
		client := s.newClient()
		rivals.Go(func() { claimed[i] = claimAll(t, client, "rivals", 150, 7) })
	}
	rivals.Wait()
	var got, want []string
	for _, task := range slices.Concat(claimed...) {
		got = append(got, task.ID+string(task.Value))
	}
	for i := range 150 {
		want = append(want, fmt.Sprintf("%04dx", i+1))
	}
	slices.Sort(got)
	if !slices.Equal(got, want) {
		t.Errorf("the rivals claimed %v", got)
	}
}

func (s subject) testLargeClaim(t *testing.T) {
	value := bytes.Repeat([]byte("x"), queue.MaxArgument)
	s.enqueue(t, "large", queue.Waiting, 20, value)
	claimed := claimAll(t, s, "large", 20, kv.MaxQueueRange)
	if len(claimed) != 20 || slices.ContainsFunc(claimed, func(task queue.Task) bool { return !bytes.Equal(task.Value, value) }) {
		t.Errorf("%d of 20 tasks were claimed, or one is not whole", len(claimed))
	}
}

func (s subject) testLockedTasks(t *testing.T) {
	ctx, task := t.Context(), queue.Task{Space: queue.SpacePrefix + "locked", State: queue.Waiting, Time: 1, ID: "a"}
	lock := func(id uint64, w kv.Write) (commit func() error) {
		txn := kv.NewTxn(0, id)
		must.Pass(t, txn.Begin(ctx, s, kv.Writer{}))
		_, _, _, err := txn.Swap(ctx, s, w)
		must.Pass(t, err)
		return func() error { return txn.Commit(ctx, s, kv.Decision{Keys: []kv.Key{w.Key}}) }
	}
	commit := lock(7001, kv.Write{Key: task.Key(), Always: true, Value: []byte("x")})
	if early := claimAll(t, s, "locked", 1, 1); len(early) > 0 {
		t.Fatal("a task was claimed before its transaction had committed")
	}
	must.Pass(t, commit())
	running := claimAll(t, s, "locked", 1, 1)[0]

	var deleting errgroup.Group
	deleting.Go(lock(7003, kv.Write{Key: running.Key(), If: running.Revision, Delete: true}))
	if must.Have(queue.Change(ctx, s, 0, &running, &task))(t) {
		t.Error("a task that a transaction deleted is waiting again")
	}
	must.Pass(t, deleting.Wait())
}

func (s subject) testOperator(t *testing.T) {
	ctx, now := t.Context(), time.UnixMicro(10)
	expect := func(want queue.Backlog) {
		t.Helper()
		want.Kind, want.LateSeconds = "kept", (9 * time.Microsecond).Seconds()
		if got := must.Have(queue.Survey(ctx, s, "kept", now))(t); got != want {
			t.Errorf("the backlog is %+v, want %+v", got, want)
		}
	}
	s.enqueue(t, "kept", queue.Failed, 6, []byte("x"))
	s.enqueue(t, "kept", queue.Waiting, 13, []byte("x"))
	expect(queue.Backlog{Failed: 6, Due: 10, Waiting: 3})
	failed := queue.Selection{Kind: "kept", State: queue.Failed, IDs: []string{"0001", "0004", "none"}}
	dropped := must.Have(failed.Drop(ctx, s))(t)
	failed.IDs = nil
	if retried := must.Have(failed.Retry(ctx, s, 0))(t); dropped != 2 || retried != 4 {
		t.Errorf("%d tasks were dropped and %d retried, want 2 and 4", dropped, retried)
	}
	expect(queue.Backlog{Due: 10, Waiting: 7})
}

// Another cluster's backup has versions that mean nothing here, so the date must tell. A shard that is added later must know it too.
func TestTasksFromBeforeAGenerationAreRestoredOnEveryShard(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), newCluster(t)
	c.addShard(1, "")
	begin := func(number uint64, began kv.Instant) {
		next := kv.Generation{Number: number, Began: began, Map: c.manager.Map()}
		must.Pass(t, c.manager.Begin(ctx, next, next.Map.Present(), func(int) bool { return true }))
	}
	begin(3, 1000)
	c.addShard(1, "")
	store := c.store()
	look := func() *queue.Page { return new(must.Have(queue.Look(ctx, store, kv.Slots-1))(t)) }
	if page := look(); !page.Restored(&queue.Task{Version: 9, Sent: 999}) || page.Restored(&queue.Task{Version: 4, Sent: 1001}) {
		t.Errorf("the new shard misjudges tasks by %+v", page)
	}
	must.Pass(t, queue.Resume(ctx, store))
	resumed := must.Have(look().Resumed(ctx, store))(t)
	begin(5, 2000)
	if again := must.Have(look().Resumed(ctx, store))(t); !resumed || again {
		t.Errorf("resumed is %v, and %v in the next generation", resumed, again)
	}
}
