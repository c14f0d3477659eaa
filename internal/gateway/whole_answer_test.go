package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
)

// A countingClient counts the bytes of a body as they come.
type countingClient struct {
	*httptest.ResponseRecorder
	got atomic.Int64
}

func (c *countingClient) Write(p []byte) (int, error) {
	c.got.Add(int64(len(p)))
	return len(p), nil
}

func TestAnAnswerIsNotWholeUntilItsHandlerReturnsOrFlushes(t *testing.T) {
	for _, writes := range [][]int{{400_000}, {256 << 10, 32 << 10}, {300_000, 100_000, 64 << 10}, {1 << 20, 1}} {
		bubble.Test(t, func(t *testing.T) {
			client, length := &countingClient{ResponseRecorder: httptest.NewRecorder()}, int64(0)
			for _, size := range writes {
				length += int64(size)
			}
			r := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Length", fmt.Sprint(length))
				for _, size := range writes {
					if n, err := w.Write(make([]byte, size)); n != size {
						t.Errorf("%d of %d bytes were written: %v", n, size, err)
					}
				}
				if time.Sleep(routeTimeout / 2); client.got.Load() >= length {
					t.Errorf("after writes of %v, the client has the whole answer while its handler runs", writes)
				}
			})
			if r.ServeHTTP(client, httptest.NewRequest(http.MethodPost, "/only", nil)); client.got.Load() != length {
				t.Errorf("after writes of %v, the client has %d bytes", writes, client.got.Load())
			}
		})
	}
}

// The gateway tells such a client to close its connection, so that does not mean that it has given up.
func TestAClientThatClosesAfterAWholeAnswerCancelsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		method, length, body string
		status               int
		cancels              bool
	}{
		"no content":           {http.MethodPost, "", "", http.StatusNoContent, false},
		"an empty body":        {http.MethodPost, "0", "", http.StatusAccepted, false},
		"a whole body":         {http.MethodPost, "2", "ok", http.StatusOK, false},
		"a part of a body":     {http.MethodPost, "3", "ok", http.StatusOK, true},
		"a body of no length":  {http.MethodPost, "", "ok", http.StatusOK, true},
		"the head of a stream": {http.MethodHead, "", "", http.StatusOK, true},
	} {
		bubble.Test(t, func(t *testing.T) {
			connected, hangUp := context.WithCancel(t.Context())
			defer hangUp()
			cancelled := make(chan bool, 1)
			r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
				if c.length != "" {
					w.Header().Set("Content-Length", c.length)
				}
				w.WriteHeader(c.status)
				fmt.Fprint(w, c.body)
				w.(http.Flusher).Flush()
				time.Sleep(routeTimeout / 4)
				hangUp()
				time.Sleep(routeTimeout / 4)
				cancelled <- r.Context().Err() != nil
			})
			func() {
				defer func() { _ = recover() }() // A part of a body is broken off.
				r.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(connected, c.method, "/app/a/b", nil))
			}()
			if got := <-cancelled; got != c.cancels {
				t.Errorf("after %s, the handler was cancelled: %v", name, got)
			}
		})
	}
}
