package store_test

import (
	"bytes"
	"context"
	"errors"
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

func (s subject) testLines(t *testing.T) {
	t.Run("rivals run each line in order", s.testRivalsOnLines)
	t.Run("a long line is cancelled whole", s.testLongLine)
	t.Run("cancelled tasks are neither listed nor counted", s.testCancelledTasksAreHidden)
	t.Run("a commit cancels a line of large tasks many times", s.testManyCancellations)
	t.Run("a scan finds what a commit has sent", s.testScanOfLines)
	t.Run("malformed commands are refused", s.testMalformedCommands)
}

// sending returns the commands that send tasks whose arguments are the numbers from first on.
func sending(kind, key string, first, count int) (w kv.Write) {
	line := kv.LineOf(queue.SpacePrefix+kind, key)
	for n := first; n < first+count; n++ {
		task := queue.Task{Space: line.Space, State: queue.Waiting, Time: 1, ID: line.ID(fmt.Sprint(n))}
		w.Value = kv.LineCommand{Key: key, Name: task.Key().Unpinned(), Value: fmt.Append(nil, n)}.Append(w.Value)
	}
	w.Key, w.Always = line.CommandKey(), true
	return w
}

func enqueue(ctx context.Context, s kv.Store, w kv.Write) error {
	return kv.Enqueue(ctx, s, kv.Writer{}, w.Key, w.Value)
}

// anyTime is later than any commit of a test.
func anyTime() kv.Instant { return kv.InstantOf(time.Now().Add(time.Hour)) }

func (s subject) testRivalsOnLines(t *testing.T) {
	const keys, each = 8, 12
	var all errgroup.Group
	for key := range keys {
		all.Go(func() (err error) {
			for n := 0; n < each && err == nil; n += 2 {
				err = enqueue(t.Context(), s, sending("ordered", fmt.Sprint(key), n, 2))
			}
			return err
		})
	}
	var mu sync.Mutex
	ran, total := map[kv.Line]int{}, 0
	run := func(tasks []queue.Task) (more bool) {
		mu.Lock()
		defer mu.Unlock()
		for _, task := range tasks {
			line, _ := task.Line()
			if string(task.Value) != fmt.Sprint(ran[line]) {
				t.Errorf("task %s of a line ran after %d others", task.Value, ran[line])
			}
			ran[line]++
			total++
		}
		return total < keys*each
	}
	for range 3 {
		client := s.newClient()
		all.Go(func() (err error) {
			for more := true; more && err == nil; time.Sleep(time.Millisecond) {
				tasks := claimAll(t, client, "ordered", anyTime(), 3)
				more = run(tasks)
				for _, task := range tasks {
					err = errors.Join(err, queue.Delete(t.Context(), client, 0, &task))
				}
			}
			return err
		})
	}
	must.Pass(t, all.Wait())
	for _, space := range []string{"@task/ordered", "@line/ordered"} {
		must.Pass(t, s.Scan(t.Context(), space, func(name string, _ kv.Record) error { return fmt.Errorf("%s still has %q", space, name) }))
	}
}

func (s subject) testLongLine(t *testing.T) {
	ctx, line := t.Context(), kv.LineOf(queue.SpacePrefix+"long", "key")
	for first := 0; first < 1300; first += kv.MaxLineCommands {
		must.Pass(t, enqueue(ctx, s, sending("long", "key", first, kv.MaxLineCommands)))
	}
	if b := must.Have(queue.Survey(ctx, s, "long", time.Now()))(t); b.Due != 1 || b.Waiting != 1299 {
		t.Errorf("the backlog is %+v", b)
	}
	must.Pass(t, queue.Command(ctx, s, kv.Writer{}, line, kv.LineCommand{}))
	must.Pass(t, enqueue(ctx, s, sending("long", "key", 5000, 2)))
	var listed []string
	must.Pass(t, queue.EachWithKey(ctx, s, "long", "key", func(task queue.Task) bool {
		listed = append(listed, string(task.Value))
		return true
	}))
	var claimed []queue.Task
	must.Eventually(t, "a task is claimed", func() bool {
		claimed = claimAll(t, s, "long", anyTime(), 9)
		return len(claimed) > 0
	})
	if !slices.Equal(listed, []string{"5000", "5001"}) || len(claimed) != 1 || string(claimed[0].Value) != "5000" {
		t.Errorf("after the cancellation, %v are listed and %+v claimed", listed, claimed)
	}
	if b := must.Have(queue.Survey(ctx, s, "long", time.Now()))(t); b.Running != 1 || b.Waiting != 1 {
		t.Errorf("the backlog is %+v", b)
	}
}

func (s subject) testCancelledTasksAreHidden(t *testing.T) {
	const kind = "hidden"
	ctx, waiting := t.Context(), queue.Selection{Kind: kind, State: queue.Waiting}
	must.Pass(t, enqueue(ctx, s, sending(kind, "running", 0, 4)))
	claimAll(t, s, kind, anyTime(), 1)
	for first := 0; first < 1300; first += kv.MaxLineCommands {
		must.Pass(t, enqueue(ctx, s, sending(kind, "long", first, kv.MaxLineCommands)))
	}
	for i, key := range []string{"running", "long"} {
		must.Pass(t, queue.Command(ctx, s, kv.Writer{}, kv.LineOf(queue.SpacePrefix+kind, key), kv.LineCommand{}))
		must.Pass(t, enqueue(ctx, s, sending(kind, key, 5000+i, 1)))
	}
	var listed []string
	must.Pass(t, waiting.Each(ctx, s, func(task queue.Task) bool {
		listed = append(listed, string(task.Value))
		return true
	}))
	if slices.Sort(listed); !slices.Equal(listed, []string{"5000", "5001"}) {
		t.Errorf("%d tasks are listed, the first being %v", len(listed), listed[:min(len(listed), 3)])
	}
	if b := must.Have(queue.Survey(ctx, s, kind, time.UnixMicro(1)))(t); b.Running != 1 || b.Waiting != 2 || b.Due != 0 {
		t.Errorf("the backlog is %+v", b)
	}
	must.Have(waiting.Drop(ctx, s))(t)
	must.Have(queue.Selection{Kind: kind, State: queue.Running}.Drop(ctx, s))(t)
	if must.Have(queue.Any(ctx, s, kind))(t) {
		t.Error("a drop has left cancelled tasks, which would hold up a deploy")
	}
}

func (s subject) testManyCancellations(t *testing.T) {
	ctx, line := t.Context(), kv.LineOf(queue.SpacePrefix+"large", "key")
	for first := 0; first < 800; first += 8 {
		var commands []byte
		for n := range 8 {
			task := queue.Task{Space: line.Space, State: queue.Waiting, Time: 1, ID: line.ID(fmt.Sprint(first + n))}
			commands = kv.LineCommand{Key: "key", Name: task.Key().Unpinned(), Value: make([]byte, 60_000)}.Append(commands)
		}
		must.Pass(t, kv.Enqueue(ctx, s, kv.Writer{}, line.CommandKey(), commands))
	}
	txn, w := kv.NewTxn(0, 7102), kv.Write{Key: line.CommandKey(), Always: true, Value: bytes.Repeat(kv.LineCommand{}.Append(nil), kv.MaxLineCommands)}
	must.Pass(t, txn.Begin(ctx, s, kv.Writer{}))
	_, _, _, err := txn.Swap(ctx, s, w)
	must.Pass(t, err)
	must.Pass(t, txn.Commit(ctx, s, kv.Decision{Keys: []kv.Key{w.Key}}))
	must.Pass(t, queue.EachWithKey(ctx, s, "large", "key", func(task queue.Task) bool {
		t.Errorf("task %s is left", task.ID)
		return false
	}))
}

// A sweep that passed over such a task would leave its argument in a schema that no build reads.
func (s subject) testScanOfLines(t *testing.T) {
	ctx, w, txn := t.Context(), sending("scanned", "key", 0, 3), kv.NewTxn(0, 7101)
	must.Pass(t, txn.Begin(ctx, s, kv.Writer{}))
	_, _, _, err := txn.Swap(ctx, s, w)
	must.Pass(t, err)
	var commit errgroup.Group
	commit.Go(func() error {
		time.Sleep(20 * time.Millisecond) // The scan is then likely to meet the lock. It must find the tasks either way.
		return txn.Commit(ctx, s, kv.Decision{Keys: []kv.Key{w.Key}})
	})
	found := 0
	must.Pass(t, s.Scan(ctx, w.Key.Space, func(string, kv.Record) error { found++; return nil }))
	if must.Pass(t, commit.Wait()); found != 3 {
		t.Errorf("the scan found %d of 3 tasks", found)
	}
}

func (s subject) testMalformedCommands(t *testing.T) {
	good := sending("malformed", "key", 0, 1)
	for name, value := range map[string][]byte{
		"cut short":      good.Value[:len(good.Value)-1],
		"another line's": sending("malformed", "other", 0, 1).Value,
		"no task":        kv.LineCommand{Name: "x"}.Append(nil),
		"too many":       sending("malformed", "key", 0, kv.MaxLineCommands+1).Value,
	} {
		if err := kv.Enqueue(t.Context(), s, kv.Writer{}, good.Key, value); !errors.Is(err, kv.ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
