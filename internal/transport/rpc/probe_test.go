package rpc

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
)

func probing(t *testing.T) (*Conn, *valve) {
	near, far := net.Pipe()
	v, target := &valve{Conn: far}, testTarget
	target.Patience.Probe = 100 * time.Millisecond
	go newServer(t, sleepy).ServeConn(v)
	conn := must.Get(new(Dialer).Connect(t.Context(), near, target))
	t.Cleanup(func() { conn.Close() })
	return conn, v
}

func TestAProbeFindsAStalledServerLongBeforeItIsSuspect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
	synctest.Test(t, func(t *testing.T) {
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
	synctest.Test(t, func(t *testing.T) {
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
