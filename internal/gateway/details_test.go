package gateway

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// saturateAKey sends one key twice as often as its owner can serve it, among requests for others.
// It returns an error if the owner's queue is long after 30 s, or another key is refused.
func saturateAKey(t *testing.T, request func(key string, id int) (body, header string), changes ...func(*http.Request)) (wrong error) {
	bubble.Test(t, func(t *testing.T) {
		const work, every, hotParts = 100 * time.Millisecond, 10 * time.Millisecond, 5
		var mu sync.Mutex
		var busyUntil time.Time
		r := newRig(t, func(_ http.ResponseWriter, r *http.Request) {
			if !strings.Contains(string(must.Get(io.ReadAll(r.Body)))+r.Header.Get("Customer"), "hot") {
				return
			}
			mu.Lock()
			wait := max(time.Until(busyUntil), 0)
			busyUntil = time.Now().Add(wait + work)
			mu.Unlock()
			time.Sleep(wait)
			rpc.NoteQueued(r.Context(), wait)
			time.Sleep(work)
		})
		var requests sync.WaitGroup
		for id := range int(30 * time.Second / every) {
			key := fmt.Sprint("cold", id%97)
			if id%hotParts == 0 {
				key = "hot"
			}
			requests.Go(func() {
				body, header := request(key, id)
				w, sent := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/only", strings.NewReader(body))
				sent.Header.Set("Customer", header)
				for _, change := range changes {
					change(sent)
				}
				r.ServeHTTP(w, sent)
				if w.Header().Get(OutcomeHeader) == "refused" && key != "hot" {
					t.Errorf("a request for %s was refused", key)
				}
				if code := w.Code; code != http.StatusOK && key != "hot" {
					t.Errorf("a request for %s got %d", key, code)
				}
			})
			time.Sleep(every)
		}
		mu.Lock()
		if queue := time.Until(busyUntil); queue > 3*time.Second {
			wrong = fmt.Errorf("the owner has a queue of %v", queue)
		}
		mu.Unlock()
		requests.Wait()
	})
	return wrong
}

func TestAHotKeyOutsideTheURLIsLimited(t *testing.T) {
	for name, request := range map[string]func(string, int) (string, string){
		"JSON":     func(key string, id int) (string, string) { return fmt.Sprintf(`{"id":%d, "sku":%q}`, id, key), "a" },
		"a form":   func(key string, id int) (string, string) { return fmt.Sprintf("id=%d&sku=%s", id, key), "a" },
		"a header": func(key string, id int) (string, string) { return fmt.Sprint(id), key },
	} {
		if err := saturateAKey(t, request); err != nil {
			t.Errorf("in %s: %v", name, err)
		}
	}
}

func TestAHotKeyInABinaryBodyIsLimited(t *testing.T) {
	asGRPC := func(r *http.Request) {
		r.ProtoMajor, r.ContentLength = 2, -1
		r.Header.Set("Content-Type", "application/grpc")
	}
	for name, c := range map[string]struct {
		format  string
		changes []func(*http.Request)
	}{
		"protobuf": {format: "\x0a\x04%04d\x12\x06%-6s"},
		"CBOR":     {format: "\x82\x44%04d\x81\x66%-6s"},
		// The numbers and their tags read as one piece of text, so only parsing tells them apart.
		"a nested number in a gRPC stream": {"\x00\x00\x00\x00\x10\x0a\x0e\x2d%04d\x31%-8s", []func(*http.Request){asGRPC}},
	} {
		request := func(key string, id int) (string, string) { return fmt.Sprintf(c.format, id, key), "a" }
		if err := saturateAKey(t, request, c.changes...); err != nil {
			t.Errorf("in %s: %v", name, err)
		}
	}
}

func FuzzDetails(f *testing.F) {
	f.Add([]byte("\x0a\x0e\x2d0001\x31hot     \x08\x96\x01\x12\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if details := detailsOf(nil, body); len(details) > 2*maxDetails {
			t.Errorf("there are %d details", len(details))
		}
	})
}
