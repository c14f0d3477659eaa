package placewell_test

import (
	"context"
	"errors"
	"fmt"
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
	apology = placewell.Task[string]("sorry.Apologise")
	relayed = placewell.Method[string, struct{}]("relay.Send")
	turns   = state.NewTable[int]("turns")
)

// sendAll sends each text with the key "k", and cancels that for each "-".
func sendAll(ctx context.Context, texts ...string) (err error) {
	for _, text := range texts {
		if text == "-" {
			err = errors.Join(err, errand.Cancel(ctx, "k"))
		} else {
			err = errors.Join(err, errand.Send(ctx, text, placewell.Key("k")))
		}
	}
	return err
}

func TestTasksWithAKeyRunOneAtATimeInTheOrderOfTheirCommits(t *testing.T) {
	t.Parallel()
	const keys, senders, each = 3, 4, 15
	var next [keys]atomic.Int64
	var running [keys]atomic.Bool
	config := errands(func(ctx context.Context, arg string) error {
		var key, turn int64
		must.Get(fmt.Sscan(arg, &key, &turn))
		if running[key].Swap(true) || next[key].Load() != turn {
			t.Errorf("task %s ran beside another, or in the place of %d", arg, next[key].Load())
		}
		defer running[key].Store(false)
		if turn%7 == 0 && placewell.TaskAttempt(ctx) == 1 {
			return errors.New("not yet")
		}
		next[key].Add(1)
		return nil
	}, placewell.Retries(1))
	placewelltest.Run(t, config, func(t *testing.T, p *placewelltest.Program) {
		var sends sync.WaitGroup
		for key := range keys {
			next[key].Store(0)
			for range senders {
				sends.Go(func() {
					for range each {
						must.Pass(t, state.Atomically(p.Context(), func(ctx context.Context) error {
							turn, err := turns.Update(ctx, fmt.Sprint(key), func(n *int, _ bool) error { *n++; return nil })
							return errors.Join(err, errand.Send(ctx, fmt.Sprint(key, turn-1), placewell.Key(fmt.Sprint(key))))
						}))
					}
				})
			}
		}
		sends.Wait()
		must.Pass(t, p.RunTasks(time.Hour))
		for key := range keys {
			if next[key].Load() != senders*each {
				t.Errorf("%d tasks ran with the key %d", next[key].Load(), key)
			}
		}
	})
}

func TestATaskWaitsForAnEarlierOneThatIsNotDue(t *testing.T) {
	t.Parallel()
	var seen notebook
	p := placewelltest.Start(t, placewelltest.Together, errands(seen.note))
	ctx := p.Context()
	must.Pass(t, errors.Join(errand.Send(ctx, "first", placewell.Key("k"), placewell.After(2*time.Hour)), sendAll(ctx, "second")))
	must.Pass(t, errors.Join(errand.Send(ctx, "third", placewell.Key("k"), placewell.After(4*time.Hour)), errand.Send(ctx, "other", placewell.Key("K"))))
	for _, want := range []string{"other", "first second", "third"} {
		must.Pass(t, p.RunTasks(90*time.Minute))
		seen.expect(t, want)
	}
}

func TestATransactionSendsAndCancelsInItsOwnOrderOrNotAtAll(t *testing.T) {
	t.Parallel()
	var seen notebook
	config := errands(seen.note)
	relay := func(_ *struct{}, ctx context.Context, text string) (struct{}, error) {
		return struct{}{}, sendAll(ctx, text)
	}
	config.Modules = append(config.Modules, placewell.Define("relay", placewell.New[struct{}], placewell.Bind(relayed, relay)))
	placewelltest.Run(t, config, func(t *testing.T, p *placewelltest.Program) {
		// The calls are many, so that the later ones take deferred writes along. A text with a star is sent by the relay.
		for range 6 {
			for texts, want := range map[string]string{
				"a b": "old a b", "-": "", "a - b c": "b c", "a b -": "", "a *b c": "old a b c", "*a *- b": "b", "- *a": "a", "a - abort": "old",
			} {
				must.Pass(t, errand.Send(p.Context(), "old", placewell.Key("k"), placewell.After(time.Hour)))
				err := state.Atomically(p.Context(), func(ctx context.Context) (err error) {
					for text := range strings.FieldsSeq(texts) {
						if text, relays := strings.CutPrefix(text, "*"); relays {
							_, err = relayed.Call(ctx, text)
						} else if err = sendAll(ctx, text); text == "abort" {
							err = errors.Join(state.Flush(ctx), errors.New(text))
						}
						if err != nil {
							break
						}
					}
					return err
				})
				if must.Pass(t, p.RunTasks(2*time.Hour)); (err != nil) != strings.HasSuffix(texts, "abort") {
					t.Errorf("%s: %v", texts, err)
				}
				seen.expect(t, want)
			}
		}
	})
}

func TestACancelledAttemptIsNotRetriedAndLaterTasksWaitForIt(t *testing.T) {
	t.Parallel()
	var seen notebook
	started, release := make(chan struct{}), make(chan struct{})
	p := placewelltest.Start(t, placewelltest.Together, withApologies(&seen, errands(func(ctx context.Context, arg string) error {
		if arg != "slow" {
			return seen.note(ctx, arg)
		}
		close(started)
		<-release
		return errors.Join(seen.note(ctx, arg), errors.New("it failed"))
	}, placewell.OnGiveUp(apology))))
	must.Pass(t, sendAll(p.Context(), "slow", "cancelled"))
	<-started
	must.Pass(t, errors.Join(sendAll(p.Context(), "-", "later"), errand.Send(p.Context(), "keyless")))
	must.Eventually(t, "a later poll has been made", func() bool { return fmt.Sprint(seen.take()) == "[keyless]" })
	close(release)
	must.Pass(t, p.RunTasks(time.Hour))
	seen.expect(t, "slow later")
}

// Each task races with its cancellation. The canceller counts the tasks that had committed, and no other may do so later.
func TestAnAtomicTaskCommitsBeforeItsCancellationOrNever(t *testing.T) {
	t.Parallel()
	started := make(chan struct{}, 1)
	placewelltest.Run(t, errands(func(ctx context.Context, key string) error {
		started <- struct{}{}
		time.Sleep(time.Duration(len(key)%3) * 300 * time.Microsecond)
		return errandsRun.Give(ctx, key, 1)
	}, placewell.Atomic(), placewell.Retries(5)), func(t *testing.T, p *placewelltest.Program) {
		for key := "k"; len(key) <= 9; key += "k" {
			must.Pass(t, errand.Send(p.Context(), key, placewell.Key(key)))
			<-started
			must.Pass(t, errand.Cancel(p.Context(), key))
			before, _, err1 := errandsRun.Bounds(p.Context(), key)
			err2 := p.RunTasks(time.Hour)
			after, _, err3 := errandsRun.Bounds(p.Context(), key)
			if err := errors.Join(err1, err2, err3); before != after || err != nil {
				t.Errorf("the task had given %d at its cancellation, and %d later: %v", before, after, err)
			}
		}
	})
}

func TestAnAtomicTaskMayCancelAndSendWithItsOwnKey(t *testing.T) {
	t.Parallel()
	var seen notebook
	placewelltest.Run(t, errands(func(ctx context.Context, arg string) error {
		if arg == "reset" {
			return errors.Join(sendAll(ctx, "-", "fresh"), seen.note(ctx, arg))
		}
		return seen.note(ctx, arg)
	}, placewell.Atomic()), func(t *testing.T, p *placewelltest.Program) {
		must.Pass(t, state.Atomically(p.Context(), func(ctx context.Context) error { return sendAll(ctx, "reset", "stale") }))
		must.Pass(t, p.RunTasks(time.Hour))
		seen.expect(t, "reset fresh")
	})
}

func failing(seen *notebook) func(context.Context, string) error {
	return func(ctx context.Context, arg string) error {
		if arg == "bad" {
			return errors.New("it cannot be done")
		}
		return seen.note(ctx, arg)
	}
}

func TestATaskThatGivesUpHoldsUpItsKeyUntilItIsCancelled(t *testing.T) {
	t.Parallel()
	var seen notebook
	p := placewelltest.Start(t, placewelltest.Together, errands(failing(&seen)))
	must.Pass(t, sendAll(p.Context(), "a", "bad", "b"))
	expectCause(t, p.RunTasks(time.Hour), "it cannot be done")
	must.Pass(t, p.RunTasks(time.Hour))
	seen.expect(t, "a")
	must.Pass(t, errors.Join(sendAll(p.Context(), "-", "c"), p.RunTasks(time.Hour)))
	seen.expect(t, "c")
}

func withApologies(seen *notebook, config placewelltest.Config) placewelltest.Config {
	apologise := func(_ *struct{}, ctx context.Context, arg string) error { return seen.note(ctx, "sorry-"+arg) }
	config.Modules = append(config.Modules, placewell.Define("sorry", placewell.New[struct{}], placewell.BindTask(apology, apologise)))
	return config
}

func TestATaskThatGivesUpIsReplacedByItsFallback(t *testing.T) {
	t.Parallel()
	for name, options := range map[string][]placewell.TaskOption{"plain": nil, "atomic": {placewell.Atomic(), placewell.Retries(2)}} {
		t.Run(name, func(t *testing.T) {
			var seen, sorry notebook
			config := withApologies(&sorry, errands(failing(&seen), append(options, placewell.OnGiveUp(apology))...))
			placewelltest.Run(t, config, func(t *testing.T, p *placewelltest.Program) {
				must.Pass(t, errors.Join(sendAll(p.Context(), "a", "bad", "b"), errand.Send(p.Context(), "bad"), p.RunTasks(time.Hour)))
				seen.expect(t, "a b")
				sorry.expect(t, "sorry-bad sorry-bad")
			})
		})
	}
}

func TestTheKeyIsPartOfWhatATaskSends(t *testing.T) {
	t.Parallel()
	var ids notebook
	p := placewelltest.Start(t, placewelltest.Together, errands(func(ctx context.Context, arg string) error {
		if arg == "child" {
			return ids.note(ctx, placewell.TaskID(ctx))
		}
		send := func(options ...placewell.SendOption) error { return errand.Send(ctx, "child", options...) }
		err := errors.Join(send(), send(placewell.Key("a")), send(placewell.Key("b")), send(placewell.Key("a"), placewell.Named("again")))
		if placewell.TaskAttempt(ctx) == 1 {
			return errors.New("once more")
		}
		expectCause(t, send(placewell.Key("a")), "already sent an equal task") // An attempt that has had this is not retried.
		return err
	}, placewell.Retries(1)))
	must.Pass(t, errors.Join(errand.Send(p.Context(), "parent"), p.RunTasks(time.Hour)))
	runs := map[string]int{}
	for _, id := range ids.take() {
		runs[id]++
	}
	for id, count := range runs {
		if len(runs) != 4 || count != 2 {
			t.Errorf("the ID %s is one of %d, and ran %d times", id, len(runs), count)
		}
	}
}

func TestKeysAndTheirTasksHaveLimits(t *testing.T) {
	t.Parallel()
	var seen notebook
	p := placewelltest.Start(t, placewelltest.Together, errands(seen.note))
	ctx, longest := p.Context(), strings.Repeat("\xff", 1024)
	expectCause(t, errand.Send(ctx, "x", placewell.Key("")), "1 to 1024 bytes, not 0")
	expectCause(t, errand.Cancel(ctx, longest+"x"), "1 to 1024 bytes, not 1025")
	expectCause(t, errand.Send(ctx, "x", placewell.Key("a"), placewell.Key("b")), "one Key")
	expectCause(t, placewell.TaskContract[int]{}.Cancel(ctx, "k"), "not made by placewell.Task")
	for _, texts := range []string{strings.Repeat("x ", 101), strings.Repeat(strings.Repeat("x", 60_000)+" ", 9)} {
		err := state.Atomically(ctx, func(ctx context.Context) error { return sendAll(ctx, strings.Fields(texts)...) })
		if expectCause(t, err, "100 times, with 512 KiB"); !errors.Is(err, state.ErrTooLarge) {
			t.Errorf("got %v", err)
		}
	}
	must.Pass(t, errors.Join(errand.Cancel(ctx, "unused"), errand.Send(ctx, "fits", placewell.Key(longest)), p.RunTasks(time.Hour)))
	seen.expect(t, "fits")
}

func TestMistakesInOnGiveUpStopTheProgram(t *testing.T) {
	t.Parallel()
	run := func(*struct{}, context.Context, string) error { return nil }
	bind := func(c placewell.TaskContract[string], options ...placewell.TaskOption) placewell.Option {
		return placewell.BindTask(c, run, options...)
	}
	for want, options := range map[string][]placewell.Option{
		"takes a string, and errands.Nightly takes a time.Time": {bind(errand, placewell.OnGiveUp(nightly))},
		"only one OnGiveUp":           {bind(errand, placewell.OnGiveUp(apology), placewell.OnGiveUp(apology))},
		"Task did not make":           {bind(errand, placewell.OnGiveUp(placewell.TaskContract[string]{}))},
		"Run: its OnGiveUp leads":     {bind(errand, placewell.OnGiveUp(errand))},
		"logise: its OnGiveUp leads ": {bind(errand, placewell.OnGiveUp(apology)), bind(apology, placewell.OnGiveUp(errand))},
	} {
		_, err := decl.Compile([]placewell.Module{placewell.Define("errands", placewell.New[struct{}], options...)})
		expectCause(t, err, want)
	}
}

func TestGivingUpLeavesAModuleItsContextOfOpen(t *testing.T) {
	t.Parallel()
	var sorry notebook
	var opened context.Context
	open := func(ctx context.Context) (*struct{}, error) {
		opened = ctx
		return new(struct{}), nil
	}
	fail := func(*struct{}, context.Context, string) error { return errors.New("it cannot be done") }
	module := placewell.Define("errands", open, placewell.BindTask(errand, fail, placewell.OnGiveUp(apology)))
	p := placewelltest.Start(t, placewelltest.Together, withApologies(&sorry, placewelltest.Config{Modules: []placewell.Module{module}}))
	must.Pass(t, errors.Join(errand.Send(p.Context(), "bad"), p.RunTasks(time.Hour)))
	sorry.expect(t, "sorry-bad")
	must.Pass(t, turns.Put(opened, "flushed", 1))
}
