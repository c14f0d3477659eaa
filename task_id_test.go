package placewell_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/placewelltest"
	"github.com/placewell/placewell/state"
)

var (
	parentTask = placewell.Task[string]("parents.Run")
	childTask  = placewell.Task[string]("children.Run")
	otherChild = placewell.Task[string]("children.Other")
	sendNear   = placewell.Method[string, struct{}]("near.Send")
	sendFar    = placewell.Method[string, struct{}]("far.Send")
	sendTwice  = placewell.Method[string, struct{}]("far.SendTwice")

	instalments = state.NewTable[int]("instalments")
	errRunAgain = errors.New("the attempt fails on purpose")
)

// sendsInSecondTransaction sends a task in a transaction that fails, and then in one that commits.
func sendsInSecondTransaction(ctx context.Context, send func(context.Context) error) error {
	err := state.Atomically(ctx, func(ctx context.Context) error { return errors.Join(send(ctx), errRunAgain) })
	if !errors.Is(err, errRunAgain) {
		return fmt.Errorf("the first transaction gave %w", err)
	}
	return state.Atomically(ctx, send)
}

func through(method placewell.Contract[string, struct{}], arg string) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := method.Call(ctx, arg)
		return err
	}
}

func directly(arg string) func(context.Context) error {
	return func(ctx context.Context) error { return childTask.Send(ctx, arg) }
}

func sideBySide(ctx context.Context, sends ...func(context.Context) error) error {
	var group errgroup.Group
	for _, send := range sends {
		group.Go(func() error { return send(ctx) })
	}
	return group.Wait()
}

// family is a program whose parent task makes one attempt for each function. Each child notes its kind, argument and ID.
func family(seen *notebook, attempts ...func(context.Context) error) placewelltest.Config {
	method := func(run func(context.Context, string) error) func(*struct{}, context.Context, string) (struct{}, error) {
		return func(_ *struct{}, ctx context.Context, arg string) (struct{}, error) { return struct{}{}, run(ctx, arg) }
	}
	child := func(kind string) func(*struct{}, context.Context, string) error {
		return func(_ *struct{}, ctx context.Context, arg string) (err error) {
			if rest, found := strings.CutPrefix(arg, "grand"); found {
				err = childTask.Send(ctx, rest)
			}
			return errors.Join(err, seen.note(ctx, kind+" "+arg+" "+placewell.TaskID(ctx)))
		}
	}
	parent := func(_ *struct{}, ctx context.Context, _ string) error {
		attempt := placewell.TaskAttempt(ctx)
		if err := attempts[attempt-1](ctx); err != nil {
			return errors.Join(err, seen.note(ctx, "failure: "+err.Error()))
		}
		if attempt < len(attempts) {
			return errRunAgain
		}
		return nil
	}
	return placewelltest.Config{Modules: []placewell.Module{
		placewell.Define("parents", placewell.New[struct{}], placewell.BindTask(parentTask, parent, placewell.Retries(len(attempts)-1))),
		placewell.Define("children", placewell.New[struct{}], placewell.BindTask(childTask, child("child")), placewell.BindTask(otherChild, child("other"))),
		placewell.Define("near", placewell.New[struct{}],
			placewell.Bind(sendNear, method(func(ctx context.Context, arg string) error { return through(sendFar, arg)(ctx) }))),
		placewell.Define("far", placewell.New[struct{}],
			placewell.Bind(sendFar, method(func(ctx context.Context, arg string) error { return directly(arg)(ctx) })),
			placewell.Bind(sendTwice, method(func(ctx context.Context, arg string) error { return sendsInSecondTransaction(ctx, directly(arg)) }))),
	}}
}

// expectIDs checks that each of so many tasks has an ID of its own, and was sent under it by every attempt.
func expectIDs(t *testing.T, notes []string, tasks, attempts int) {
	t.Helper()
	runs, ids := map[string]int{}, map[string]bool{}
	for _, note := range notes {
		runs[note]++
		ids[note[strings.LastIndex(note, " "):]] = true
	}
	if len(runs) != tasks || len(ids) != tasks || slices.ContainsFunc(notes, func(note string) bool { return runs[note] != attempts }) {
		t.Errorf("want %d tasks with their own IDs, %d times each, and got %v", tasks, attempts, runs)
	}
}

func TestATaskThatRunsAgainGivesItsChildrenTheSameIDs(t *testing.T) {
	t.Parallel()
	type attempt = func(context.Context) error
	other := func(ctx context.Context) error { return otherChild.Send(ctx, "a") }
	inOrder := func(sends ...attempt) attempt {
		return func(ctx context.Context) (err error) {
			for _, send := range sends {
				err = errors.Join(err, send(ctx))
			}
			return err
		}
	}
	everyWay := func(ctx context.Context) error {
		return sideBySide(ctx, directly("a"), through(sendFar, "a"), through(sendFar, "a"), through(sendNear, "a"), through(sendNear, "a"))
	}
	for name, c := range map[string]struct {
		tasks    int
		attempts []attempt
	}{
		"in another order": {3, []attempt{inOrder(directly("a"), directly("b"), other), inOrder(other, directly("b"), directly("a"))}},
		"equal tasks": {5, []attempt{
			inOrder(slices.Repeat([]attempt{directly("a")}, 5)...),
			everyWay,
			func(ctx context.Context) error { return state.Atomically(ctx, everyWay) },
		}},
		"grandchildren": {5, slices.Repeat([]attempt{inOrder(directly("granda"), directly("granda"), directly("a"))}, 2)},
		"after a transaction that failed": {1, []attempt{
			directly("a"),
			func(ctx context.Context) error { return sendsInSecondTransaction(ctx, directly("a")) },
			func(ctx context.Context) error { return sendsInSecondTransaction(ctx, through(sendNear, "a")) },
			through(sendTwice, "a"),
		}},
		"beside a transaction that committed": {2, []attempt{
			inOrder(directly("a"), directly("a")),
			inOrder(through(sendTwice, "a"), through(sendTwice, "a")),
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var seen notebook
			placewelltest.Run(t, family(&seen, c.attempts...), func(t *testing.T, p *placewelltest.Program) {
				// Two equal parents have children of their own.
				must.Pass(t, errors.Join(parentTask.Send(p.Context(), ""), parentTask.Send(p.Context(), "")))
				must.Pass(t, p.RunTasks(placewell.DefaultTimeout))
				expectIDs(t, seen.take(), 2*c.tasks, len(c.attempts))
			})
		})
	}
}

// Nothing tells a retry that goes on from one that repeats its work, so equal arguments count as the same task.
func TestARetryThatGoesOnMustNameEachTasksWork(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		argument func(instalment int) string
		tasks    int
	}{
		"named":   {strconv.Itoa, 4},
		"unnamed": {func(int) string { return "an instalment" }, 2},
	} {
		payOne := func(ctx context.Context) error {
			paid, err := instalments.Update(ctx, "booking", func(n *int, _ bool) error { *n++; return nil })
			return errors.Join(err, childTask.Send(ctx, c.argument(paid)))
		}
		payTwo := func(ctx context.Context) error {
			return errors.Join(state.Atomically(ctx, payOne), state.Atomically(ctx, payOne))
		}
		t.Run(name, func(t *testing.T) {
			var seen notebook
			p := placewelltest.Start(t, placewelltest.Together, family(&seen, payTwo, payTwo))
			must.Pass(t, errors.Join(parentTask.Send(p.Context(), ""), p.RunTasks(placewell.DefaultTimeout)))
			expectIDs(t, seen.take(), c.tasks, 4/c.tasks)
		})
	}
}

func TestWorkThatOutlivesATasksCallStillSends(t *testing.T) {
	t.Parallel()
	var seen notebook
	kept := make(chan context.Context, 1)
	config := family(&seen, through(sendNear, "a"))
	config.Fakes = []placewelltest.FakeMethod{placewelltest.Fake(sendFar, func(ctx context.Context, arg string) (struct{}, error) {
		kept <- context.WithoutCancel(ctx)
		return struct{}{}, childTask.Send(ctx, arg)
	})}
	placewelltest.Run(t, config, func(t *testing.T, p *placewelltest.Program) {
		must.Pass(t, errors.Join(parentTask.Send(p.Context(), ""), p.RunTasks(0)))
		ctx := <-kept
		must.Pass(t, errors.Join(childTask.Send(ctx, "a"), childTask.Send(ctx, "a"), p.RunTasks(0)))
		expectIDs(t, seen.take(), 3, 1)
	})
}
