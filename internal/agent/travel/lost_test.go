package travel

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// Each of these holds something, which may not be able to travel.
type (
	// bystander has no method that uses it.
	bystander struct {
		Code int
		Held any
	}
	// printer prints its type.
	printer struct{ held any }
	// waiter is a timeout if it is there.
	waiter struct{ held any }
	// asker has a method that cannot be compared.
	asker struct{ held any }
	// decider matches errMissing by a field that travels.
	decider struct {
		code int
		held any
	}
	// quota has accessors that do not use it.
	quota struct {
		Left int
		held any
	}
	// reporter has an accessor that does.
	reporter struct{ held any }
	// stopper has a method that looks like an accessor, and acts.
	stopper struct{ held any }
)

func (e *bystander) Error() string      { return fmt.Sprint("code ", e.Code) }
func (e *printer) Error() string        { return reflect.TypeOf(e.held).String() }
func (e waiter) Error() string          { return "waiter" }
func (e waiter) Timeout() bool          { return e.held != nil }
func (e waiter) Temporary() bool        { return false }
func (e *asker) Error() string          { return "asker" }
func (e *asker) Holds(bool) bool        { return e.held != nil }
func (e *decider) Error() string        { return "decider" }
func (e *decider) Is(target error) bool { return e.code == 404 && target == errMissing }
func (e *quota) Error() string          { return "quota" }
func (e *quota) StatusCode() int        { return 426 + e.Left }
func (e *quota) Details() []int         { return []int{e.Left} }
func (e *reporter) Error() string       { return "reporter" }
func (e *reporter) Retryable() bool     { return e.held != nil }
func (e *stopper) Error() string        { return "stopper" }
func (e *stopper) Stop() bool           { stopped.Store(true); return true }

var stopped atomic.Bool

// A guarded is changed by another goroutine while its error travels.
type guarded struct {
	counts map[int]int
	mu     sync.Mutex
}

type ring struct{ next *ring }

func TestNoPartialCopyMisleads(t *testing.T) {
	busy, circle := &guarded{counts: map[int]int{}}, new(ring)
	circle.next = circle
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for ctx.Err() == nil {
			busy.mu.Lock()
			busy.counts[0]++
			busy.mu.Unlock()
		}
	}()
	for name, held := range map[string]any{
		"function": func() {}, "channel": make(chan int), "file": os.Stdin, "context": ctx, "guarded": busy, "cycle": circle,
		"large": strings.Repeat("x", maxField), "within": map[string]any{"a": 1, "b": []func(){stop}},
		"new type": reflect.ArrayOf(12345, errorType), "reflection": reflect.ValueOf(1),
	} {
		t.Run(name, func(t *testing.T) {
			original := errors.Join(&bystander{7, held}, &printer{held}, &asker{held}, &decider{404, held}, waiter{held},
				&quota{3, held}, &reporter{held}, &stopper{held})
			for where, got := range copiesOf(t, original) {
				if found, ok := errors.AsType[*bystander](got); !ok || *found != (bystander{Code: 7}) {
					t.Errorf("%s: an error whose methods agree gave %v, %v", where, found, ok)
				}
				if found, ok := errors.AsType[*quota](got); !ok || *found != (quota{Left: 3}) {
					t.Errorf("%s: an error whose accessors agree gave %v, %v", where, found, ok)
				}
				if found, ok := errors.AsType[*decider](got); !ok || !found.Is(errMissing) {
					t.Errorf("%s: an error with an Is method gave %v, %v", where, found, ok)
				}
				for _, target := range []any{new(*printer), new(*asker), new(waiter), new(*reporter), new(*stopper)} {
					if errors.As(got, target) {
						t.Errorf("%s: a partial %T was handed out", where, target)
					}
				}
				if found, ok := errors.AsType[net.Error](got); !ok || !found.Timeout() || found.(temporary).Temporary() || found.Error() != "waiter" {
					t.Errorf("%s: net.Error gave %v, %v", where, found, ok)
				}
				if got.Error() != original.Error() || !errors.Is(got, errMissing) || errors.Is(got, waiter{}) {
					t.Errorf("%s: the text or a match changed in %q", where, got)
				}
			}
			for where, got := range copiesOf(t, &coded{code: 3, cause: &url.Error{Err: waiter{held}}}) {
				outer, _ := errors.AsType[*coded](got)
				if inner, _ := errors.AsType[*url.Error](Copy(outer)); outer == nil || inner == nil || !inner.Timeout() {
					t.Errorf("%s: the errors around a withheld one gave %v and %v", where, outer, inner)
				}
			}
		})
	}
	if stopped.Load() {
		t.Error("a method that is no accessor was called")
	}
}

var errStatic = &asker{held: func() {}}

func TestASentinelIsTheReceiversOwn(t *testing.T) {
	for where, got := range copiesOf(t, fmt.Errorf("in: %w", errStatic)) {
		if found, _ := errors.AsType[*asker](got); found != errStatic {
			t.Errorf("%s: got %p, want %p", where, found, errStatic)
		}
	}
}

var reused coded

func TestAVariableThatHasChangedIsCopied(t *testing.T) {
	reused.code = 1
	got := Copy(&reused)
	reused.code = 2
	if found, _ := errors.AsType[*coded](got); found.code != 1 {
		t.Errorf("got %v", found)
	}
}

func TestADamagedPlaceIsNotFollowed(t *testing.T) {
	v, pointer := variableOf(reflect.ValueOf(errStatic)), reflect.TypeOf(errStatic)
	if !v.find(pointer).IsValid() || v.find(reflect.TypeOf(io.EOF)).IsValid() || (variable{v.Place + 8, v.Check}).find(pointer).IsValid() {
		t.Error("a variable must be found at its own place and with its own type, and only so")
	}
}

func TestSentinelsMadeAtRunTimeDifferByTheirFields(t *testing.T) {
	first, other := &decider{code: 1}, &decider{code: 2}
	if got := Copy(first); !errors.Is(got, first) || errors.Is(got, other) {
		t.Errorf("it matches itself: %v; its namesake: %v", errors.Is(got, first), errors.Is(got, other))
	}
}

func TestAResponseArrivesWithAClosedBody(t *testing.T) {
	found, _ := errors.AsType[*apiError](Copy(libraryErrors()["api"]))
	if _, err := io.ReadAll(found.Response.Body); err == nil || found.Response.Body.Close() != nil {
		t.Errorf("reading gave %v", err)
	}
}
