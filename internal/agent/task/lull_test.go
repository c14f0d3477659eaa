package task

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/queue"
)

func TestIdleKindsShareOneReadAndTheirTasksStillStartOnTime(t *testing.T) {
	withFleet(t, func(f *fleet) {
		ctx, session := f.session(1)
		ctx, cancel := context.WithCancel(ctx)
		var runners sync.WaitGroup
		defer runners.Wait()
		defer cancel()
		watch := new(Watch)
		for i := range 100 {
			r := &Runner{
				Kind: &Kind{Name: fmt.Sprint("idle", i), Concurrency: 1}, Store: f, Session: session, Version: 1,
				Log: slog.New(slog.DiscardHandler), Replicas: func() int { return 1 }, Watch: watch,
			}
			runners.Go(func() { r.Run(ctx) })
		}
		f.start(1, 1, 0)
		inAMinute := func(now time.Time) time.Time { return now.Add(time.Minute) }
		must.Pass(f, table.Send(ctx, f.kind.Table, time.Now().UTC(), table.Sending{ID: "later", Due: inAMinute}))
		f.expect(5*time.Second, "")
		f.reads.Store(0)
		f.expect(50*time.Second, "")
		// The kind that has a task runs in a process of its own.
		if reads, most := f.reads.Load(), 2*(int64(50*time.Second/pollEvery)+1); reads > most {
			f.Errorf("101 idle kinds in two processes made %d reads in 50 s, want at most %d", reads, most)
		}
		f.expect(5*time.Second+2*pollEvery, "later on v1")
		f.expect(5*time.Second, "")
		f.send(1, "now")
		f.expect(pollEvery+time.Millisecond, "now on v1")
	})
}

func TestAKindWithNoTasksIsNotCountedAgainUntilItHasOne(t *testing.T) {
	withFleet(t, func(f *fleet) {
		var surveyor queue.Surveyor
		due := func() queue.Count {
			time.Sleep(3 * time.Second)
			f.reads.Store(0)
			return must.Have(surveyor.Survey(f.Context(), f, f.kind.Name, time.Now()))(f).Due
		}
		if first, second := due(), due(); first+second != 0 || f.reads.Load() != 1 {
			f.Errorf("the counts were %d and %d, and the second took %d reads", first, second, f.reads.Load())
		}
		f.send(1, "one")
		if first, second := due(), due(); first != 1 || second != 1 {
			f.Error("a task was not counted")
		}
	})
}
