package placewell_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

var (
	errand     = placewell.Task[string]("errands.Run")
	nightly    = placewell.Task[time.Time]("errands.Nightly")
	whichTask  = placewell.Method[struct{}, string]("helper.WhichTask")
	errandsRun = state.NewCounter("errands")
)

// notebook collects what tasks have seen.
type notebook struct {
	mu    sync.Mutex
	notes []string
}

func (n *notebook) note(_ context.Context, text string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.notes = append(n.notes, text)
	return nil
}

func (n *notebook) take() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	notes := n.notes
	n.notes = nil
	return notes
}

func (n *notebook) expect(t *testing.T, want string) {
	t.Helper()
	if got := strings.Join(n.take(), " "); got != want {
		t.Errorf("the tasks noted %q, want %q", got, want)
	}
}

func errands(run func(context.Context, string) error, options ...placewell.TaskOption) placewelltest.Config {
	which := func(_ *struct{}, ctx context.Context, _ struct{}) (string, error) {
		return fmt.Sprint(placewell.TaskID(ctx), "/", placewell.TaskAttempt(ctx)), nil
	}
	bound := placewell.BindTask(errand, func(_ *struct{}, ctx context.Context, arg string) error { return run(ctx, arg) }, options...)
	return placewelltest.Config{Modules: []placewell.Module{
		placewell.Define("helper", placewell.New[struct{}], placewell.Bind(whichTask, which)),
		placewell.Define("errands", placewell.New[struct{}], bound),
	}}
}

func expectCause(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

func TestTasksRunAtTheirTime(t *testing.T) {
	t.Parallel()
	var seen notebook
	placewelltest.Run(t, errands(func(ctx context.Context, arg string) error {
		if arg == "hour" {
			return errors.Join(seen.note(ctx, arg), errand.Send(ctx, "chained", placewell.After(time.Hour)))
		}
		return seen.note(ctx, arg)
	}), func(t *testing.T, p *placewelltest.Program) {
		must.Pass(t, errand.Send(p.Context(), "week", placewell.At(time.Now().AddDate(0, 0, 7))))
		must.Pass(t, errand.Send(p.Context(), "hour", placewell.After(time.Hour)))
		must.Pass(t, errand.Send(p.Context(), "past", placewell.At(time.Time{})))
		must.Pass(t, p.RunTasks(0))
		seen.expect(t, "past")
		must.Pass(t, p.RunTasks(30*time.Minute))
		seen.expect(t, "")
		must.Pass(t, p.RunTasks(8*24*time.Hour))
		seen.expect(t, "hour chained week")
	})
}

func TestATaskExistsOnlyIfItsTransactionCommits(t *testing.T) {
	t.Parallel()
	var seen notebook
	placewelltest.Run(t, errands(seen.note), func(t *testing.T, p *placewelltest.Program) {
		for arg, result := range map[string]error{"kept": nil, "undone": errors.New("no")} {
			err := state.Atomically(p.Context(), func(ctx context.Context) error { return errors.Join(errand.Send(ctx, arg), result) })
			if !errors.Is(err, result) {
				t.Fatal(err)
			}
		}
		must.Pass(t, p.RunTasks(time.Hour))
		seen.expect(t, "kept")
	})
}

func TestAFailedTaskIsReportedAndNotRepeated(t *testing.T) {
	t.Parallel()
	var seen notebook
	placewelltest.Run(t, errands(func(ctx context.Context, arg string) error {
		_ = seen.note(ctx, arg)
		switch arg {
		case "panicked":
			panic("oh")
		case "Goexit":
			runtime.Goexit()
		case "deadline":
			<-ctx.Done()
			return ctx.Err()
		}
		return errors.New(arg + strings.Repeat("é", 1000))
	}, placewell.Timeout(time.Millisecond)), func(t *testing.T, p *placewelltest.Program) {
		for _, cause := range []string{"broken", "panicked", "Goexit", "deadline"} {
			must.Pass(t, errand.Send(p.Context(), cause))
			expectCause(t, p.RunTasks(24*time.Hour), cause)
			seen.expect(t, cause)
		}
	})
}

func TestAnAtomicTaskKeepsItsIDAndWritesOnceThroughRetries(t *testing.T) {
	t.Parallel()
	var seen notebook
	placewelltest.Run(t, errands(func(ctx context.Context, lucky string) error {
		which, err := whichTask.Call(ctx, struct{}{})
		if !strings.HasSuffix(which, lucky) {
			err = errors.New("not yet")
		}
		return errors.Join(err, seen.note(ctx, which), errandsRun.Give(ctx, "", 1))
	}, placewell.Atomic(), placewell.Retries(2)), func(t *testing.T, p *placewelltest.Program) {
		must.Pass(t, errand.Send(p.Context(), "/3"))
		must.Pass(t, p.RunTasks(time.Hour))
		first := seen.take()
		must.Pass(t, errand.Send(p.Context(), "/4"))
		expectCause(t, p.RunTasks(time.Hour), "after attempt 3: not yet")
		second := seen.take()
		id, _, _ := strings.Cut(first[0], "/")
		if fmt.Sprint(first) != fmt.Sprintf("[%[1]s/1 %[1]s/2 %[1]s/3]", id) || len(second) != 3 || second[0] == first[0] {
			t.Errorf("the attempts were %v and %v", first, second)
		}
		if least, most, err := errandsRun.Bounds(p.Context(), ""); least != 1 || most != 1 {
			t.Errorf("the attempts gave from %d to %d, want 1: %v", least, most, err)
		}
	})
}

func TestAReplicaKeepsToItsConcurrency(t *testing.T) {
	t.Parallel()
	var running, done atomic.Int64
	full := make(chan struct{})
	fill := sync.OnceFunc(func() { close(full) })
	p := placewelltest.Start(t, placewelltest.Together, errands(func(context.Context, string) error {
		defer running.Add(-1)
		switch n := running.Add(1); {
		case n > 5:
			return errors.New("too many run")
		case n == 5:
			fill()
		}
		<-full
		done.Add(1)
		return nil
	}, placewell.Concurrency(5)))
	for range 100 {
		must.Pass(t, errand.Send(p.Context(), ""))
	}
	must.Eventually(t, "the tasks have run by themselves", func() bool { return done.Load() == 100 })
}

func TestAScheduleSendsEachOfItsTimesOnce(t *testing.T) {
	t.Parallel()
	var seen notebook
	run := func(_ *struct{}, ctx context.Context, at time.Time) error {
		return seen.note(ctx, at.Format(time.RFC3339))
	}
	first := time.Now().In(must.Get(time.LoadLocation("Asia/Tokyo"))).Add(12 * time.Hour).Truncate(time.Hour)
	module := placewell.Define("errands", placewell.New[struct{}], placewell.BindCron(nightly, first.Format("0 15 * * *"), "Asia/Tokyo", run))
	placewelltest.Run(t, placewelltest.Config{Modules: []placewell.Module{module}}, func(t *testing.T, p *placewelltest.Program) {
		must.Pass(t, p.RunTasks(48*time.Hour))
		seen.expect(t, first.Format(time.RFC3339)+" "+first.AddDate(0, 0, 1).Format(time.RFC3339))
	})
}

func TestSendRefusesWhatPassesALimit(t *testing.T) {
	t.Parallel()
	var seen notebook
	p := placewelltest.Start(t, placewelltest.Together, errands(seen.note))
	expectCause(t, errand.Send(p.Context(), strings.Repeat("x", 64<<10)), "the limit is 65536")
	expectCause(t, errand.Send(p.Context(), "x", placewell.At(time.Now().AddDate(1000, 0, 0))), "ten years")
	expectCause(t, errand.Send(p.Context(), "x", placewell.After(1), placewell.At(time.Now())), "only one of")
	expectCause(t, errand.Send(t.Context(), "x"), "does not come from Placewell")
	expectCause(t, placewell.TaskContract[int]{}.Send(p.Context(), 1), "not made by placewell.Task")
	must.Pass(t, p.RunTasks(time.Hour))
	seen.expect(t, "")
}

func TestMistakesInATaskStopTheProgram(t *testing.T) {
	t.Parallel()
	run := func(*struct{}, context.Context, time.Time) error { return nil }
	for want, option := range map[string]placewell.Option{
		"Retries(-1)":           placewell.BindTask(nightly, run, placewell.Retries(-1)),
		"Concurrency(0)":        placewell.BindTask(nightly, run, placewell.Concurrency(0)),
		"Timeout(25h":           placewell.BindTask(nightly, run, placewell.Timeout(25*time.Hour)),
		"option of a route":     placewell.BindTask(nightly, run, placewell.KeyParam("id")),
		"Sheddable are options": placewell.BindTask(nightly, run, placewell.Critical()),
		"RequireKey is an":      placewell.BindTask(nightly, run, placewell.RequireKey()),
		"Task did not make":     placewell.BindTask(placewell.TaskContract[time.Time]{}, run),
		"five fields":           placewell.BindCron(nightly, "@daily", "UTC", run),
		`schedule "61 * * * *"`: placewell.BindCron(nightly, "61 * * * *", "UTC", run),
		"names no time":         placewell.BindCron(nightly, "0 0 30 2 *", "UTC", run),
		"name of its time zone": placewell.BindCron(nightly, "* * * * *", "", run),
		"unknown time zone":     placewell.BindCron(nightly, "* * * * *", "Europe/Atlantis", run),
	} {
		_, err := decl.Compile([]placewell.Module{placewell.Define("errands", placewell.New[struct{}], option)})
		expectCause(t, err, want)
	}
}
