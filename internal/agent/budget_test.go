package agent_test

import (
	"context"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/lifetime"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/internal/transport/relay"
)

// On a busy machine each allocation meets cold memory, and costs about a microsecond. These tests hold
// the paths that every request takes to what they need. See journal/process-cost.md before raising one.

type order struct {
	ID    int64
	Lines []orderLine
}

type orderLine struct {
	Count int64
	Name  string
}

var (
	echoOrder = placewell.Method[order, order]("orders.Echo")
	orders    = placewell.Define("orders", placewell.New[empty],
		placewell.Bind(echoOrder, func(_ *empty, _ context.Context, o order) (order, error) { return o, nil }))
	anOrder = order{1, []orderLine{{2, "pallets"}, {3, "crates"}}}
)

// checkBudget judges the cheapest of many runs. That leaves out those that are sampled, and
// the buffers that a pool drops under the race detector.
func checkBudget(t *testing.T, allocations, bytes uint64, run func()) {
	t.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var before, after runtime.MemStats
	var leastAllocations, leastBytes uint64 = math.MaxUint64, math.MaxUint64
	for range 300 {
		runtime.ReadMemStats(&before)
		run()
		runtime.ReadMemStats(&after)
		leastAllocations = min(leastAllocations, after.Mallocs-before.Mallocs)
		leastBytes = min(leastBytes, after.TotalAlloc-before.TotalAlloc)
	}
	if leastAllocations > allocations || leastBytes > bytes {
		t.Errorf("it makes %d allocations of %d bytes in all; the budget is %d and %d", leastAllocations, leastBytes, allocations, bytes)
	}
}

func mustEcho(ctx context.Context, t *testing.T) {
	if got, err := echoOrder.Call(ctx, anOrder); err != nil || len(got.Lines) != len(anOrder.Lines) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestALocalCallAllocatesOnlyItsCopies(t *testing.T) {
	p := start(t, memory.New(), orders)
	p.run(stage(control.Alone), 0)
	mustEcho(p.ctx, t) // later work has a frame for the method
	ctx := p.Context(t.Context())
	checkBudget(t, 2, 96, func() { mustEcho(ctx, t) })
}

// Each end decodes a slice and its strings. The caller adds the function that it gives to the router, and the
// server its call and its scope. The method's deadline is far off, and so needs no timer.
func TestARemoteCallKeepsToItsBudget(t *testing.T) {
	watchful := placewell.Define("orders", placewell.New[empty],
		placewell.Bind(echoOrder, func(_ *empty, ctx context.Context, o order) (order, error) { return o, ctx.Err() }))
	here, there := start(t, memory.New(), watchful), start(t, memory.New(), watchful)
	here.connect(there)
	there.run(stage(control.Alone), 0)
	limited, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	ctx := here.Context(limited)
	checkBudget(t, 7, 1100, func() { mustEcho(ctx, t) })
}

// The request needs its exchange, text, header, writer, scope and frames, and its call two copies.
func TestARelayedRequestKeepsToItsBudget(t *testing.T) {
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		mustEcho(r.Context(), t)
		_, _ = io.WriteString(w, "booked")
	}))
	p := start(t, memory.New(), front, orders)
	p.run(stage(control.Alone), 0, 1)
	sent := httptest.NewRequest(http.MethodGet, "/book?key=1", nil)
	sent.Header.Set("Accept", "*/*")
	request, room, ctx := (&relay.Request{Version: 7, HTTP: sent, ID: "an-id"}).Append(nil), make([]byte, 0, 1<<10), new(lifetime.Context)
	var reply []byte
	checkBudget(t, 9, 2400, func() { reply, _ = p.Serve(ctx, relay.Op, request, room) })
	if answer, err := relay.DecodeAnswer(reply); err != nil || string(answer.Body) != "booked" {
		t.Errorf("got %+v, %v", answer, err)
	}
}
