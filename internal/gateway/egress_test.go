package gateway

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/cores"
)

func TestUnacknowledgedResponsesRefuseRequestsAndThrottleConnections(t *testing.T) {
	for name, c := range map[string]struct {
		roundTrip, acknowledgedAfter, gap time.Duration
		idle                              uint64 // of 10 ticks
		behind                            bool
	}{
		"a machine that is behind":            {time.Millisecond, 300 * time.Millisecond, 10 * time.Millisecond, 0, true},
		"clients that delay acknowledgements": {time.Millisecond, 300 * time.Millisecond, 10 * time.Millisecond, 4, false},
		"distant clients":                     {300 * time.Millisecond, 320 * time.Millisecond, 10 * time.Millisecond, 0, false},
		"few requests":                        {time.Millisecond, 300 * time.Millisecond, 200 * time.Millisecond, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, napping)
				var throttled atomic.Bool
				r.config.Throttle = throttled.Store
				var ticks cores.Ticks
				r.readCores = func() cores.Ticks {
					ticks.Idle, ticks.All = ticks.Idle+c.idle, ticks.All+10
					return ticks
				}
				sent := map[*net.TCPConn]time.Time{}
				r.stateOf = func(socket *net.TCPConn) (socketState, bool) {
					if sent[socket].IsZero() {
						sent[socket] = time.Now()
					}
					return socketState{uint64(time.Since(sent[socket]) / c.acknowledgedAfter), c.roundTrip}, true
				}
				refused := 0
				for range 50 {
					w, request := httptest.NewRecorder(), httptest.NewRequestWithContext(withConn(t.Context(), new(net.TCPConn)), http.MethodPost, "/only", nil)
					go r.ServeHTTP(w, request)
					time.Sleep(c.gap)
					if synctest.Wait(); w.Code == http.StatusServiceUnavailable {
						refused++
						if w.Header().Get(SaturatedHeader) != "true" {
							t.Error("a refusal does not tell proxies that the machine is saturated")
						}
					}
				}
				if (refused > 0) != c.behind || throttled.Load() != c.behind {
					t.Errorf("%d were refused, and throttling is %t", refused, throttled.Load())
				}
				time.Sleep(3 * time.Second)
				if throttled.Load() {
					t.Error("connections are still throttled, so no request can bring news")
				}
				r.expect(r.post("/only", ""), http.StatusOK, "done")
			})
		})
	}
}
