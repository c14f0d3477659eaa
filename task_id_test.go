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

// directly sends a child. What follows a "#" in arg is its name.
func directly(arg string) func(context.Context) error {
	arg, name, _ := strings.Cut(arg, "#")
	return func(ctx context.Context) error { return childTask.Send(ctx, arg, placewell.Named(name)) }
}

func inOrder(sends ...func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) (err error) {
		for _, send := range sends {
			err = errors.Join(err, send(ctx))
		}
		return err
	}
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
	return familyWith(seen, placewell.Retries(len(attempts)-1), attempts...)
}

func familyWith(seen *notebook, option placewell.TaskOption, attempts ...func(context.Context) error) placewelltest.Config {
	method := func(run func(context.Context, string) error) func(*struct{}, context.Context, string) (struct{}, error) {
		return func(_ *struct{}, ctx context.Context, arg string) (struct{}, error) { return struct{}{}, run(ctx, arg) }
	}
	child := func(kind string) func(*struct{}, context.Context, string) error {
		return func(_ *struct{}, ctx context.Context, arg string) (err error) {
			if rest, found := strings.CutPrefix(arg, "grand"); found {
				err = directly(rest)(ctx)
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
		placewell.Define("parents", placewell.New[struct{}], placewell.BindTask(parentTask, parent, option)),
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
	other := func(ctx context.Context) error { return otherChild.Send(ctx, "a", placewell.Named("1")) }
	everyWay := func(ctx context.Context) error {
		return sideBySide(ctx, directly("a#5"), through(sendFar, "a#4"), through(sendFar, "a#3"), through(sendNear, "a#2"), through(sendNear, "a#1"))
	}
	for name, c := range map[string]struct {
		tasks    int
		attempts []attempt
	}{
		"in another order": {3, []attempt{inOrder(directly("a#1"), directly("b#1"), other), inOrder(other, directly("b#1"), directly("a#1"))}},
		"with no names":    {3, []attempt{inOrder(directly("a"), through(sendFar, "granda")), inOrder(directly("granda"), through(sendNear, "a"))}},
		"equal tasks": {5, []attempt{
			inOrder(directly("a#1"), directly("a#2"), directly("a#3"), directly("a#4"), directly("a#5")),
			everyWay,
			func(ctx context.Context) error { return state.Atomically(ctx, everyWay) },
		}},
		"grandchildren": {5, slices.Repeat([]attempt{inOrder(directly("granda#1"), directly("granda#2"), directly("a"))}, 2)},
		"after a transaction that failed": {1, []attempt{
			directly("a#1"),
			func(ctx context.Context) error { return sendsInSecondTransaction(ctx, directly("a#1")) },
			func(ctx context.Context) error { return sendsInSecondTransaction(ctx, through(sendNear, "a#1")) },
			through(sendTwice, "a#1"),
		}},
		"beside a transaction that committed": {2, []attempt{
			inOrder(directly("a#1"), directly("a#2")),
			inOrder(through(sendTwice, "a#2"), through(sendTwice, "a#1")),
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

func TestARetryThatGoesOnGivesNewWorkNewIDs(t *testing.T) {
	t.Parallel()
	payOne := func(ctx context.Context) error {
		paid, err := instalments.Update(ctx, "booking", func(n *int, _ bool) error { *n++; return nil })
		return errors.Join(err, childTask.Send(ctx, "an instalment", placewell.Named(strconv.Itoa(paid))))
	}
	payTwo := func(ctx context.Context) error {
		return errors.Join(state.Atomically(ctx, payOne), state.Atomically(ctx, payOne))
	}
	var seen notebook
	p := placewelltest.Start(t, placewelltest.Together, family(&seen, payTwo, payTwo))
	must.Pass(t, errors.Join(parentTask.Send(p.Context(), ""), p.RunTasks(placewell.DefaultTimeout)))
	expectIDs(t, seen.take(), 4, 1)
}

// Nothing tells a retry that goes on from one that repeats its work, so a program with equal pieces of work is refused in its first attempt.
func TestEqualTasksThatAnAttemptMayLeaveBehindNeedNames(t *testing.T) {
	t.Parallel()
	plain := placewell.Retries(0)
	atomically := func(ctx context.Context) error { return state.Atomically(ctx, directly("a")) }
	outside := func(ctx context.Context) error { return directly("a")(state.Outside(ctx)) }
	for name, c := range map[string]struct {
		option  placewell.TaskOption
		attempt func(context.Context) error
	}{
		"directly":                     {plain, inOrder(directly("a"), directly("a"))},
		"through two calls":            {plain, inOrder(directly("a"), through(sendNear, "a"))},
		"in transactions of their own": {plain, inOrder(atomically, atomically)},
		"outside an atomic attempt":    {placewell.Atomic(), inOrder(outside, outside)},
		"under one name":               {plain, inOrder(directly("a#1"), through(sendFar, "a#1"))},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var seen notebook
			placewelltest.Run(t, familyWith(&seen, c.option, c.attempt), func(t *testing.T, p *placewelltest.Program) {
				must.Pass(t, parentTask.Send(p.Context(), ""))
				expectCause(t, p.RunTasks(0), "already sent an equal task")
				expectIDs(t, slices.DeleteFunc(seen.take(), func(note string) bool { return strings.HasPrefix(note, "failure") }), 1, 1)
			})
		})
	}
}

func TestAnAtomicTaskNumbersItsEqualTasks(t *testing.T) {
	t.Parallel()
	var seen notebook
	everyWay := func(ctx context.Context) error {
		return errors.Join(state.Atomically(ctx, directly("a")), sideBySide(ctx, directly("a"), through(sendFar, "a"), through(sendNear, "a")))
	}
	placewelltest.Run(t, familyWith(&seen, placewell.Atomic(), everyWay), func(t *testing.T, p *placewelltest.Program) {
		must.Pass(t, errors.Join(parentTask.Send(p.Context(), ""), parentTask.Send(p.Context(), ""), p.RunTasks(0)))
		expectIDs(t, seen.take(), 8, 1)
	})
}

func TestWorkThatOutlivesATasksCallGivesTheSameIDs(t *testing.T) {
	t.Parallel()
	var seen notebook
	// Each goroutine begins during its call. One that began later would be refused if its replica had moved meanwhile.
	type worker struct {
		work    chan func(context.Context) error
		results chan error
	}
	do := func(w worker, work func(context.Context) error) error {
		w.work <- work
		return <-w.results
	}
	kept := make(chan worker, 2)
	config := family(&seen, through(sendNear, "a#1"), through(sendNear, "a#1"))
	config.Fakes = []placewelltest.FakeMethod{placewelltest.Fake(sendFar, func(ctx context.Context, arg string) (struct{}, error) {
		w, detached := worker{make(chan func(context.Context) error), make(chan error)}, context.WithoutCancel(ctx)
		go func() {
			for work := range w.work {
				w.results <- work(detached)
			}
		}()
		kept <- w
		return struct{}{}, do(w, directly(arg))
	})}
	placewelltest.Run(t, config, func(t *testing.T, p *placewelltest.Program) {
		must.Pass(t, errors.Join(parentTask.Send(p.Context(), ""), p.RunTasks(placewell.DefaultTimeout)))
		var w worker
		for range 2 {
			w = <-kept
			defer close(w.work)
			must.Pass(t, errors.Join(do(w, inOrder(directly("a#2"), directly("a#3"))), p.RunTasks(0)))
		}
		expectIDs(t, seen.take(), 3, 2)
		expectCause(t, do(w, inOrder(directly("a"), directly("a"))), "placewell.Named(")
		must.Pass(t, p.RunTasks(0))
		seen.take() // The first of the two may have been sent, and is no part of the next layout.
	})
}

// Each attempt would be refused at its second instalment, and so send just one.
func TestARetryDoesNotGetPastTheRefusalOfAnEqualTask(t *testing.T) {
	t.Parallel()
	payTheRest := func(ctx context.Context) error {
		paid, _, err := instalments.Get(ctx, "booking")
		for ; paid < 3 && err == nil; paid++ {
			err = payInstalment(ctx)
		}
		return err
	}
	must.Pass(t, sharedID(t, payTheRest, payTheRest, payTheRest))
}
