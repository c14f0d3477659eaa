package rpc

import (
	"net"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func probing(t *testing.T) (*Conn, *valve) { return probingAt(t, newServer(t, sleepy)) }

func probingAt(t *testing.T, server *Server) (*Conn, *valve) {
	near, far := net.Pipe()
	v, target := &valve{Conn: far}, testTarget
	target.Patience.Probe = 100 * time.Millisecond
	go server.ServeConn(v)
	conn := must.Get(new(Dialer).Connect(t.Context(), near, target))
	t.Cleanup(func() { conn.Close() })
	return conn, v
}

func TestAProbeFindsAStalledServerLongBeforeItIsSuspect(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn, v := probing(t)
		v.shutFor(5 * time.Second)
		ended := startCall(t.Context(), conn, 0, nil)
		for _, step := range []struct {
			ms                  time.Duration
			lagging, responsive bool
		}{{140, false, true}, {70, true, true}, {280, true, true}, {70, true, false}} {
			if time.Sleep(step.ms * time.Millisecond); conn.Lagging() != step.lagging || conn.Responsive() != step.responsive {
				t.Errorf("at step %v: lagging %v, responsive %v", step, conn.Lagging(), conn.Responsive())
			}
		}
		expect(t, <-ended, nil)
	})
}

func TestAProbeBlamesNoSlowHandlerAndIsSentOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn, v := probing(t)
		ended, before := startCall(t.Context(), conn, 6000, nil), v.received.Load()
		for range 590 {
			if time.Sleep(10 * time.Millisecond); conn.Lagging() {
				t.Fatal("it lags")
			}
		}
		expect(t, <-ended, nil)
		if pings := (v.received.Load() - before) / headerSize; pings > 6000/250 {
			t.Errorf("%d pings in 6 s", pings)
		}
	})
}

func TestAShorterGiveUpCountsThePresentSilence(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn, v := probing(t)
		v.shutFor(5 * time.Second)
		began, ended := time.Now(), startCall(t.Context(), conn, 0, nil)
		time.Sleep(time.Second)
		conn.GiveUpAfter(3 * time.Second)
		expect(t, <-ended, outcome.ErrUnknown)
		if took := time.Since(began); took < 3*time.Second || took > 3100*time.Millisecond {
			t.Errorf("it gave up after %v", took)
		}
		time.Sleep(5 * time.Second) // for the valve
	})
}

func TestADeferredReplyIsFetchedAfterOneProbe(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		server := newServer(t, sleepy)
		server.Intercept("test", func(call Taken) bool {
			if call.Op() == 0 {
				time.AfterFunc(10*time.Millisecond, func() { new(Replies).Defer(call, nil) })
			}
			return call.Op() == 0
		})
		conn, _ := probingAt(t, server)
		usual := conn.Probe()
		// The other call's reply comes first, so the connection is not silent.
		other, began := startCall(t.Context(), conn, 5, nil), time.Now()
		must.Have(conn.NewDetour().Call(t.Context(), 0, nil, nil))(t)
		expect(t, <-other, nil)
		if took := time.Since(began); took != usual {
			t.Errorf("the reply took %v, with a probe of %v", took, usual)
		}
		if probe := conn.Probe(); probe != usual {
			t.Errorf("the wait for it made the probe %v", probe)
		}
	})
}
