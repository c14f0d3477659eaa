package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
)

type discard http.Header

func (d discard) Header() http.Header         { return http.Header(d) }
func (d discard) WriteHeader(int)             {}
func (d discard) Write(p []byte) (int, error) { return len(p), nil }

// BenchmarkRequest is the gateway, both ends of relay and rpc, and a store in
// memory. It leaves out the sockets and net/http's server.
func BenchmarkRequest(b *testing.B) {
	for _, kind := range []string{"plain", "keyed"} {
		b.Run(kind, func(b *testing.B) {
			r := newRig(b, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Type", "application/json")
				_, _ = io.WriteString(w, `{"booked":true}`)
			})
			request := httptest.NewRequest(http.MethodPost, "/only?id=1", nil)
			request.Header.Set("User-Agent", "benchmark")
			b.ReportAllocs()
			for i, w := 0, (discard{}); b.Loop(); i++ {
				if clear(w); kind == "keyed" {
					request.Header.Set(keyHeader, strconv.Itoa(i))
				}
				if r.ServeHTTP(w, request); w.Header().Get(OutcomeHeader) != "done" {
					b.Fatal(w)
				}
			}
		})
	}
}
