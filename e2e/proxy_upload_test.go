package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// dyingInMidUpload is a gateway that breaks the first of the requests for /die that it counts.
func dyingInMidUpload(t *testing.T) (url string, runs *atomic.Int32) {
	runs = new(atomic.Int32)
	gateway := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/die" && runs.Add(1) == 1 {
			_, _ = io.CopyN(io.Discard, r.Body, 1<<20) // The request breaks in any case.
			panic(http.ErrAbortHandler)
		}
		_, _ = io.Copy(io.Discard, r.Body) // The client notices an error.
	}))
	t.Cleanup(gateway.Close)
	return gateway.URL, runs
}

// Without an answer, the client's repeat runs if it reaches another HAProxy. About half of all uploads get none.
func TestHAProxyAnswersEveryUploadWhoseGatewayDies(t *testing.T) {
	t.Parallel()
	gateway, runs := dyingInMidUpload(t)
	address, body := hostOf(startHAProxy(t, gateway, gateway, gateway)), make([]byte, 7<<20)
	var unanswered error
	for i := 0; i < 500 && unanswered == nil; i++ {
		runs.Store(0)
		conn := must.Have(net.Dial("tcp", address))(t)
		go fmt.Fprintf(conn, "POST /die HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		_, unanswered = conn.Read(make([]byte, 1))
		conn.Close()
	}
	knownbug.Expect(t, "haproxy-has-client-repeat-upload", unanswered)
}

func TestAGatewaysDeathInMidUploadRunsNothingTwice(t *testing.T) {
	t.Parallel()
	needProxies(t)
	gateway, runs := dyingInMidUpload(t)
	file := filepath.Join(t.TempDir(), "upload")
	must.Pass(t, os.WriteFile(file, make([]byte, 7<<20), 0o600))
	for proxy, start := range proxies {
		url := start(t, gateway, gateway, gateway)
		upload := func(path, framing string) error {
			return exec.Command(needProgram(t, "curl"), "-s", "--noproxy", "*", url,
				"--next", "-sf", "--noproxy", "*", "-H", "Expect:", "-H", framing, "--data-binary", "@"+file, url+path).Run()
		}
		for i := range 10 {
			framing := []string{"Transfer-Encoding:", "Transfer-Encoding: chunked"}[i%2]
			must.Pass(t, upload("/", framing))
			if err, ran := upload(fmt.Sprint("/die?", i), framing), runs.Swap(0); err == nil || ran != 1 {
				t.Errorf("behind %s, upload %d ran %d times, and gave %v", proxy, i, ran, err)
			}
		}
	}
}

func TestProxiesPassOnThatAClientHasHungUp(t *testing.T) {
	t.Parallel()
	needProxies(t)
	arrived := make(chan struct{})
	var noticed atomic.Bool
	gateway := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			return
		}
		arrived <- struct{}{}
		select {
		case <-r.Context().Done():
			noticed.Store(true)
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(gateway.Close)
	for proxy, start := range proxies {
		address := hostOf(start(t, gateway.URL, gateway.URL, gateway.URL))
		for _, kept := range []bool{false, true} {
			conn := must.Have(net.Dial("tcp", address))(t)
			if kept {
				fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
				must.Have(conn.Read(make([]byte, 4096)))(t)
			}
			fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n\r\n")
			<-arrived
			conn.Close()
			must.Eventually(t, fmt.Sprintf("%s ends the request (on a kept connection: %v)", proxy, kept), func() bool { return noticed.Swap(false) })
		}
	}
}
