package agent_test

import (
	"cmp"
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const queueTime = 50 * time.Millisecond

func serve(t *testing.T, handler rpc.Handler) *rpc.Conn {
	server := new(rpc.Server)
	server.Handle(route.Service, nil, func(context.Context, rpc.Peer) rpc.Handler { return handler })
	near, far := net.Pipe()
	go server.ServeConn(far)
	t.Cleanup(func() { server.Close() })
	return must.Have(new(rpc.Dialer).Connect(t.Context(), near, rpc.Target{Service: route.Service}))(t)
}

// queuedIn runs work for a request, and returns how long its gateway would hear that it had queued.
func (p *process) queuedIn(t *testing.T, work func(context.Context) error) time.Duration {
	conn := serve(t, func(ctx context.Context, _ uint16, _, reply []byte) ([]byte, error) {
		return reply, work(p.Context(ctx))
	})
	stream := new(rpc.Stream)
	must.Pass(t, rpc.Coalescing{Conn: conn}.Open(t.Context(), stream, 1, nil, nil, false))
	defer stream.Close()
	must.Have(stream.Result())(t)
	return stream.Queued()
}

func TestACallsQueueCountsWhateverItsContext(t *testing.T) {
	m := module(inner, func(context.Context) error { return nil })
	caller, callee := start(t, memory.New(), m), start(t, memory.New(), m)
	caller.run(stage(control.Alone))
	callee.run(stage(control.Alone), 0)
	caller.peer = serve(t, func(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
		time.Sleep(queueTime)
		rpc.NoteQueued(ctx, queueTime)
		return callee.Serve(ctx, op, request, reply)
	})
	for name, derive := range map[string]func(context.Context) (context.Context, context.CancelFunc){
		"its own":   func(ctx context.Context) (context.Context, context.CancelFunc) { return ctx, func() {} },
		"cancelled": context.WithCancel,
		"timed": func(ctx context.Context) (context.Context, context.CancelFunc) {
			return context.WithTimeout(context.WithoutCancel(ctx), time.Hour)
		},
	} {
		queued := caller.queuedIn(t, func(ctx context.Context) error {
			ctx, cancel := derive(ctx)
			defer cancel()
			_, err := inner.Call(ctx, nil)
			return err
		})
		if queued < queueTime {
			t.Errorf("with a context that is %s, it queued for %v", name, queued)
		}
	}
}

func TestWaitingForAnotherCallersUpdateIsAQueue(t *testing.T) {
	p := start(t, memory.New(), module(inner, write))
	p.run(stage(control.Alone), 0)
	// The edit may end before the request arrives, so the test goes on until it has not.
	must.Eventually(t, "the wait is counted", func() bool {
		var others sync.WaitGroup
		defer others.Wait()
		editing := make(chan struct{})
		begin := sync.OnceFunc(func() { close(editing) })
		others.Go(func() {
			if _, err := counts.Update(p.ctx, "k", func(n *int, _ bool) error {
				begin()
				time.Sleep(2 * queueTime)
				*n++
				return nil
			}); err != nil {
				t.Error(err)
			}
		})
		<-editing
		return queueTime <= p.queuedIn(t, func(ctx context.Context) error {
			_, err := counts.Update(ctx, "k", func(n *int, _ bool) error { *n++; return nil })
			return err
		})
	})
}

// delayedStore makes each operation take a while.
type delayedStore struct {
	kv.Store
	delay time.Duration
	err   error
}

func (s delayedStore) Get(ctx context.Context, key kv.Key) (kv.Record, error) {
	time.Sleep(s.delay)
	record, err := s.Store.Get(ctx, key)
	return record, cmp.Or(s.err, err)
}

func (s delayedStore) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	time.Sleep(s.delay)
	if s.err != nil {
		return kv.Record{}, false, s.err
	}
	return s.Store.Swap(ctx, w)
}

func TestOnlyALongWaitForAStoreThatAnswersIsAQueue(t *testing.T) {
	const times = 20
	operations := map[string]func(context.Context) error{
		"Put":    write,
		"Delete": func(ctx context.Context) error { return counts.Delete(ctx, "k") },
		"Get": func(ctx context.Context) error {
			_, _, err := counts.Get(ctx, "k")
			return err
		},
		"Update": func(ctx context.Context) error {
			_, err := counts.Update(ctx, "k", func(n *int, _ bool) error { time.Sleep(time.Second); *n++; return nil })
			return err
		},
	}
	for _, c := range []struct {
		store  delayedStore
		queued time.Duration
	}{
		{delayedStore{delay: 200 * time.Millisecond}, times * 200 * time.Millisecond},
		{delayedStore{delay: 20 * time.Millisecond}, 0},
		{delayedStore{delay: time.Second, err: outcome.Refused("the shard is down")}, 0},
	} {
		for name, operation := range operations {
			bubble.Test(t, func(t *testing.T) {
				c.store.Store = memory.New()
				p := start(t, c.store, module(inner, write))
				p.run(stage(control.Alone), 0)
				queued := p.queuedIn(t, func(ctx context.Context) error {
					for range times {
						if err := operation(ctx); (err == nil) != (c.store.err == nil) {
							t.Errorf("%s gave %v", name, err)
						}
					}
					return nil
				})
				if queued.Round(10*time.Millisecond) != c.queued {
					t.Errorf("%s queued for %v, in a store that takes %v and gives %v", name, queued, c.store.delay, c.store.err)
				}
			})
		}
	}
}
