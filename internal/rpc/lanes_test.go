package rpc

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/must"
	"github.com/placewell/placewell/internal/outcome"
)

// road is a connection that may have four lanes, to a server that runs sleepy.
type road struct {
	*Conn
	server *Server
	runs   atomic.Int64
}

func newRoad(t *testing.T) *road {
	r := new(road)
	r.server = newServer(t, func(ctx context.Context, op uint16, _, _ []byte) ([]byte, error) {
		r.runs.Add(1)
		return sleepy(ctx, op, nil, nil)
	})
	dial := func(ctx context.Context) (*Conn, error) {
		near, far := net.Pipe()
		go r.server.ServeConn(far)
		return new(Dialer).Connect(ctx, near, testTarget)
	}
	r.Conn = must.Get(dial(t.Context()))
	r.lanes = newLanes(4, dial)
	t.Cleanup(func() { r.Close() })
	return r
}

func (r *road) connections() int {
	synctest.Wait()
	r.server.mu.Lock()
	defer r.server.mu.Unlock()
	return len(r.server.conns)
}

// drive has 100 callers each make so many calls of so many milliseconds, and
// returns how many ended with each outcome.
func (r *road) drive(calls int, milliseconds uint16) (answered, unknown int64) {
	var answers, unknowns atomic.Int64
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() {
			for range calls {
				if _, err := r.Call(context.Background(), milliseconds, nil, nil); err == nil {
					answers.Add(1)
				} else if !errors.Is(err, outcome.ErrRefused) {
					unknowns.Add(1)
				}
			}
		})
	}
	callers.Wait()
	return answers.Load(), unknowns.Load()
}

func TestLanesComeAndGoWithTheLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRoad(t)
		if r.drive(3, 1000); r.connections() != 1 {
			t.Errorf("calls that only wait led to %d connections", r.connections())
		}
		if answered, _ := r.drive(60, 2); answered != 6000 || r.connections() != 4 {
			t.Errorf("%d answers over %d connections", answered, r.connections())
		}
		go r.drive(1, 60_000)
		synctest.Wait()
		if r.InFlight() != 100 || r.inFlight.Load() > 50 {
			t.Errorf("%d calls are under way, and %d on the first connection", r.InFlight(), r.inFlight.Load())
		}
		if time.Sleep(time.Minute + time.Second); r.connections() != 1 || r.runs.Load() != 6400 {
			t.Errorf("%d connections are left, after %d runs", r.connections(), r.runs.Load())
		}
	})
}

func TestLanesEndWithTheirConnection(t *testing.T) {
	for name, c := range map[string]struct {
		end      func(*road)
		answered int64
	}{
		"close":    {func(r *road) { r.Close() }, 0},
		"retire":   {func(r *road) { r.Retire() }, 100},
		"shutdown": {func(r *road) { _ = r.server.Shutdown(context.Background()) }, 100},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRoad(t)
			r.drive(60, 2)
			time.AfterFunc(time.Millisecond, func() { c.end(r) })
			answered, unknown := r.drive(2, 1000)
			time.Sleep(time.Millisecond)
			if answered != c.answered || answered+unknown != 100 || r.runs.Load() != 6100 || r.connections() != 0 {
				t.Errorf("%s: %d answered, %d unknown, %d runs, %d connections", name, answered, unknown, r.runs.Load(), r.connections())
			}
		})
	}
}

func TestABrokenLaneIsReplacedAndItsCallsAreNotSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRoad(t)
		var lost int64
		time.AfterFunc(101*time.Millisecond, func() {
			lane := r.lanes.list()[0]
			atomic.StoreInt64(&lost, int64(lane.InFlight()))
			lane.Close()
		})
		answered, unknown := r.drive(100, 2)
		if unknown == 0 || unknown != atomic.LoadInt64(&lost) || r.runs.Load() != answered+unknown || r.connections() != 4 {
			t.Errorf("%d answered, %d unknown, %d runs, %d connections", answered, unknown, r.runs.Load(), r.connections())
		}
	})
}
