package store

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A gatedConn writes only while its gate is empty.
type gatedConn struct {
	net.Conn
	gate chan struct{}
}

func (c gatedConn) Write(b []byte) (int, error) {
	c.gate <- struct{}{}
	<-c.gate
	return c.Conn.Write(b)
}

// connectTo returns a connection to a server that runs no batches, and the gate of its answers.
func connectTo(t *testing.T, e *mapEngine) (*server, *rpc.Conn, chan struct{}) {
	s := &server{peers: &manage.Client{Client: new(kv.Client)}, engine: e, writes: make(queue, maxQueued), log: slog.New(slog.DiscardHandler)}
	s.reads.queue = make(queue, maxQueued)
	listener, gate := new(rpc.Server), make(chan struct{}, 1)
	listener.Handle(kv.Service, nil, rpc.NewMux().Accept)
	listener.Intercept(kv.Service, s.operate)
	near, far := net.Pipe()
	go listener.ServeConn(gatedConn{far, gate})
	conn := must.Have(new(rpc.Dialer).Connect(t.Context(), near, rpc.Target{Service: kv.Service}))(t)
	t.Cleanup(func() { conn.Close(); listener.Close() })
	return s, conn, gate
}

func TestReadsWaitForAClientThatTakesNoAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const size, reads = 1_000_000, 48
		e := holding(t, size)
		s, conn, gate := connectTo(t, e)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		gate <- struct{}{}
		var callers sync.WaitGroup
		for range reads {
			callers.Go(func() {
				if reply, err := conn.Call(ctx, kv.OpGet, (&kv.Request{Write: kv.Write{Key: readKey}}).Append(nil), nil); len(reply) < size {
					t.Errorf("a read gave %d bytes and %v", len(reply), err)
				}
			})
		}
		go s.runReads(ctx, &s.reads)
		time.Sleep(20 * unsentPause)
		if answered := s.read.operations.Load(); answered*size > 2*(maxUnsent+maxAnswerBytes) {
			t.Errorf("the server holds %d large answers", answered)
		}
		<-gate
		callers.Wait()
	})
}

func TestACrowdedShardTakesOnlyWhatFinishesWork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, conn, _ := connectTo(t, holding(t, 1))
		for waiting := new(job); len(s.writes) < crowdedAt; {
			s.writes.add(waiting)
		}
		txn := kv.NewTxn(0, 1)
		for _, c := range []struct {
			kv.Request
			taken bool
		}{
			{kv.Request{Write: kv.Write{Key: readKey}}, false},
			{kv.Request{Write: kv.Write{Key: readKey}, Ticket: kv.Ticket{Client: 1, Try: 1}}, true},
			{kv.Request{Write: kv.Write{Key: txn.Key()}, Step: &kv.Step{Kind: kv.StepAbort, Txn: txn}}, true},
		} {
			refusal := make(chan error, 1)
			go func() {
				_, err := conn.Call(t.Context(), kv.OpSwap, c.Append(nil), nil)
				refusal <- err
			}()
			time.Sleep(time.Millisecond)
			if taken := len(s.writes) > crowdedAt; taken != c.taken {
				t.Errorf("%+v was taken: %v", c.Request, taken)
			}
			for len(s.writes) > crowdedAt {
				if j := <-s.writes; j.ctx == nil {
					s.writes.add(j)
				} else {
					j.end(errClosing)
				}
			}
			if err := <-refusal; !errors.Is(err, outcome.ErrRefused) || (err.Error() == kv.ErrBusy.Error()) == c.taken {
				t.Errorf("%+v ended with %v", c.Request, err)
			}
		}
	})
}
