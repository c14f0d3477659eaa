package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// firstResponse sends a request's head over HTTP/1.1, and reads one response's, interim or not.
func firstResponse(t *testing.T, r *rig, method, header string) *http.Response {
	address, _ := r.listen(1)
	conn := must.Have(net.Dial("tcp", address))(t)
	t.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "%s /app/a/b HTTP/1.1\r\nHost: x\r\n%s\r\n", method, header)
	return must.Have(http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: method}))(t)
}

func TestAHandlerIsNotOfferedHTTP2(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, r.Header["Upgrade"], r.Header["Http2-Settings"])
	})
	for offer, want := range map[string]string{"h2c": "[] []", "websocket, H2C": "[websocket] []", "HTTP/2.0": "[] []", "websocket": "[websocket] [AA]"} {
		if got := r.post("/only", "", "Upgrade", offer, "Http2-Settings", "AA").Body.String(); got != want {
			t.Errorf("for %q the handler saw %s, want %s", offer, got, want)
		}
	}
}

//nolint:bodyclose // firstResponse closes the connection
func TestAnHTTP1ProxyIsSentNothingThatItCouldMistakeForTheEnd(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusEarlyHints)
		if r.Method == http.MethodPost {
			w.Header().Set("Content-Length", "2")
			fmt.Fprint(w, "ok")
		}
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	})
	for _, method := range []string{http.MethodHead, http.MethodPost} {
		if got := firstResponse(t, r, method, ""); got.StatusCode != http.StatusOK || !got.Close {
			t.Errorf("while its handler runs, a %s got %s, and closes: %v", method, got.Status, got.Close)
		}
	}
}

//nolint:bodyclose // firstResponse closes the connection
func TestALeavingGatewayClosesEveryConnectionThatIsNotUpgraded(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Connection", "keep-alive") })
	r.SetLeaving()
	for _, header := range []string{"", "Connection: Upgrade\r\nUpgrade: h2c\r\n"} {
		if !firstResponse(t, r, http.MethodGet, header).Close {
			t.Errorf("with %q the connection stays open", header)
		}
	}
}

// absentClient takes no byte until back is closed, and then fails.
type absentClient struct {
	*httptest.ResponseRecorder
	back chan struct{}
}

func (c absentClient) Write([]byte) (int, error) {
	<-c.back
	return 0, io.ErrClosedPipe
}

func TestAKeyedHandlerDoesNotDependOnItsClient(t *testing.T) {
	for name, c := range map[string]struct {
		size   int
		silent bool
	}{"silent": {ledger.MaxAnswer - 4<<10, true}, "gone": {8 * ledger.MaxAnswer, false}} {
		t.Run(name, func(t *testing.T) {
			const parts = 32
			finished := make(chan error, 1)
			r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
				for range parts {
					fmt.Fprint(w, strings.Repeat(".", c.size/parts))
					w.(http.Flusher).Flush()
				}
				finished <- r.Context().Err()
			})
			client, ended := absentClient{httptest.NewRecorder(), make(chan struct{})}, make(chan any)
			request := httptest.NewRequest(http.MethodPost, "/only", nil)
			request.Header.Set(keyHeader, "k")
			go func() {
				defer func() { ended <- recover() }()
				r.ServeHTTP(client, request)
			}()
			if c.silent {
				must.Eventually(t, "the retry gets the answer", func() bool { return r.post("/only", "", keyHeader, "k").Body.Len() == c.size })
			}
			close(client.back)
			must.Pass(t, <-finished)
			<-ended
		})
	}
}

func TestUploadsOverHTTP2CountAgainstTheirRoute(t *testing.T) {
	release := make(chan struct{})
	r := newRig(t, func(http.ResponseWriter, *http.Request) { <-release })
	held := func(length int64) int64 {
		request := httptest.NewRequest(http.MethodPost, "/only", strings.NewReader(""))
		request.ProtoMajor, request.ContentLength = 2, length
		var serving sync.WaitGroup
		defer serving.Wait()
		runs := r.runs.Load()
		serving.Go(func() { r.ServeHTTP(httptest.NewRecorder(), request) })
		must.Eventually(t, "the handler runs", func() bool { return r.runs.Load() > runs })
		defer func() { release <- struct{}{} }()
		return r.bodyBytes.Load()
	}
	for _, length := range []int64{5 << 20, -1} {
		if got := held(length); got != http2Window {
			t.Errorf("an upload of length %d that waits counts for %d bytes", length, got)
		}
	}
	if left := r.bodyBytes.Load(); left != 0 {
		t.Errorf("%d bytes are still counted", left)
	}
}

func TestAStreamOfMessagesCountsOnlyWhileItsHandlerLags(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		lag := make(chan struct{})
		r := newRig(t, func(_ http.ResponseWriter, r *http.Request) {
			_, _ = r.Body.Read(make([]byte, 1))
			<-lag
			_, _ = io.Copy(io.Discard, r.Body)
		})
		expectHeld := func(when string, want int64) {
			synctest.Wait()
			if got := r.bodyBytes.Load(); got != want {
				t.Errorf("%s, it counts for %d bytes", when, got)
			}
		}
		body, client := io.Pipe()
		request := httptest.NewRequest(http.MethodPost, "/only", body)
		request.ProtoMajor = 2
		request.Header.Set("Content-Type", "application/grpc")
		go r.ServeHTTP(httptest.NewRecorder(), request)
		expectHeld("before its first message", 0)
		go func() { _, _ = client.Write(make([]byte, 16<<20)) }()
		expectHeld("while its handler lags", http2Window)
		close(lag)
		expectHeld("once its handler has caught up", 0)
		client.Close()
		expectHeld("after its end", 0)
	})
}

// It is not parallel, since the limit is the whole process's.
func TestRequestsLeaveDescriptorsFree(t *testing.T) {
	var before syscall.Rlimit
	must.Pass(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &before))
	must.Pass(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1000, Max: before.Max}))
	defer func() { must.Pass(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &before)) }()
	if all := newRig(t, echo).config.MaxRequests * 5 / 4; all > 875 {
		t.Errorf("with 1,000 descriptors, all routes together may have %d requests", all)
	}
}

func TestOpenStreamsDoNotBlockTheirConnection(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, r *http.Request) {
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	})
	address, client := r.listen(2)
	client.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{StrictMaxConcurrentRequests: true}
	client.Timeout = 30 * time.Second
	for range 300 { // net/http's own limit is 250.
		send(t, client, posting("http://"+address+"/only", nil))
	}
	r.expectRuns(300)
}
