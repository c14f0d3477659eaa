package agent_test

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/lifetime"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/transport/relay"
)

// A slowStore says when a write has begun, and holds it until it is released.
type slowStore struct {
	kv.Store
	begun, release chan struct{}
}

func newSlowStore() *slowStore {
	return &slowStore{memory.New(), make(chan struct{}, 1), make(chan struct{})}
}

func (s *slowStore) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	s.begun <- struct{}{}
	<-s.release
	return s.Store.Swap(context.WithoutCancel(ctx), w)
}

// giveUpOnAWrite leaves a write running.
func (s *slowStore) giveUpOnAWrite(ctx context.Context) error {
	go func() { _ = write(ctx) }()
	<-s.begun
	return errors.New("it took too long")
}

func front(handle func(http.ResponseWriter, *http.Request)) placewell.Module {
	return placewell.Define("front", placewell.New[empty], placewell.Route("/", func(_ *empty, w http.ResponseWriter, r *http.Request) { handle(w, r) }))
}

func (p *process) post() relay.Answer {
	request := (&relay.Request{Version: 7, HTTP: httptest.NewRequest(http.MethodPost, "/", nil), ID: "an-id"}).Append(nil)
	return must.Get(relay.DecodeAnswer(must.Get(p.Serve(new(lifetime.Context), relay.Op, request, nil))))
}

func TestAnErrorWithAWriteStillRunningIsUnknown(t *testing.T) {
	for _, remote := range []bool{false, true} {
		store := newSlowStore()
		modules := []placewell.Module{module(inner, store.giveUpOnAWrite), front(func(w http.ResponseWriter, r *http.Request) {
			_, err := inner.Call(r.Context(), nil)
			placewell.Fail(w, r, err)
		})}
		here, there := start(t, store, modules...), start(t, store, modules...)
		here.connect(there)
		if there.run(stage(control.Alone), 0); remote {
			here.run(stage(control.Alone), 1)
		} else {
			here.run(stage(control.Alone), 0, 1)
		}
		if got := here.post().Outcome; got != relay.Unknown {
			t.Errorf("with remote %v, the outcome is %v", remote, got)
		}
		close(store.release)
	}
}

func TestASuccessWithAWriteStillRunningIsDone(t *testing.T) {
	for _, modulesHere := range [][]int{{1}, {0, 1}} {
		store := newSlowStore()
		detach := func(ctx context.Context) error { return store.giveUpOnAWrite(context.WithoutCancel(ctx)) }
		modules := []placewell.Module{module(inner, detach), front(func(w http.ResponseWriter, r *http.Request) {
			_, _ = inner.Call(r.Context(), nil)
			_, _ = io.WriteString(w, "accepted")
		})}
		here, there := start(t, store, modules...), start(t, store, modules...)
		here.connect(there)
		there.run(stage(control.Alone), 0)
		here.run(stage(control.Alone), modulesHere...)
		if got := here.post(); got.Outcome != relay.Done || string(got.Body) != "accepted" {
			t.Errorf("with the modules %v beside the handler, it gave %v, %q", modulesHere, got.Outcome, got.Body)
		}
		close(store.release)
	}
}

func TestAnErrorAfterAnUnknownCallIsNeverStreamed(t *testing.T) {
	for _, c := range []struct {
		status int
		body   string
	}{{402, "not paid"}, {402, strings.Repeat("x", 4<<20)}, {200, `{"errors":[{"message":"not paid"}]}`}, {200, strings.Repeat("x", 4<<20)}} {
		p := start(t, memory.New(), module(inner, func(context.Context) error { return outcome.Unknown("lost") }),
			front(func(w http.ResponseWriter, r *http.Request) {
				_, _ = inner.Call(r.Context(), nil)
				w.WriteHeader(c.status)
				_, _ = io.WriteString(w, c.body)
				if _ = http.NewResponseController(w).Flush(); w.(interface{ Streaming() bool }).Streaming() {
					t.Errorf("an error of %d bytes has begun to be sent", len(c.body))
				}
			}))
		p.run(stage(control.Alone), 0, 1)
		if got := p.post().Outcome; got != relay.Unknown {
			t.Errorf("the outcome is %v", got)
		}
	}
}

func TestAProcessIsQuietOnlyOnceItsLastWorkHasWritten(t *testing.T) {
	for _, detached := range []bool{true, false} {
		begun, release, wrote := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		last := func(ctx context.Context) error {
			close(begun)
			<-release
			wrote <- write(context.WithoutCancel(ctx))
			return nil
		}
		options := []placewell.Option{placewell.Resumable()}
		if !detached {
			options = append(options, placewell.Background(func(_ *empty, ctx context.Context) error { return last(ctx) }))
		}
		p := start(t, memory.New(), module(inner, last, options...), front(func(_ http.ResponseWriter, r *http.Request) {
			go func() { _, _ = inner.Call(context.WithoutCancel(r.Context()), nil) }()
		}))
		if p.run(stage(control.Alone), 0, 1); detached {
			go p.post() // The goroutine that starts a detached one is waited for, unless it is the runtime's.
		}
		<-begun
		p.run(control.VersionOrders{Stage: control.Draining, Settle: true}, 0, 1)
		if p.AwaitsWork() == 0 || p.Status().Quiet {
			t.Errorf("with detached %v, the work is not waited for", detached)
		}
		p.run(stage(control.Standby), 0, 1)
		close(release)
		must.Eventually(t, "it is asleep", func() bool { s := p.Status(); return s.Quiet && s.Asleep })
		must.Pass(t, <-wrote)
	}
}

func TestAFinishedJobOnlyTakesItsClaimAgain(t *testing.T) {
	var runs atomic.Int32
	store, holder := memory.New(), kv.Key{Space: "/job-holders", Name: "once"}
	p := start(t, store, module(inner, write, placewell.Job("once", func(*empty, context.Context) error { runs.Add(1); return nil })))
	p.run(stage(control.Alone), 0)
	must.Eventually(t, "the job has finished", func() bool { return runs.Load() == 1 && p.AwaitsWork() == 0 })
	for range 2 {
		before := must.Get(store.Get(t.Context(), holder)).Revision
		p.Lease(0)
		p.Lease(math.MaxInt64)
		must.Eventually(t, "the claim is taken again", func() bool { return must.Get(store.Get(t.Context(), holder)).Revision != before })
	}
	if runs.Load() != 1 {
		t.Errorf("it ran %d times", runs.Load())
	}
}
