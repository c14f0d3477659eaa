package mirror_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/rpc"
	"github.com/placewell/placewell/state"
)

// writings are the ways to change shared data.
var writings = map[string]func(context.Context) error{
	"write": func(ctx context.Context) error { return credit.Give(state.Outside(ctx), "ada", 1) },
	"task": func(ctx context.Context) error {
		return confirm.Send(state.Outside(ctx), order{}, placewell.After(time.Hour))
	},
	"transaction": func(ctx context.Context) error {
		return state.Atomically(state.Outside(ctx), func(ctx context.Context) error { return receipts.Put(ctx, "r", order{}) })
	},
	"call": func(ctx context.Context) error {
		_, err := debit.Call(ctx, order{Customer: "ada", Cents: 1})
		return err
	},
	"goroutine": func(ctx context.Context) error {
		done := make(chan error)
		go func() { done <- receipts.Put(ctx, "r", order{}) }()
		return <-done
	},
}

func mail(ctx context.Context) error {
	_, err := post.Call(ctx, "a letter")
	return err
}

var keptContexts = []string{"open", "background", "job", "request"}

// kept returns a real context, once the desk has it.
func (d *desk) kept(t testing.TB, whose string) context.Context {
	in := map[string]*atomic.Pointer[context.Context]{"background": &d.background, "job": &d.job, "request": &d.requested}[whose]
	if in == nil {
		return d.opened
	}
	must.Eventually(t, "the work has begun", func() bool { return in.Load() != nil })
	return *in.Load()
}

// inCopies returns a build that does some work in copies, with a context that the desk of its real requests has kept.
func inCopies(t testing.TB, whose string, work func(kept context.Context) error) *build {
	var kept context.Context
	return serving(func(d *desk, ctx context.Context) (any, error) {
		if isCopy(ctx) {
			return nil, work(kept)
		}
		kept = d.kept(t, whose)
		return nil, nil
	})
}

func TestACopyCannotUseAContextThatItsModuleHasKept(t *testing.T) {
	for _, whose := range keptContexts {
		try := func(name string, misuse func(context.Context) error) {
			t.Run(name+"/"+whose, func(t *testing.T) {
				b := inCopies(t, whose, misuse)
				s := openShop(t, layouts["together"], b, b)
				if s.wantStopped(s.request("/other", http.StatusOK), agent.KeptContext); b.posted.Load() != 0 {
					t.Error("a copy has reached the office")
				}
				s.request("/other", http.StatusOK)
			})
		}
		try("mail", mail)
		for name, misuse := range writings {
			try(name, misuse)
		}
	}
}

func TestACopyCannotBorrowTheContextOfARequestThatIsRunning(t *testing.T) {
	for name, misuse := range map[string]func(context.Context) error{"write": writings["write"], "task": writings["task"], "mail": mail} {
		t.Run(name, func(t *testing.T) {
			var polls atomic.Bool
			var lent context.Context
			lending, answer, answered := make(chan context.Context), make(chan struct{}), make(chan struct{})
			b := serving(func(_ *desk, ctx context.Context) (any, error) {
				if isCopy(ctx) {
					return nil, misuse(lent)
				}
				if polls.Load() {
					lending <- ctx
					<-answer
				}
				return nil, nil
			})
			s := openShop(t, layouts["together"], b, b)
			sample := s.request("/other", http.StatusOK)
			polls.Store(true)
			go func() {
				defer close(answered)
				s.old.Gateway.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/other", strings.NewReader("a secret")))
			}()
			lent = <-lending
			if s.wantStopped(sample, agent.KeptContext); b.posted.Load() != 0 {
				t.Error("a copy has reached the office")
			}
			close(answer)
			<-answered
		})
	}
}

type noPeers struct{}

func (noPeers) Others(int) ([]*rpc.Conn, bool) { return nil, false }
func (noPeers) Listed() bool                   { return true }

func TestAGoroutineThatACopyLeavesBehindNeverGetsThrough(t *testing.T) {
	for _, whose := range keptContexts {
		t.Run(whose, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				var retrying sync.WaitGroup
				b := inCopies(t, whose, func(kept context.Context) error {
					retrying.Go(func() {
						for range 60 {
							time.Sleep(time.Second)
							if receipts.Put(kept, "r", order{}) == nil || mail(kept) == nil {
								t.Error("a copy's goroutine has written or called")
								return
							}
						}
					})
					return nil
				})
				s := openShop(t, layouts["together"], b, answering(nil))
				watchdog := s.old.Agents[0].NewWatchdog(noPeers{})
				go watchdog.Run(t.Context())
				s.wantDiffering(s.request("/other", http.StatusOK))
				retrying.Wait()
				if sick := watchdog.Sick(); sick == nil || sick.Kind != control.LeftByCopy {
					t.Errorf("the process does not ask to be replaced: %+v", sick)
				}
			})
		})
	}
}

func TestAGoroutineThatHasBeenRefusedStaysRefusedAndEndsTheCopies(t *testing.T) {
	var kept context.Context
	var lends atomic.Bool
	contexts, results := make(chan context.Context), make(chan error)
	defer close(contexts)
	retry := sync.OnceFunc(func() {
		go func() {
			for ctx := range contexts {
				results <- receipts.Put(ctx, "r", order{})
			}
		}()
	})
	b := serving(func(d *desk, ctx context.Context) (any, error) {
		switch kept = d.opened; {
		case isCopy(ctx):
			retry()
		case lends.Load():
			if contexts <- ctx; <-results == nil {
				t.Error("the goroutine has written with the context of a request")
			}
		}
		return nil, nil
	})
	s := openShop(t, layouts["together"], b, answering(nil))
	sample := s.request("/other", http.StatusOK)
	s.wantDiffering(sample)
	if contexts <- kept; <-results == nil {
		t.Error("the goroutine has written with the context of open")
	}
	lends.Store(true)
	s.request("/other", http.StatusOK)
	s.wantStopped(sample, agent.KeptContext)
}

// A timer's goroutine descends from none, and is like a worker that the module has started for itself.
func TestACopyCannotHandItsWritesToTheContextOfOpenOrBackground(t *testing.T) {
	for _, whose := range []string{"open", "background"} {
		for name, write := range writings {
			t.Run(name+"/"+whose, func(t *testing.T) {
				b := inCopies(t, whose, func(kept context.Context) error {
					done := make(chan error)
					time.AfterFunc(time.Millisecond, func() { done <- write(kept) })
					if err := <-done; !strings.Contains(fmt.Sprint(err), "module desk is Contained") {
						t.Errorf("the timer's write gave %v", err)
					}
					return nil
				})
				inEachLayout(t, b, answering(nil), func(s *shop) { s.wantDiffering(s.request("/other", http.StatusOK)) })
			})
		}
	}
}

func TestAContainedModulesOwnWorkStillReadsAndCallsAndItsJobWrites(t *testing.T) {
	b := serving(func(d *desk, _ context.Context) (any, error) {
		for _, whose := range []string{"open", "background"} {
			_, _, err := receipts.Get(d.kept(t, whose), "r")
			must.Pass(t, err)
			must.Pass(t, mail(d.kept(t, whose)))
		}
		return nil, receipts.Put(d.kept(t, "job"), "r", order{})
	})
	inEachLayout(t, b, b, func(s *shop) { s.request("/other", http.StatusOK) })
}

func TestAPoolsWorkerThatACopyHasStartedServesRealRequests(t *testing.T) {
	var started atomic.Bool
	pool := make(chan func())
	defer close(pool)
	b := serving(func(_ *desk, ctx context.Context) (any, error) {
		if isCopy(ctx) && !started.Swap(true) {
			go func() {
				for work := range pool {
					work()
				}
			}()
		}
		if !started.Load() {
			return nil, nil
		}
		done := make(chan error)
		pool <- func() { done <- receipts.Put(ctx, "r", order{}) }
		return nil, <-done
	})
	s := openShop(t, layouts["together"], b, b)
	s.wantDiffering(s.request("/other", http.StatusOK))
	s.request("/other", http.StatusOK)
}
