package gateway

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestUnacknowledgedResponsesShowABacklogThatNoHandshakeDoes(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		queued, roundTrip, acknowledgedAfter time.Duration
		idle                                 uint64 // of 10 ticks
		behind                               bool
	}{
		"a machine that is behind":            {100 * ms, ms, 300 * ms, 0, true},
		"clients that delay acknowledgements": {100 * ms, ms, 300 * ms, 4, false},
		"Linux's delay, at a busy machine":    {100 * ms, ms, 40 * ms, 0, false},
		"distant clients":                     {100 * ms, 300 * ms, 320 * ms, 0, false},
		"requests that met no queue":          {ms, ms, 300 * ms, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, sent := newRig(t, echo), time.Now()
				r.setIdle(c.idle)
				r.stateOf = func(*net.TCPConn) (socketState, bool) {
					return socketState{uint64(time.Since(sent) / c.acknowledgedAfter), c.roundTrip}, true
				}
				r.shakeHands(time.Second, 0)
				sent = time.Now()
				r.mu.Lock()
				for range followedResponses {
					r.follow(&request{queued: c.queued, r: httptest.NewRequestWithContext(withConn(t.Context(), new(net.TCPConn)), http.MethodGet, "/", nil)})
				}
				r.mu.Unlock()
				tight := false
				for range 50 {
					r.start("/only")
					time.Sleep(10 * ms)
					tight = tight || r.Tight()
				}
				if tight != c.behind {
					t.Errorf("tight is %t", tight)
				}
				time.Sleep(3 * time.Second)
				r.expect(r.post("/only", ""), http.StatusOK, "done")
			})
		})
	}
}
