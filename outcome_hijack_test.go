package placewell_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
)

func TestAHijackedAnswerHidesNoUnknown(t *testing.T) {
	cancels := make(chan context.CancelFunc, 1)
	hang := func(ctx context.Context, _ int) (int, error) {
		(<-cancels)()
		<-ctx.Done()
		return 0, ctx.Err()
	}
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/{when}", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		abandonACall := func(when string) {
			if r.PathValue("when") == when {
				ctx, cancel := context.WithCancel(r.Context())
				cancels <- cancel
				_, _ = inner.Call(ctx, 0)
			}
		}
		if r.URL.Query().Has("succeed") {
			placewell.Succeed(r.Context())
		}
		abandonACall("before")
		if conn, buffered, err := w.(http.Hijacker).Hijack(); err == nil {
			defer conn.Close()
			abandonACall("after")
			_, _ = buffered.WriteString("HTTP/1.1 201 Created\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
			_ = buffered.Flush()
		}
	}))
	everywhere(t, func(t *testing.T, p *program) {
		for path, want := range map[string]string{"/never": "done", "/before": "unknown", "/after": "unknown", "/before?succeed": "done"} {
			response, err := http.Post(p.URL+path, "", nil)
			must.Pass(t, err)
			if response.Body.Close(); response.Header.Get("Placewell-Outcome") != want {
				t.Errorf("%s was told %s", path, response.Header.Get("Placewell-Outcome"))
			}
		}
	}, front, module(inner, hang))
}
