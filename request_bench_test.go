package placewell_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/onebox"
	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/must"
)

type discard http.Header

func (d discard) Header() http.Header         { return http.Header(d) }
func (d discard) WriteHeader(int)             {}
func (d discard) Write(p []byte) (int, error) { return len(p), nil }

// BenchmarkRequest is a gateway and a process with a handler that makes 30 local calls, without
// sockets. The process reports after so many requests, which decides how many it samples.
func BenchmarkRequest(b *testing.B) {
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		for range 30 {
			_, _ = move.Call(r.Context(), point{})
		}
		_, _ = io.WriteString(w, "booked")
	}))
	program := must.Get(decl.Compile([]placewell.Module{front, placewell.Define("point", placewell.New[empty], placewell.Bind(move, (*empty).move))}))
	for _, c := range []struct {
		name      string
		perReport int
	}{{"busy", 100_000}, {"rare", 1}} {
		b.Run(c.name, func(b *testing.B) {
			box := must.Get(onebox.Start(b.Context(), onebox.Config{Program: program, Settings: must.Get(settings.Parse(nil, program.Modules))}, onebox.Together(2)))
			defer box.Close()
			request := httptest.NewRequest(http.MethodGet, "/", nil)
			b.ReportAllocs()
			for i, w := 1, (discard{}); b.Loop(); i++ {
				clear(w)
				if box.Gateway.ServeHTTP(w, request); w.Header().Get("Placewell-Outcome") != "done" {
					b.Fatal(w)
				}
				if i%c.perReport == 0 {
					box.Agents[0].TakeProfile()
				}
			}
		})
	}
}
