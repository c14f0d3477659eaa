package gateway

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/cores"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// setIdle makes the cores idle for that many ticks in 10.
func (r *rig) setIdle(idle uint64) {
	var readings atomic.Uint64
	r.readCores = func() cores.Ticks {
		n := readings.Add(1)
		return cores.Ticks{Idle: n * idle, All: n * 10}
	}
}

func storeThrottling(throttled *atomic.Bool) func(float64) {
	return func(ignored float64) { throttled.Store(ignored > 0) }
}

// shakeHands opens a connection every millisecond for span.
func (r *rig) shakeHands(span, late time.Duration) {
	for range span / time.Millisecond {
		r.NoteHandshake(late)
		time.Sleep(time.Millisecond)
	}
}

// In a storm's first moments the clients may send nothing but handshakes, so no request is needed to notice it.
func TestLateHandshakesRefuseRequestsAndThrottleConnections(t *testing.T) {
	for name, c := range map[string]struct {
		late               time.Duration
		idle               uint64
		proxies            Proxies
		refused, throttled bool
	}{
		"a machine that is behind":     {30 * time.Millisecond, 0, nil, true, true},
		"one that is far behind":       {300 * time.Millisecond, 0, nil, true, true},
		"the same behind a proxy":      {300 * time.Millisecond, 0, make(Proxies, 1), true, false},
		"a network that has slowed":    {300 * time.Millisecond, 4, nil, false, false},
		"a busy machine that keeps up": {time.Millisecond, 0, nil, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, echo)
				var throttled atomic.Bool
				r.config.Throttle, r.config.Proxies = storeThrottling(&throttled), c.proxies
				r.setIdle(c.idle)
				r.shakeHands(time.Second, 0)
				r.shakeHands(100*time.Millisecond, c.late)
				for range 5 { // The line is short, and the first refusal is held to test its client's patience.
					r.start("/only")
				}
				synctest.Wait()
				began := time.Now()
				if c.refused {
					r.expect(r.post("/only", ""), http.StatusServiceUnavailable, "refused", SaturatedHeader, "true")
				} else {
					r.expect(r.post("/only", ""), http.StatusOK, "done")
				}
				if throttled.Load() != c.throttled || time.Since(began) > tickEvery {
					t.Errorf("throttling is %t, and a request took %v", throttled.Load(), time.Since(began))
				}
				time.Sleep(4 * time.Second)
				defer time.Sleep(time.Minute)
				if throttled.Load() {
					t.Error("connections are still throttled")
				}
				r.expect(r.post("/only", ""), http.StatusOK, "done")
			})
		})
	}
}

// Their packets would otherwise keep the node from ever hearing of a lease.
func TestAGatewayWithoutALeaseSlowsClientsThatSaturateIt(t *testing.T) {
	for _, saturated := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			r := newRig(t, napping)
			r.SetRights(lease.Rights{})
			r.setIdle(0)
			var lateAttempts atomic.Int32
			var clients sync.WaitGroup
			if saturated {
				clients.Go(func() { r.shakeHands(time.Second, 30*time.Millisecond) })
			}
			for range 10 {
				clients.Go(func() {
					for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(20 * time.Millisecond) {
						r.expect(r.post("/only", ""), http.StatusServiceUnavailable, "refused")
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

func TestABurstIsNoOverload(t *testing.T) {
	t.Run("over a slow network, at an idle machine", func(t *testing.T) { serveABurst(t, time.Second, 200*time.Millisecond, 9) })
	t.Run("at a busy machine that keeps up", func(t *testing.T) { serveABurst(t, time.Second, 3*time.Millisecond, 0) })
	t.Run("as a zone's clients come over", func(t *testing.T) { serveABurst(t, 40*time.Millisecond, 39*time.Millisecond, 0) })
	t.Run("after a stall of a busy machine", func(t *testing.T) { serveABurst(t, 20*time.Millisecond, 60*time.Millisecond, 0) })
}

// serveABurst wants every request served promptly, and every connection accepted. Handshakes are that late for span.
func serveABurst(t *testing.T, span, late time.Duration, idle uint64) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, func(http.ResponseWriter, *http.Request) { time.Sleep(100 * time.Millisecond) })
		r.config.Throttle = func(ignored float64) {
			if ignored > 0 {
				t.Error("new connections were kept out")
			}
		}
		r.setIdle(idle)
		r.shakeHands(time.Second, 0)
		var clients sync.WaitGroup
		clients.Go(func() { r.shakeHands(span, late) })
		for range 80 {
			clients.Go(func() {
				began := time.Now()
				r.expect(r.post("/only", ""), http.StatusOK, "done")
				if took := time.Since(began); took > 150*time.Millisecond {
					t.Errorf("a request took %v", took)
				}
			})
			time.Sleep(2 * time.Millisecond)
		}
		clients.Wait()
		time.Sleep(time.Second)
	})
}

// The gate has had no time to learn how late their network usually makes them.
func TestManyClientsThatConnectAtOnceAreNotRefused(t *testing.T) {
	for _, jitter := range []time.Duration{1, 20, 100, 300} {
		random := rand.New(rand.NewPCG(1, 2))
		late := func() time.Duration { return time.Duration(random.Int64N(int64(jitter * time.Millisecond))) }
		if refused := refusedOfNewClients(t, late); refused > 0 {
			t.Errorf("with %d ms of jitter, %d were refused at the load that had just been served", jitter, refused)
		}
	}
}

// A node reports each new connection as a second late while a crowd of TLS handshakes waits.
func TestManyClientsThatConnectAtOnceByTLSAreNotRefused(t *testing.T) {
	var wrong error
	if refused := refusedOfNewClients(t, func() time.Duration { return time.Second }); refused > 0 {
		wrong = fmt.Errorf("%d were refused at the load that had just been served", refused)
	}
	knownbug.Expect(t, "new-tls-clients-are-refused", wrong)
}

// refusedOfNewClients sends a busy gateway a level load for 3 s. In the last second, each request is from a new client.
func refusedOfNewClients(t *testing.T, late func() time.Duration) int32 {
	var refused atomic.Int32
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, func(http.ResponseWriter, *http.Request) { time.Sleep(50 * time.Millisecond) })
		r.setIdle(0)
		var clients sync.WaitGroup
		for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(4 * time.Millisecond) {
			if time.Since(began) >= 2*time.Second {
				r.NoteHandshake(late())
			}
			clients.Go(func() {
				if r.post("/only", "").Code == http.StatusServiceUnavailable {
					refused.Add(1)
				}
			})
		}
		clients.Wait()
		time.Sleep(time.Minute)
	})
	return refused.Load()
}

func TestASlowNetworkAfterAFloodKeepsNobodyFromAnIdleMachine(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, echo)
		var throttled atomic.Bool
		var idleEach, idle, all atomic.Uint64
		r.config.Throttle = storeThrottling(&throttled)
		r.readCores = func() cores.Ticks { return cores.Ticks{Idle: idle.Add(idleEach.Load()), All: all.Add(10)} }
		r.shakeHands(time.Second, 0)
		for _, ticks := range []uint64{0, 3} {
			idleEach.Store(ticks)
			if r.shakeHands(time.Second, 300*time.Millisecond); !throttled.Load() {
				t.Errorf("with cores that are idle for %d ticks in 10, it does not throttle", ticks)
			}
		}
		idleEach.Store(8)
		if r.shakeHands(time.Second, 300*time.Millisecond); throttled.Load() {
			t.Error("it throttles after the cores have been idle for a second")
		}
		time.Sleep(time.Minute)
	})
}
