package agent_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAJobThatHangsIsNoticed(t *testing.T) {
	t.Parallel()
	runs := make(chan context.Context, 1)
	p := start(t, memory.New(), module(inner, func(context.Context) error { return nil }, placewell.Job("hangs", func(_ *empty, ctx context.Context) error {
		runs <- ctx
		<-t.Context().Done() // It waits for something that never comes.
		return nil
	})))
	p.run(stage(control.Alone), 0)
	job, watchdog := <-runs, p.NewWatchdog(noPeers{})
	noticedAfter := func(hours int) bool {
		for range hours {
			watchdog.Tick(t.Context(), time.Hour)
		}
		return slices.ContainsFunc(p.conditions(), func(n notice.Notice) bool { return n.Kind == "job_silent" && n.Job == "hangs" })
	}
	for name, signOfLife := range map[string]func(context.Context) error{
		"a call": call, "a write": write, "a heartbeat": func(ctx context.Context) error { placewell.Heartbeat(ctx, 0); return nil },
	} {
		if !noticedAfter(2) {
			t.Fatal("no notice names the job")
		}
		must.Pass(t, signOfLife(job))
		if noticedAfter(2) {
			t.Errorf("the notice outlasts %s", name)
		}
	}
	placewell.Heartbeat(job, 48*time.Hour)
	if noticedAfter(24) {
		t.Error("a job that said how long it would wait is reported")
	}
}

func TestAJobThatMissesItsHeartbeatIsStartedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var count atomic.Int32
		runs := make(chan context.Context, 2)
		p := start(t, memory.New(), module(inner, write, placewell.Job("hangs", func(_ *empty, ctx context.Context) error {
			runs <- ctx
			if count.Add(1) == 1 {
				for range 10 {
					placewell.Heartbeat(ctx, time.Minute)
					time.Sleep(50 * time.Second)
				}
			}
			<-t.Context().Done()
			return nil
		})))
		p.run(stage(control.Alone), 0)
		former, began := <-runs, time.Now()
		next := <-runs
		if waited, want := time.Since(began), 9*50*time.Second+time.Minute; waited < want-time.Second || waited > want+5*time.Second {
			t.Errorf("it was started again after %v, want %v", waited, want)
		}
		if err := write(context.WithoutCancel(former)); former.Err() == nil || err == nil || !strings.Contains(err.Error(), "taken over") {
			t.Errorf("the hung run's context has %v, and its write gave %v", former.Err(), err)
		}
		must.Pass(t, write(next))
		if conditions := p.conditions(); len(conditions) != 1 || !strings.Contains(conditions[0].Text, "promised a heartbeat within 1m") {
			t.Errorf("the conditions are %+v", conditions)
		}
	})
}
