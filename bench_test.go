package placewell_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/placewelltest"
)

type point struct {
	ID   int64
	X, Y float64
}

var move = placewell.Method[point, point]("point.Move")

// inRequest runs work in the handler of a real request. It sends two, since the
// first teaches the process which methods the route calls.
func inRequest(t testing.TB, layout placewelltest.Layout, work func(context.Context), others ...placewell.Module) {
	inRequests(t, layout, func(ctx context.Context, warm bool) {
		if warm {
			work(ctx)
		}
	}, others...)
}

// inRequests is inRequest for work that takes part in both requests.
func inRequests(t testing.TB, layout placewelltest.Layout, work func(ctx context.Context, warm bool), others ...placewell.Module) {
	warm := false
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/", func(_ *empty, _ http.ResponseWriter, r *http.Request) {
		for range 5000 { // A rare route's requests are all timed, but only for so many calls.
			if _, err := move.Call(r.Context(), point{}); err != nil {
				t.Error(err)
			}
		}
		work(r.Context(), warm)
		warm = true
	}, placewell.Timeout(time.Hour)))
	mover := placewell.Define("point", placewell.New[empty], placewell.Bind(move, (*empty).move))
	p := placewelltest.Start(t, layout, placewelltest.Config{Modules: append(others, front, mover)})
	for range 2 {
		if got := fetch(t, p.URL); got.outcome != "done" {
			t.Fatal(got)
		}
	}
}

func (*empty) move(_ context.Context, p point) (point, error) { return point{p.ID, p.Y, p.X}, nil }

func TestALocalCallAllocatesNothing(t *testing.T) {
	inRequest(t, placewelltest.Together, func(ctx context.Context) {
		if n := testing.AllocsPerRun(1000, func() { _, _ = move.Call(ctx, point{ID: 1}) }); n != 0 {
			t.Errorf("%v allocations a call", n)
		}
	})
}

func TestOnlyAFewRequestsAreTimedAndTheirCallsAllocateLittle(t *testing.T) {
	const requests, maxTimed, maxAllocations = 1000, 100, 3
	allocations := make(chan float64, 1)
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/", func(_ *empty, _ http.ResponseWriter, r *http.Request) {
		allocations <- testing.AllocsPerRun(100, func() { _, _ = move.Call(r.Context(), point{ID: 1}) })
	}))
	mover := placewell.Define("point", placewell.New[empty], placewell.Bind(move, (*empty).move))
	p := placewelltest.Start(t, placewelltest.Together, placewelltest.Config{Modules: []placewell.Module{front, mover}})
	timed := 0
	for i := range requests {
		if got := fetch(t, p.URL); got.outcome != "done" {
			t.Fatal(got)
		}
		if n := <-allocations; n > maxAllocations {
			t.Fatalf("request %d made %v allocations a call", i, n)
		} else if n > 0 {
			timed++
		}
	}
	if t.Logf("the calls of %d requests of %d allocated", timed, requests); timed > maxTimed {
		t.Errorf("want at most %d", maxTimed)
	}
}

func BenchmarkCall(b *testing.B) {
	type key struct{}
	for _, c := range []struct {
		name   string
		layout placewelltest.Layout
		wrap   func(context.Context) context.Context
	}{
		{"local", placewelltest.Together, func(ctx context.Context) context.Context { return ctx }},
		{"value", placewelltest.Together, func(ctx context.Context) context.Context { return context.WithValue(ctx, key{}, 1) }},
		{"metadata", placewelltest.Together, func(ctx context.Context) context.Context { return placewell.WithMetadata(ctx, "k", "v") }},
		{"cancel", placewelltest.Together, func(ctx context.Context) context.Context {
			ctx, cancel := context.WithCancel(ctx)
			b.Cleanup(cancel)
			return ctx
		}},
		{"pipe", placewelltest.Apart, func(ctx context.Context) context.Context { return ctx }},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			inRequest(b, c.layout, func(ctx context.Context) {
				ctx = c.wrap(ctx)
				for b.Loop() {
					if _, err := move.Call(ctx, point{ID: 1}); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}
