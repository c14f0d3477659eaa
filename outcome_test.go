package placewell_test

import (
	"compress/gzip"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
)

func TestAnErrorGivesWayToAnUnknownOutcome(t *testing.T) {
	// The outer method hides what became of the inner call.
	hide := module(outer, func(ctx context.Context, n int) (int, error) {
		_, _ = inner.Call(ctx, n)
		placewell.Succeed(ctx) // Only the handler can say that, wherever this runs.
		return 0, nil
	})
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/{status}", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		_, _ = outer.Call(r.Context(), 0)
		if code := r.FormValue("grpc"); code != "" {
			w.Header().Set(r.FormValue("prefix")+"Grpc-Status", code)
		}
		if r.FormValue("succeed") != "" {
			placewell.Succeed(r.Context())
		}
		w.Header().Set("Content-Type", r.FormValue("type"))
		w.WriteHeader(must.Get(strconv.Atoi(r.PathValue("status"))))
		fmt.Fprint(w, r.FormValue("body"))
	}))
	everywhere(t, func(t *testing.T, p *program) {
		outcomeOf := func(method, path, key string) string {
			request := must.Get(http.NewRequest(method, p.URL+path, nil))
			if key != "" {
				request.Header.Set("Idempotency-Key", key)
			}
			response, err := http.DefaultClient.Do(request)
			must.Pass(t, err)
			defer response.Body.Close()
			return response.Header.Get("Placewell-Outcome")
		}
		for _, c := range []struct{ method, path, key, want string }{
			{"POST", "/201", "", "unknown"},
			{"POST", "/201?body=made", "f", "unknown"},
			{"POST", "/201?body=made&succeed=1", "", "done"},
			{"PUT", "/204", "", "unknown"},
			{"PUT", "/204?succeed=1", "", "done"},
			{"POST", "/303", "", "unknown"},
			{"POST", "/200", "", "unknown"},
			{"POST", "/200?body=errors", "", "unknown"},
			{"POST", "/200?body=errors", "c", "unknown"},
			{"POST", "/200?body=made&succeed=1", "d", "done"},
			{"POST", "/500?body=errors&succeed=1", "", "unknown"},
			{"POST", "/200?body=made&type=application/grpc&grpc=0&prefix=Trailer:", "", "unknown"},
			{"GET", "/200?body=page", "", "done"},
			{"GET", "/200?body=errors", "e", "unknown"},
			{"POST", "/400", "", "unknown"},
			{"POST", "/409", "a", "unknown"},
			{"DELETE", "/429", "", "unknown"},
			{"POST", "/200?grpc=0", "", "unknown"},
			{"POST", "/200?grpc=14", "", "unknown"},
			{"POST", "/200?grpc=14&prefix=Trailer:", "", "unknown"},
			{"GET", "/404", "", "done"},
			{"GET", "/404", "b", "unknown"},
			{"GET", "/500", "", "unknown"},
		} {
			if got := outcomeOf(c.method, c.path, ""); got != "done" {
				t.Errorf("%+v with every outcome known: got %s", c, got)
			}
			p.LoseNextReply(inner)
			if got := outcomeOf(c.method, c.path, c.key); got != c.want {
				t.Errorf("%+v: got %s", c, got)
			}
			if c.key != "" && outcomeOf(c.method, c.path, c.key) != c.want {
				t.Errorf("%+v: the retry was told otherwise", c)
			}
		}
	}, front, hide, module(inner, func(context.Context, int) (int, error) { return 0, nil }))
}

func TestAStreamHidesNoUnknownAndSaysNoUnavailable(t *testing.T) {
	frame := func(flags byte, body string) string { return string([]byte{flags, 0, 0, 0, byte(len(body))}) + body }
	zip := func(text string) string {
		var zipped strings.Builder
		zipper := gzip.NewWriter(&zipped)
		must.Get(io.WriteString(zipper, text))
		must.Pass(t, zipper.Close())
		return zipped.String()
	}
	text := func(body string) string { return base64.StdEncoding.EncodeToString([]byte(body)) }
	const connectError, trailers = `{"error":{"code":"unavailable","message":"no bank"}}`, "grpc-message: no bank\r\ngrpc-status: 14\r\n"
	first, replaced := frame(0, "hi"), frame(0x02, `{"error":{"code":"unknown","message":"no bank"}}`)
	cases := []struct{ kind, encoding, first, last, want string }{
		{"application/connect+json", "", first, frame(0x02, connectError), replaced},
		{"application/connect+proto", "", first, frame(0x03, zip(connectError)), replaced},
		{"application/grpc-web", "", first, frame(0x80, trailers+"grpc-status-details-bin: CA4\r\n"), frame(0x80, "grpc-message: no bank\r\ngrpc-status: 2\r\n")},
		{"application/grpc-web-text", "", text(first), text(frame(0x80, trailers)), text(frame(0x80, "grpc-message: no bank\r\ngrpc-status: 2\r\n"))},
		// The runtime cannot follow these two, so it changes neither.
		{"application/connect+json", "gzip", zip(first), zip(replaced), zip(replaced)},
		{"multipart/mixed", "", "data", "errors", "errors"},
	}
	front := placewell.Define("front", placewell.New[empty], placewell.Route("/{case}", func(_ *empty, w http.ResponseWriter, r *http.Request) {
		c := cases[must.Get(strconv.Atoi(r.PathValue("case")))]
		if offers := r.Header.Get("Accept-Encoding") + r.Header.Get("Connect-Accept-Encoding"); offers != "gzip" && c.kind != "multipart/mixed" {
			t.Errorf("the handler of %s may use the encodings %q", c.kind, offers)
		}
		w.Header().Set("Content-Type", c.kind)
		w.Header().Set("Content-Encoding", c.encoding)
		fmt.Fprint(w, c.first)
		w.(http.Flusher).Flush()
		_, _ = inner.Call(r.Context(), 0)
		fmt.Fprint(w, c.last[:3])
		fmt.Fprint(w, c.last[3:])
	}))
	everywhere(t, func(t *testing.T, p *program) {
		for i, c := range cases {
			read := func() (string, error) {
				request := must.Get(http.NewRequest(http.MethodPost, fmt.Sprint(p.URL, "/", i), nil))
				request.Header = http.Header{"Content-Type": {c.kind}, "Accept-Encoding": {"br, gzip"}, "Connect-Accept-Encoding": {"zstd, gzip"}}
				response, err := http.DefaultClient.Do(request)
				must.Pass(t, err)
				defer response.Body.Close()
				body, err := io.ReadAll(response.Body)
				return string(body), err
			}
			if got, err := read(); got != c.first+c.want || err != nil {
				t.Errorf("%s gave %q, %v", c.kind, got, err)
			}
			p.LoseNextReply(inner)
			if got, err := read(); err == nil && !strings.Contains(got, "the request may have run") || strings.HasSuffix(got, c.want) {
				t.Errorf("after an unknown call, %s gave %q, %v", c.kind, got, err)
			}
		}
	}, front, module(inner, func(context.Context, int) (int, error) { return 0, nil }))
}
