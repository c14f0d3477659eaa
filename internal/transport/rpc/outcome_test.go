package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// valve is the server's end of a pipe. While it is shut, the server is stalled.
type valve struct {
	net.Conn
	shutUntil atomic.Pointer[time.Time]
	received  atomic.Int64
}

func (v *valve) shutFor(d time.Duration) {
	until := time.Now().Add(d)
	v.shutUntil.Store(&until)
}

func (v *valve) Read(p []byte) (int, error) {
	n, err := v.Conn.Read(p)
	v.received.Add(int64(n))
	if until := v.shutUntil.Load(); until != nil {
		time.Sleep(time.Until(*until))
	}
	return n, err
}

func throughValve(t *testing.T, handler Handler) (*Conn, *valve) {
	near, far := net.Pipe()
	v := &valve{Conn: far}
	go newServer(t, handler).ServeConn(v)
	conn := must.Get(new(Dialer).Connect(t.Context(), near, testTarget))
	t.Cleanup(func() { conn.Close() })
	return conn, v
}

// sleepy sleeps for op milliseconds.
func sleepy(ctx context.Context, op uint16, _, _ []byte) ([]byte, error) {
	select {
	case <-time.After(time.Duration(op) * time.Millisecond):
		return nil, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func startCall(ctx context.Context, conn *Conn, op uint16, request []byte) <-chan error {
	ended := make(chan error, 1)
	go func() {
		_, err := conn.Call(ctx, op, request, nil)
		ended <- err
	}()
	synctest.Wait()
	return ended
}

func expect(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) || errors.Is(err, outcome.ErrRefused) && errors.Is(err, outcome.ErrUnknown) {
		t.Errorf("got %v, want %v", err, want)
	}
}

func TestAStalledServerIsAvoidedButFailsNoCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn, v := throughValve(t, sleepy)
		v.shutFor(5 * time.Second)
		ended := startCall(t.Context(), conn, 0, nil)
		time.Sleep(450 * time.Millisecond)
		early := conn.Responsive()
		time.Sleep(200 * time.Millisecond)
		late := conn.Responsive()
		expect(t, <-ended, nil)
		if !early || late || !conn.Responsive() {
			t.Errorf("responsive: %v, %v, %v", early, late, conn.Responsive())
		}
	})
}

func TestASlowHandlerIsNotSilenceAndAnIdleLinkIsSilent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn, v := throughValve(t, sleepy)
		ended := startCall(t.Context(), conn, 60_000, nil)
		for range 590 {
			if time.Sleep(100 * time.Millisecond); !conn.Responsive() {
				t.Fatal("not responsive")
			}
		}
		expect(t, <-ended, nil)
		time.Sleep(time.Second) // a ping may have crossed the reply
		before := v.received.Load()
		if time.Sleep(time.Hour); v.received.Load() != before {
			t.Error("an idle connection sent something")
		}
	})
}

func TestOnlyWhatLeftIsUnknownWhenAServerStaysSilent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn, v := throughValve(t, sleepy)
		v.shutFor(time.Minute)
		left := startCall(t.Context(), conn, 0, nil)
		blocked := startCall(t.Context(), conn, 0, nil)
		queued := startCall(t.Context(), conn, 0, nil)
		large := startCall(t.Context(), conn, 0, make([]byte, 1<<20))
		expect(t, <-left, outcome.ErrUnknown)
		for _, ended := range []<-chan error{blocked, queued, large, startCall(t.Context(), conn, 0, nil)} {
			expect(t, <-ended, outcome.ErrRefused)
		}
		<-conn.Done()
	})
}

func TestALargeRequestThatIsGivenUpIsRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var runs atomic.Int32
		conn, v := throughValve(t, func(context.Context, uint16, []byte, []byte) ([]byte, error) {
			runs.Add(1)
			return nil, nil
		})
		request := make([]byte, MaxMessage)
		for range 2 * maxAssembling / MaxMessage { // the server must forget each
			v.shutFor(time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
			expect(t, <-startCall(ctx, conn, 0, request), outcome.ErrRefused)
			cancel()
			time.Sleep(time.Second)
		}
		expect(t, <-startCall(t.Context(), conn, 0, request[:1<<20]), nil)
		expect(t, <-startCall(t.Context(), conn, 0, make([]byte, MaxMessage+1)), outcome.ErrRefused)
		if runs.Load() != 1 {
			t.Errorf("%d calls ran", runs.Load())
		}
	})
}

func TestDeadlineAndCancellationReachTheHandler(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		saw := make(chan error, 1)
		conn, _ := throughValve(t, func(ctx context.Context, _ uint16, _, _ []byte) ([]byte, error) {
			child, cancel := context.WithCancel(ctx)
			defer cancel()
			<-child.Done()
			saw <- child.Err()
			time.Sleep(time.Second)
			return nil, nil
		})
		for _, want := range []error{context.DeadlineExceeded, context.Canceled} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			ended := startCall(ctx, conn, 0, nil)
			if errors.Is(want, context.Canceled) {
				cancel()
			}
			err := <-ended
			expect(t, err, outcome.ErrUnknown)
			expect(t, err, want)
			expect(t, <-saw, want)
			expect(t, <-startCall(ctx, conn, 0, nil), outcome.ErrRefused)
			cancel()
		}
	})
}

func TestAHandlersErrorKeepsItsTextAndOutcome(t *testing.T) {
	errs := []error{errors.New("own"), outcome.Refused("no"), outcome.Unknown("maybe"), errors.Join(outcome.ErrRefused, outcome.ErrUnknown)}
	conn, _ := connect(t, "pipe", func(_ context.Context, op uint16, _, _ []byte) ([]byte, error) { return nil, errs[op] })
	for op, want := range [][2]bool{{false, false}, {true, false}, {false, true}, {false, true}} {
		_, err := conn.Call(t.Context(), uint16(op), nil, nil)
		if err.Error() != errs[op].Error() || want != [2]bool{errors.Is(err, outcome.ErrRefused), errors.Is(err, outcome.ErrUnknown)} {
			t.Errorf("%v became %#v", errs[op], err)
		}
	}
}

func TestARetiredConnectionFinishesItsCalls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn, _ := throughValve(t, sleepy)
		ended := startCall(t.Context(), conn, 2000, nil)
		conn.Retire()
		expect(t, <-startCall(t.Context(), conn, 0, nil), outcome.ErrRefused)
		expect(t, <-ended, nil)
		<-conn.Done()
	})
}

func TestAnUnreadStreamStopsItsWriterAndNothingElse(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		wrote := make(chan int, 1)
		conn, _ := throughValve(t, func(ctx context.Context, op uint16, _, _ []byte) ([]byte, error) {
			if op == 1 {
				n, _ := io.WriteString(StreamOf(ctx), strings.Repeat("x", 4*window))
				wrote <- n
			}
			return nil, nil
		})
		stream := must.Get(conn.Open(t.Context(), 1, nil))
		synctest.Wait()
		expect(t, <-startCall(t.Context(), conn, 0, nil), nil)
		stream.Close()
		if n := <-wrote; n != window {
			t.Errorf("the handler wrote %d bytes", n)
		}
	})
}

func TestQueuedCountsWaitsAtAnyDepthButNotWork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		back, v := throughValve(t, sleepy)
		front, _ := throughValve(t, func(ctx context.Context, _ uint16, _, _ []byte) ([]byte, error) {
			for range 2 {
				v.shutFor(100 * time.Millisecond)
				var calls sync.WaitGroup
				for range 3 {
					calls.Go(func() { _, _ = back.Call(ctx, 2000, nil, nil) })
				}
				calls.Wait()
			}
			return nil, nil
		})
		stream := must.Get(front.Open(t.Context(), 0, nil))
		defer stream.Close()
		if _, err := stream.Result(); err != nil || stream.Queued().Round(20*time.Microsecond) != 200*time.Millisecond {
			t.Errorf("queued for %v, with %v", stream.Queued(), err)
		}
	})
}
