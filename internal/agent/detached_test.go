package agent_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
)

var settling = control.VersionOrders{Stage: control.Draining, Settle: true}

func call(ctx context.Context) error {
	_, err := inner.Call(ctx, nil)
	return err
}

// startDetaching starts a process, and has it answer one request with handler.
func startDetaching(t *testing.T, handler func(request context.Context)) *process {
	p := start(t, memory.New(), module(inner, write), front(func(_ http.ResponseWriter, r *http.Request) { handler(r.Context()) }))
	p.run(stage(control.Alone), 0, 1)
	answered := make(chan struct{})
	go func() { // A server runs a handler on a goroutine that is not the test's.
		defer close(answered)
		p.post()
	}()
	<-answered
	return p
}

func (p *process) isQuietAfter(d time.Duration) bool {
	time.Sleep(d)
	synctest.Wait()
	return p.Status().Quiet
}

type requestKey struct{}

// endingElsewhere has the values of one context and the end of another.
type endingElsewhere struct {
	context.Context
	ends context.Context
}

func (e endingElsewhere) Done() <-chan struct{} { return e.ends.Done() }
func (e endingElsewhere) Err() error            { return e.ends.Err() }

func TestADrainWaitsForAGoroutineThatIsBetweenTwoSteps(t *testing.T) {
	for name, step := range map[string]func(context.Context) error{
		"call":  call,
		"write": write,
		"fanned out": func(ctx context.Context) error {
			result := make(chan error)
			go func() { result <- call(ctx) }()
			return <-result
		},
		"a context of the program's own": func(ctx context.Context) error {
			ends, cancel := context.WithCancel(context.Background())
			defer cancel()
			return call(endingElsewhere{ctx.Value(requestKey{}).(context.Context), ends})
		},
		"call with a deadline": func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(placewell.WithMetadata(ctx, "a", "b"), time.Second)
			defer cancel()
			return call(ctx)
		},
	} {
		bubble.Test(t, func(t *testing.T) {
			steps := make(chan error, 2)
			p := startDetaching(t, func(request context.Context) {
				detached := context.WithValue(context.WithoutCancel(request), requestKey{}, request)
				go func() {
					steps <- step(detached)
					time.Sleep(20 * time.Second)
					steps <- step(detached)
				}()
				must.Pass(t, <-steps) // The first step ends before the request does.
			})
			p.run(settling, 0, 1)
			if p.isQuietAfter(19 * time.Second) {
				t.Errorf("%s: the process is quiet between the steps", name)
			}
			if err := <-steps; err != nil || !p.isQuietAfter(time.Second) {
				t.Errorf("%s: the second step gave %v, or the process is not quiet after it", name, err)
			}
		})
	}
}

func TestAGoroutineThatBeginsAfterTheDrainIsRefusedItsFirstStep(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var detached context.Context
		p := startDetaching(t, func(request context.Context) { detached = context.WithoutCancel(request) })
		begin := func(step func(context.Context) error) error {
			result := make(chan error)
			go func() { result <- step(detached) }()
			return <-result
		}
		p.run(settling, 0, 1)
		if !p.isQuietAfter(time.Second) {
			t.Fatal("the process is not quiet")
		}
		if called, wrote := begin(call), begin(write); !errors.Is(called, placewell.ErrRefused) || !errors.Is(wrote, placewell.ErrRefused) {
			t.Errorf("a call gave %v, and a write %v", called, wrote)
		}
		p.run(stage(control.Alone), 0, 1)
		must.Pass(t, begin(write))
	})
}

func TestADrainDoesNotWaitForAWorkerWhoseContextsEndWithTheirRequests(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := startDetaching(t, func(request context.Context) {
			ctx, cancel := context.WithTimeout(placewell.WithMetadata(request, "a", "b"), time.Second)
			defer cancel()
			done := make(chan error)
			go func() {
				done <- errors.Join(call(ctx), write(ctx))
				<-t.Context().Done()
			}()
			must.Pass(t, <-done)
		})
		p.run(settling, 0, 1)
		if !p.isQuietAfter(time.Second) {
			t.Error("the process is not quiet")
		}
	})
}

func TestAnEndlessGoroutineHoldsUpADrainOnlySoLong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		wrote := make(chan error)
		p := startDetaching(t, func(request context.Context) {
			go func() {
				for {
					select {
					case wrote <- write(context.WithoutCancel(request)):
					case <-t.Context().Done():
						return
					}
				}
			}()
		})
		must.Pass(t, <-wrote)
		p.run(settling, 0, 1)
		if early, late := p.isQuietAfter(29*time.Second), p.isQuietAfter(2*time.Second); early || !late {
			t.Errorf("the process is quiet after 29 s: %v, and after 31 s: %v", early, late)
		}
		must.Pass(t, errors.Join(<-wrote, <-wrote)) // It may still flush as its module closes.
	})
}
