package agent_test

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/transport/relay"
)

type wrapperError struct{ cause error }

func (e *wrapperError) Error() string { return e.cause.Error() }
func (e *wrapperError) Unwrap() error { return e.cause }

// touchy can travel only by its methods. They panic if it is empty, and reject it otherwise.
type touchy struct {
	Text string
	hook func()
}

func (v touchy) MarshalText() ([]byte, error) { return []byte(v.Text[1:]), nil }
func (v *touchy) UnmarshalText([]byte) error  { v.hook = nil; return errRejected }

var (
	errRejected = placewell.Sentinel(errors.New("rejected"))
	picky       = placewell.Method[touchy, int]("picky.Run")
)

type touchyError struct{ Field touchy }

func (touchyError) Error() string { return "touchy" }

func TestAnErrorThatPanicsFailsOnlyItsRequest(t *testing.T) {
	for _, bad := range []error{(*wrapperError)(nil), touchyError{}} {
		modules := []placewell.Module{
			module(inner, func(context.Context) error { return bad }),
			front(func(w http.ResponseWriter, r *http.Request) { placewell.Fail(w, r, bad) }),
		}
		here, there := start(t, memory.New(), modules...), start(t, memory.New(), modules...)
		here.connect(there)
		there.run(stage(control.Alone), 0, 1)
		if _, err := inner.Call(here.ctx, nil); err == nil || errors.Is(err, placewell.ErrUnknown) {
			t.Errorf("a remote call that returns %T gave %v", bad, err)
		}
		if got := there.post().Outcome; got != relay.Failed {
			t.Errorf("Fail with %T gave %v", bad, got)
		}
	}
}

func TestABadArgumentMeansTheSameInAnotherProcess(t *testing.T) {
	m := placewell.Define("picky", placewell.New[empty], placewell.Bind(picky, func(*empty, context.Context, touchy) (int, error) { return 1, nil }))
	here, there := start(t, memory.New(), m), start(t, memory.New(), m)
	here.connect(there)
	there.run(stage(control.Alone), 0)
	for name, p := range map[string]*process{"local": there, "remote": here} {
		if _, err := picky.Call(p.ctx, touchy{Text: "x"}); !errors.Is(err, errRejected) || placewell.Retryable(err) {
			t.Errorf("a %s call gave %v", name, err)
		}
	}
}

func TestARecursionThatDoesNotWaitComesToAnEnd(t *testing.T) {
	const tooMany = 200_000
	var calls atomic.Int64
	var pending sync.WaitGroup
	p := start(t, memory.New(), module(inner, func(ctx context.Context) error {
		for i := 0; i < 2 && calls.Add(1) < tooMany; i++ {
			pending.Go(func() {
				<-ctx.Done() // Its caller has returned.
				own, cancel := context.WithCancel(context.WithoutCancel(ctx))
				defer cancel()
				_, _ = inner.Call(own, nil)
			})
		}
		return nil
	}))
	p.run(stage(control.Alone), 0)
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	must.Have(inner.Call(ctx, nil))(t)
	if pending.Wait(); calls.Load() >= tooMany {
		t.Errorf("it has made %d calls", calls.Load())
	}
}

func TestLargeMessagesDoNotMakeLaterCallsHoldAsMuch(t *testing.T) {
	large := make([]byte, 4<<20)
	if got := agent.BufferSizeAfter(large, large); got > agent.MostRoom {
		t.Errorf("each call would hold %d bytes", got)
	}
}
