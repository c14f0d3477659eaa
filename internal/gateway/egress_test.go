package gateway

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/cluster/lease"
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
				r.config.Throttle = storeThrottling(&throttled)
				r.setIdle(c.idle)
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

// Their packets would otherwise keep the node from ever hearing of a lease.
func TestAGatewayWithoutALeaseSlowsClientsThatSaturateItWithoutDialling(t *testing.T) {
	for _, saturated := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, napping)
			r.SetRights(lease.Rights{})
			r.setIdle(0)
			r.stateOf = func(*net.TCPConn) (socketState, bool) { return socketState{}, saturated }
			var lateAttempts atomic.Int32
			var clients sync.WaitGroup
			for range 10 {
				clients.Go(func() {
					for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(20 * time.Millisecond) {
						r.expect(r.postWith(withConn(t.Context(), new(net.TCPConn)), "/only", ""), http.StatusServiceUnavailable, "refused")
						if time.Since(began) > 5*time.Second {
							lateAttempts.Add(1)
						}
					}
				})
			}
			clients.Wait()
			if slowed := lateAttempts.Load() <= 30; slowed != saturated {
				t.Errorf("with saturated set to %t, 10 clients made %d attempts in 5 s", saturated, lateAttempts.Load())
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestDelayedAcknowledgementsMakeNoBurstAnOverload(t *testing.T) {
	t.Run("the longest delay, at an idle machine", func(t *testing.T) { acknowledgeABurst(t, 200*time.Millisecond, 9) })
	t.Run("Linux's delay, at a busy machine", func(t *testing.T) { acknowledgeABurst(t, 40*time.Millisecond, 0) })
}

// acknowledgeABurst wants every request and connection accepted. The cores are idle for that many ticks in 10.
func acknowledgeABurst(t *testing.T, acknowledgedAfter time.Duration, idle uint64) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, func(http.ResponseWriter, *http.Request) { time.Sleep(100 * time.Millisecond) })
		r.config.Throttle = func(ignored float64) int {
			if ignored > 0 {
				t.Error("new connections were kept out")
			}
			return 0
		}
		r.setIdle(idle)
		r.egress.ticks = r.readCores() // the cores have been read before
		sent := map[*net.TCPConn]time.Time{}
		r.stateOf = func(socket *net.TCPConn) (socketState, bool) {
			if sent[socket].IsZero() {
				sent[socket] = time.Now()
			}
			return socketState{acknowledged: uint64(time.Since(sent[socket]) / acknowledgedAfter)}, true
		}
		var requests sync.WaitGroup
		for range 80 {
			requests.Go(func() {
				r.expect(r.postWith(withConn(t.Context(), new(net.TCPConn)), "/only", ""), http.StatusOK, "done")
			})
			time.Sleep(2 * time.Millisecond)
		}
		requests.Wait()
	})
}
