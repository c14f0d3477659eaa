package gateway

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	notices "github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/gateway/express"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestRoutesThatTakeAllTheyCanLeaveRoom(t *testing.T) {
	const limit = 8192
	var total int64
	for route := range 20 {
		var held int64
		for withinQuota(held+1, total+1, limit) {
			held, total = held+1, total+1
		}
		if route == 0 && held != limit || route == 1 && held < limit/8 || held < 32 {
			t.Errorf("route %d got %d", route, held)
		}
	}
	if total > limit*5/4+20*32 {
		t.Errorf("together they hold %d", total)
	}
}

func TestAFullRouteIsRefusedAloneAndNamed(t *testing.T) {
	for name, body := range map[string]func() io.Reader{
		"running":        func() io.Reader { return strings.NewReader("x") },
		"still arriving": func() io.Reader { return readerFunc(func() { time.Sleep(10 * time.Second) }) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, napping)
				r.config.MaxRequests, r.config.Notices = 40, new(notices.Board)
				for range 100 {
					request := httptest.NewRequest(http.MethodPost, "/app/10s/", body())
					request.ContentLength = 1
					go r.ServeHTTP(httptest.NewRecorder(), request)
					synctest.Wait()
				}
				r.expect(r.post("/app/0s/", ""), http.StatusServiceUnavailable, "refused")
				r.expect(r.post("/only", "body"), http.StatusOK, "done")
				if list := r.config.Notices.List(); len(list) != 1 || list[0].Kind != "route_full" || list[0].Route != r.program.Routes[0].Pattern {
					t.Errorf("the notices are %+v", list)
				}
				time.Sleep(time.Minute)
				r.expect(r.post("/app/0s/", ""), http.StatusOK, "done")
				if held := r.bodyBytes.Load() + r.requests.Load(); held != 0 {
					t.Errorf("%d is still held", held)
				}
			})
		})
	}
}

// readerFunc is a body that ends once the function has returned.
type readerFunc func()

func (f readerFunc) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

// Narrow streams carry the same bytes, both ways, whether or not their responses are held back first.
func TestACrowdedRouteStreamsWhole(t *testing.T) {
	r := newRig(t, echo)
	r.versions[1].entries[0].usage.requests.Add(wideStreams)
	address, client := r.listen(1)
	for _, size := range []int{100 << 10, 3<<20 + 1} {
		sent := strings.Repeat("0123456", size/7)
		response, err := client.Post("http://"+address+"/app/a/", "", strings.NewReader(sent))
		if err != nil {
			t.Fatal(err)
		}
		got, err := io.ReadAll(response.Body)
		if response.Body.Close(); err != nil || string(got) != sent {
			t.Errorf("%d bytes of %d came back, and %v", len(got), len(sent), err)
		}
	}
}

// stalledWriter is a client that takes no body until its channel is closed.
type stalledWriter struct {
	*httptest.ResponseRecorder
	resume <-chan struct{}
}

func (w stalledWriter) Write(p []byte) (int, error) {
	<-w.resume
	return len(p), nil
}

func TestUnreadAnswersHoldMemoryButNoTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const size, whole = 128 << 10, maxHeldBytes/4/(256<<10) + 1
		r, resume := newRig(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, size)) }), make(chan struct{})
		defer synctest.Wait()
		defer close(resume)
		for range whole + 100 {
			go r.ServeHTTP(stalledWriter{httptest.NewRecorder(), resume}, httptest.NewRequest(http.MethodGet, "/app/a/", nil))
			synctest.Wait()
		}
		r.expectRuns(whole + 100) // with no time passed, so none has waited for a turn
		if streamed := r.bodyBytes.Load() - whole*2*size; streamed <= 0 || streamed > 100*32<<10 {
			t.Errorf("the last hundred hold %d bytes", streamed)
		}
		full := &request{gateway: r.Gateway, usage: r.versions[1].entries[0].usage}
		full.holdBytes(maxHeldBytes * 4 / 5)
		r.expect(r.post("/app/a/", ""), http.StatusServiceUnavailable, "refused")
		r.expect(r.post("/only", "body"), http.StatusOK, "done")
	})
}

func TestAClientOfStreamsGivesUpItsConnectionWhenDescriptorsAreShort(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, _ *http.Request) { w.(http.Flusher).Flush() })
	var before syscall.Rlimit
	must.Pass(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &before))
	must.Pass(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 16, Max: before.Max}))
	server := express.New(r.Server(), r)
	must.Pass(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &before))
	listener := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	const clients = 20
	var served atomic.Int32
	var callers sync.WaitGroup
	for range clients {
		callers.Go(func() {
			client := &http.Client{Transport: new(http.Transport), Timeout: time.Minute}
			defer client.CloseIdleConnections()
			count := sync.OnceFunc(func() { served.Add(1) })
			for served.Load() < clients && !t.Failed() {
				response, err := client.Get("http://" + listener.Addr().String() + "/app/a/")
				if err != nil {
					t.Error(err)
					return
				}
				_, err = io.ReadAll(response.Body)
				switch response.Body.Close(); {
				case err == nil && response.StatusCode == http.StatusOK && !response.Close:
					count()
				case err != nil || response.Header.Get(OutcomeHeader) != "refused":
					t.Errorf("it got %s and %v, and was told of the end: %v", response.Status, err, response.Close)
				}
			}
		})
	}
	callers.Wait()
}
