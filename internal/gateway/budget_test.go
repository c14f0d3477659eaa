//go:build !race

// The race detector makes a sync.Pool drop what it is given.

package gateway

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// On a real machine each request starts with cold caches, so its cost goes by such counts as these,
// and no benchmark on one host shows that. See journal/gateway-cost.md before raising one.
func TestARequestKeepsToItsBudget(t *testing.T) {
	const (
		requests = 500
		// A request reads and writes its client's socket once. It reads the leases' clock, which
		// can take a system call, to be pinned and to be answered.
		socketCalls, clockReads = 2, 2
	)
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // each processor has pools of its own to fill
	keyed := int64(4)
	if rigCallerHeader != "" {
		keyed += 3 // for the key's binding
	}
	for field, allocations := range map[string]int64{"X-Request-Id": 0, keyHeader: keyed} {
		bubble.Test(t, func(t *testing.T) {
			r := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Type", "application/json")
				_, _ = io.WriteString(w, `{"booked":true}`)
			})
			var reads atomic.Int64
			r.config.Now = func() clock.Time { reads.Add(1); return r.now() }
			r.before = func(t clock.Time) bool { return r.config.Now() < t }
			near, far := net.Pipe()
			socket, client := &countedConn{Conn: far}, laneClient{near, bufio.NewReader(near)}
			r.serveLane(socket)
			send := func(round int) {
				for i := range requests {
					client.send("/only?id=1", "{}", "Accept: */*", "X-Forwarded-For: 192.0.2.1", fmt.Sprint(field, ": ", round, "-", i))
					if _, body, _ := client.receive(); body != `{"booked":true}` {
						t.Fatalf("got %q", body)
					}
				}
				synctest.Wait()
			}
			send(0)
			before := gatewayAllocations()
			reads.Store(0)
			socket.calls.Store(0)
			send(1)
			sites, total := gatewayAllocations(), int64(0)
			for site := range sites {
				sites[site] -= before[site]
				total += sites[site]
			}
			// A few allocations are shared by many requests.
			if total > allocations*requests+requests/4 {
				maps.DeleteFunc(sites, func(_ string, n int64) bool { return n == 0 })
				t.Errorf("%d requests with %s made %d allocations: %v", requests, field, total, sites)
			}
			if socket.calls.Load() > socketCalls*requests || reads.Load() > clockReads*requests {
				t.Errorf("%d requests with %s used the socket %d times, and the clock %d", requests, field, socket.calls.Load(), reads.Load())
			}
		})
	}
}

// gatewayAllocations counts what has been allocated to serve a connection or to read a
// process's replies, by function. The store, which is in memory here, is left out.
func gatewayAllocations() map[string]int64 {
	runtime.GC() // publishes the profile
	n, _ := runtime.MemProfile(nil, true)
	records := make([]runtime.MemProfileRecord, n+100)
	n, _ = runtime.MemProfile(records, true)
	sites := map[string]int64{}
	for _, record := range records[:n] {
		var site, stack string
		for frames, more := runtime.CallersFrames(record.Stack()), true; more; {
			var frame runtime.Frame
			frame, more = frames.Next()
			if site == "" && strings.Contains(frame.Function, "placewell") {
				site = frame.Function
			}
			stack += frame.Function
		}
		// The sender starts a goroutine for each write here, since a pipe in memory takes none without waiting.
		inGateway := strings.Contains(stack, "gateway.(*request)") || strings.Contains(stack, "express.(*conn)") || strings.Contains(stack, "rpc.(*Conn)")
		if inGateway && !strings.Contains(stack, "internal/store/") && !strings.Contains(stack, "rpc.(*sender)") {
			sites[site] += record.AllocObjects
		}
	}
	return sites
}

// countedConn counts the calls that would reach the kernel or the poller's timers.
type countedConn struct {
	net.Conn
	calls atomic.Int64
}

func (c *countedConn) Read(p []byte) (int, error)  { c.calls.Add(1); return c.Conn.Read(p) }
func (c *countedConn) Write(p []byte) (int, error) { c.calls.Add(1); return c.Conn.Write(p) }

func (c *countedConn) SetReadDeadline(t time.Time) error {
	c.calls.Add(1)
	return c.Conn.SetReadDeadline(t)
}

func (c *countedConn) SetWriteDeadline(t time.Time) error {
	c.calls.Add(1)
	return c.Conn.SetWriteDeadline(t)
}
