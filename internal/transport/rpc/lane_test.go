package rpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/datagram"
	"github.com/placewell/placewell/internal/transport/pki"
)

func newPort(t testing.TB) *datagram.Port {
	for {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		port := datagram.ListenBeside(listener)
		listener.Close()
		if port != nil {
			t.Cleanup(port.Close)
			return port
		}
	}
}

// connectWithLane returns a connection that has datagrams. A lossy one loses, repeats and delays a tenth of them each.
func connectWithLane(t testing.TB, server *Server, lossy bool) *Conn {
	server.Datagrams = newPort(t)
	address, authority := listen(server, "tcp")
	dialer := Dialer{Credential: must.Get(authority.Issue(pki.Node, "client")), Datagrams: newPort(t), Patience: Patience{Probe: 20 * time.Millisecond}}
	conn := must.Get(dialer.Dial(t.Context(), address, testTarget))
	if lossy {
		for seed, l := range lanes(conn, server) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			tamper(l, func(packet []byte) {
				switch late := slices.Clone(packet); random.IntN(10) {
				case 0:
					return
				case 1:
					time.AfterFunc(time.Duration(random.IntN(5000))*time.Microsecond, func() { l.receiveDatagram(late) })
					return
				case 2:
					l.receiveDatagram(late)
				}
				l.receiveDatagram(packet)
			})
		}
	}
	return conn
}

// lanes returns the client's and the server's.
func lanes(conn *Conn, server *Server) [2]*lane {
	for {
		server.mu.Lock()
		for _, serving := range server.conns {
			if serving != nil {
				server.mu.Unlock()
				return [2]*lane{conn.out.socket.lane, serving.out.socket.lane}
			}
		}
		server.mu.Unlock()
		time.Sleep(time.Millisecond)
	}
}

// tamper gives a lane's datagrams to receive instead.
func tamper(l *lane, receive func([]byte)) { l.port.Redirect(l.id, receive) }

// openLane returns a connection once datagrams go both ways, and counts them.
func openLane(t *testing.T, handler Handler) (conn *Conn, server *Server, drop *[2]atomic.Bool) {
	conn, server = connect(t, "datagrams", handler)
	drop = new([2]atomic.Bool)
	var large [2]atomic.Int32
	for i, l := range lanes(conn, server) {
		tamper(l, func(packet []byte) {
			if len(packet) > 200 {
				large[i].Add(1)
			}
			if !drop[i].Load() {
				l.receiveDatagram(packet)
			}
		})
	}
	must.Eventually(t, "a call and its reply are datagrams", func() bool {
		large[0].Store(0)
		large[1].Store(0)
		must.Have(conn.Call(t.Context(), 0, make([]byte, 200), nil))(t)
		return large[0].Load() > 0 && large[1].Load() > 0
	})
	return conn, server, drop
}

func TestALastDatagramThatIsLostIsRepairedAndRunsOnce(t *testing.T) {
	for side, name := range []string{"the reply", "the call"} {
		t.Run(name, func(t *testing.T) {
			var runs atomic.Int32
			conn, _, drop := openLane(t, func(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
				runs.Add(int32(op))
				return echo(ctx, op, request, reply)
			})
			drop[side].Store(true)
			if reply, err := conn.Call(t.Context(), 1, []byte("once"), nil); err != nil || string(reply) != "once" || runs.Load() != 1 {
				t.Errorf("got %q and %v after %d runs", reply, err, runs.Load())
			}
		})
	}
}

func TestALostCallIsRepairedWhileTheServerKeepsTalking(t *testing.T) {
	conn, _, drop := openLane(t, func(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
		for notifier := NotifierOf(ctx); op == 1 && ctx.Err() == nil; time.Sleep(time.Millisecond) {
			notifier.TryNotify(nil)
		}
		return echo(ctx, op, request, reply)
	})
	defer must.Have(conn.Open(t.Context(), 1, nil))(t).Close()
	must.Have(conn.Call(t.Context(), 0, nil, nil))(t)
	drop[1].Store(true)
	must.Have(conn.Call(t.Context(), 0, nil, nil))(t)
}

func TestALostCallDoesNotWaitForTheLinksNextUseOnceItHasTimedOut(t *testing.T) {
	var lostArrival chan uint16
	// A lane that has just backed off sends the call on the stream, where it cannot be lost.
	must.Eventually(t, "a call is lost, and times out", func() bool {
		arrived := make(chan uint16, 1)
		lostArrival = arrived
		conn, _, drop := openLane(t, func(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
			if op == 1 {
				arrived <- op
			}
			return echo(ctx, op, request, reply)
		})
		conn.mu.Lock()
		conn.liveness.Probe = time.Hour
		conn.mu.Unlock()
		drop[1].Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_, err := conn.Call(ctx, 1, nil, nil)
		if err != nil && !errors.Is(err, outcome.ErrUnknown) {
			t.Fatalf("got %v", err)
		}
		return err != nil
	})
	must.Eventually(t, "the call arrives", func() bool { return len(lostArrival) == 1 })
}

func TestAGoodbyeDoesNotOvertakeALostReply(t *testing.T) {
	started, finish := make(chan struct{}), make(chan struct{})
	conn, server, drop := openLane(t, func(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
		if op == 1 {
			close(started)
			<-finish
		}
		return echo(ctx, op, request, reply)
	})
	go func() {
		<-started
		server.stop(true)
		drop[0].Store(true)
		close(finish)
	}()
	if reply, err := conn.Call(t.Context(), 1, []byte("ran"), nil); err != nil || string(reply) != "ran" {
		t.Errorf("got %q and %v", reply, err)
	}
}

func TestUnderLossAndAClosedServerNoCallRunsTwiceOrIsWronglyRefused(t *testing.T) {
	for round := range 20 {
		var runs [8 * 100]atomic.Int32
		conn, server := connect(t, "lossy", func(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
			runs[op].Add(1)
			return echo(ctx, op, request, reply)
		})
		var errs [len(runs)]error
		var wg sync.WaitGroup
		for caller := range 8 {
			wg.Go(func() {
				for op := caller; op < len(runs); op += 8 {
					var reply []byte
					reply, errs[op] = conn.Call(t.Context(), uint16(op), []byte(strconv.Itoa(op)), nil)
					if errs[op] == nil && string(reply) != strconv.Itoa(op) {
						t.Errorf("call %d got the reply %q", op, reply)
					}
					if caller == 0 && op >= 30*round {
						server.stop(round%2 == 0)
					}
				}
			})
		}
		wg.Wait()
		must.Pass(t, server.Shutdown(t.Context()))
		for op, err := range errs {
			if n := runs[op].Load(); n > 1 || err == nil && n != 1 || errors.Is(err, outcome.ErrRefused) && n != 0 {
				t.Errorf("call %d ran %d times, and ended with %v", op, n, err)
			}
		}
	}
}

func TestADeferredReplyComesWhenItsDetourDoesNot(t *testing.T) {
	server := newServer(t, echo)
	server.Intercept("test", func(call Taken) bool {
		var replies Replies
		replies.Defer(call, []byte("deferred"))
		replies.Flush()
		return true
	})
	conn := connectWithLane(t, server, false)
	defer conn.Close()
	// Other calls are answered by detours all the while, which must not put the ping off.
	others, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for others.Err() == nil {
			detour := conn.NewDetour()
			time.AfterFunc(5*time.Millisecond, func() { detour.Answer(nil) })
			_, _ = detour.Call(others, 0, nil, nil)
		}
	}()
	if reply, err := conn.NewDetour().Call(t.Context(), 0, nil, nil); err != nil || string(reply) != "deferred" {
		t.Errorf("got %q and %v", reply, err)
	}
}

func TestALaneOpensBeforeItsFirstCall(t *testing.T) {
	t.Parallel()
	server := newServer(t, sleepy)
	conn := connectWithLane(t, server, false)
	for _, l := range lanes(conn, server) {
		must.Eventually(t, "the lane is open", func() bool {
			l.out.mu.Lock()
			defer l.out.mu.Unlock()
			return !l.out.flushing && l.link.Size() > 0
		})
	}
}
