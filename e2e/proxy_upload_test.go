package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	pw "github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/placewelltest"
)

// dyingUnderAHandler is a real gateway. The connection to it breaks once the first of the requests for /die that it counts is running.
func dyingUnderAHandler(t *testing.T) (gateway string, runs *atomic.Int32) {
	runs = new(atomic.Int32)
	var carrier atomic.Pointer[net.Conn]
	serve := func(_ *struct{}, _ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/die" && runs.Add(1) == 1 {
			_, _ = io.CopyN(io.Discard, r.Body, 1<<20) // The request breaks in any case.
			(*carrier.Load()).Close()
		}
		_, _ = io.Copy(io.Discard, r.Body) // The client notices an error.
	}
	module := pw.Define("front", pw.New[struct{}], pw.Route("/", serve))
	program := placewelltest.Start(t, placewelltest.Together, placewelltest.Config{Modules: []pw.Module{module}})
	pass := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(program.URL)))
	pass.ErrorLog = log.New(io.Discard, "", 0)
	type connKey struct{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn := r.Context().Value(connKey{}).(net.Conn); r.URL.Path == "/die" {
			carrier.Store(&conn)
		}
		pass.ServeHTTP(w, r)
	}))
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, conn)
	}
	server.Start()
	t.Cleanup(server.Close)
	return server.URL, runs
}

// HAProxy leaves about half of the uploads that break without an answer, and curl sends those again.
func TestAGatewaysDeathInMidUploadRunsNothingTwice(t *testing.T) {
	t.Parallel()
	needProxies(t)
	gateway, runs := dyingUnderAHandler(t)
	file := filepath.Join(t.TempDir(), "upload")
	must.Pass(t, os.WriteFile(file, make([]byte, 7<<20), 0o600))
	for proxy, start := range proxies {
		url := start(t, gateway, gateway, gateway)
		upload := func(path, framing string) error {
			return exec.Command(needProgram(t, "curl"), "-s", "--noproxy", "*", url,
				"--next", "-sf", "--noproxy", "*", "-H", "Expect:", "-H", framing, "--data-binary", "@"+file, url+path).Run()
		}
		for i := range map[string]int{"nginx": 10, "haproxy": 200}[proxy] {
			framing := []string{"Transfer-Encoding:", "Transfer-Encoding: chunked"}[i%2]
			if err, ran := upload("/die", framing), runs.Swap(0); ran != 1 || err == nil {
				t.Fatalf("behind %s, an upload ran %d times, and gave %v", proxy, ran, err)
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

func TestProxiesCallNoRequestInvalidOnceTheyHavePassedItOn(t *testing.T) {
	t.Parallel()
	needProxies(t)
	gateways, arrived, _ := heldGateways(t)
	for proxy, start := range proxies {
		address := hostOf(start(t, gateways...))
		for _, kept := range []bool{false, true} {
			conn := must.Have(net.Dial("tcp", address))(t)
			defer conn.Close()
			if kept {
				fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
				must.Have(conn.Read(make([]byte, 4096)))(t)
			}
			fmt.Fprint(conn, "POST /hold HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n\r\n")
			<-arrived
			must.Pass(t, conn.(*net.TCPConn).CloseWrite())
			if told, _ := io.ReadAll(conn); len(told) > 0 { // A reset says nothing either.
				t.Errorf("after a half-close, %s said %q (on a kept connection: %v)", proxy, told, kept)
			}
		}
	}
}

// nginx holds every body, since the file could otherwise not send it to another gateway after a failed connect.
func TestNginxStreamsAPut(t *testing.T) {
	t.Parallel()
	began := make(chan struct{})
	gateway := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { close(began) }))
	defer gateway.Close()
	conn := must.Have(net.Dial("tcp", hostOf(startNginx(t, gateway.URL, gateway.URL, gateway.URL))))(t)
	defer conn.Close()
	fmt.Fprint(conn, "PUT / HTTP/1.1\r\nHost: x\r\nContent-Length: 100000\r\n\r\nx")
	var held error
	select {
	case <-began:
	case <-time.After(5 * time.Second): // This only ends the wait for what never comes.
		held = errors.New("the handler did not start")
	}
	knownbug.Expect(t, "put-does-not-stream-behind-proxies", held)
}
