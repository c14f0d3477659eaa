package travel

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

var (
	errNoCustomer = fmt.Errorf("lookup: %w", io.EOF)
	errNoDiscount = fmt.Errorf("lookup: %w", io.EOF)
)

func TestSentinelsWithOneTextAreToldApart(t *testing.T) {
	sent := fmt.Errorf("booking: %w", errNoCustomer)
	for _, got := range []error{Copy(sent), must.Get(Decode(Append(nil, sent)))} {
		if !errors.Is(got, errNoCustomer) || errors.Is(got, errNoDiscount) {
			t.Errorf("it matches its own sentinel: %v; the other: %v", errors.Is(got, errNoCustomer), errors.Is(got, errNoDiscount))
		}
	}
}

func TestAFreshErrorDoesNotMatchASentinelWithItsText(t *testing.T) {
	fresh := fmt.Errorf("lookup: %w", io.EOF)
	if errors.Is(Copy(fresh), errNoCustomer) || errors.Is(Copy(errNoCustomer), fresh) {
		t.Error("the copy matches an error that the original did not")
	}
}

var errBuilt = func() error {
	var built coded
	built.Tags = append(built.Tags, "made at run time")
	return &built
}()

func TestACopyOfASentinelMatchesItAfterAnotherCall(t *testing.T) {
	copied, _ := errors.AsType[*coded](Copy(errBuilt))
	holder, _ := errors.AsType[*coded](Copy(&coded{code: 1, cause: errBuilt}))
	runtime.GC()
	if !errors.Is(Copy(copied), errBuilt) || !errors.Is(Copy(holder), errBuilt) {
		t.Error("the sentinel was not recognised")
	}
}

var errText = new(textError(fmt.Sprint("made at run ", "time")))

type textError string

func (e *textError) Error() string { return string(*e) }

// A typedError holds its cause in a field of a concrete type.
type typedError[E error] struct{ Cause E }

func (e *typedError[E]) Error() string { return "typed" }
func (e *typedError[E]) Unwrap() error { return e.Cause }

func expectMatchAfterTwoCalls[E error](t *testing.T, sentinel E) {
	t.Helper()
	first, _ := errors.AsType[*typedError[E]](must.Get(Decode(Append(nil, &typedError[E]{sentinel}))))
	second, _ := errors.AsType[*typedError[E]](Copy(&typedError[E]{first.Cause}))
	if !errors.Is(Copy(first), sentinel) || !errors.Is(Copy(second.Cause), sentinel) {
		t.Errorf("a %T was not recognised", sentinel)
	}
}

func TestASentinelInATypedFieldMatchesAfterAnotherCall(t *testing.T) {
	built, _ := errors.AsType[*coded](errBuilt)
	expectMatchAfterTwoCalls(t, built)
	expectMatchAfterTwoCalls(t, errText)
}

type gatheredError struct {
	mu     sync.Mutex
	Failed map[int]string
}

func (*gatheredError) Error() string { return "some carriers failed" }

func TestAnErrorWhoseMutexStaysHeldArrivesWhole(t *testing.T) {
	sent := &gatheredError{Failed: map[int]string{-1: "first"}}
	sent.mu.Lock()
	defer sent.mu.Unlock()
	if got, ok := errors.AsType[*gatheredError](Copy(sent)); !ok || got.Failed[-1] != "first" {
		t.Errorf("it arrived as %v", got)
	}
}

func TestAnErrorIsReadUnderItsOwnMutex(t *testing.T) {
	setPatience(t, time.Hour) // On a busy machine the writer may be paused with the lock.
	sent := &gatheredError{Failed: map[int]string{-1: "first"}}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for i := range 200_000 {
			sent.mu.Lock()
			sent.Failed[i%100] = "late"
			sent.mu.Unlock()
		}
	})
	for range 200 {
		if got, ok := errors.AsType[*gatheredError](Copy(sent)); !ok || got.Failed[-1] != "first" {
			t.Fatalf("it arrived as %v", got)
		}
	}
	writer.Wait()
	if got, _ := errors.AsType[*gatheredError](Copy(sent)); len(got.Failed) != 101 {
		t.Errorf("it arrived with %d entries", len(got.Failed))
	}
}

// A mutex whose waiters have waited for a millisecond goes from each to the next, and is never free.
func TestAnErrorWaitsItsTurnAtAMutexThatIsNeverFree(t *testing.T) {
	setPatience(t, time.Hour)
	const turnsBeforeCopy, lastTurn = 20, 3000
	sent, turns, queued := &gatheredError{Failed: map[int]string{}}, 0, make(chan struct{})
	var copied atomic.Bool
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for more := true; more; {
				sent.mu.Lock()
				turns++
				if turns == turnsBeforeCopy {
					close(queued)
				}
				more = turns < lastTurn && !copied.Load()
				sent.Failed[0] = "torn"
				time.Sleep(2 * time.Millisecond)
				sent.Failed[0] = fmt.Sprint("writing: ", more)
				sent.mu.Unlock()
			}
		})
	}
	<-queued
	got, _ := errors.AsType[*gatheredError](Copy(sent))
	copied.Store(true)
	writers.Wait()
	if got.Failed[0] != "writing: true" {
		t.Errorf("after %d turns it arrived with %q", turns, got.Failed[0])
	}
}

func setPatience(t *testing.T, patience time.Duration) {
	usual := lockPatience
	t.Cleanup(func() { lockPatience = usual })
	lockPatience = patience
}
