package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/placewell/placewell/internal/base/must"
)

// A stockClient posts to each URL in turn, on one connection if it can, and reports whether the last gave a whole 200.
type stockClient func(t *testing.T, urls ...string) bool

var stockClients = map[string]stockClient{
	"curl over HTTP 1.1": curlWith("--http1.1"), "curl over HTTP 2": curlWith("--http2-prior-knowledge"),
	"Go over HTTP 1.1": goWith((*http.Protocols).SetHTTP1), "Go over HTTP 2": goWith((*http.Protocols).SetUnencryptedHTTP2),
}

func curlWith(protocol string) stockClient {
	return func(t *testing.T, urls ...string) bool {
		return exec.Command(needProgram(t, "curl"), append([]string{"-sf", "--noproxy", "*", "-d", "a body", protocol}, urls...)...).Run() == nil
	}
}

func goWith(enable func(*http.Protocols, bool)) stockClient {
	return func(_ *testing.T, urls ...string) bool {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		defer transport.CloseIdleConnections()
		enable(transport.Protocols, true)
		var last answer
		for _, url := range urls {
			last = send(&http.Client{Transport: transport}, http.MethodPost, url)
		}
		return last.status == http.StatusOK && last.err == nil
	}
}

func TestAGatewaysDeathReachesStockClientsAsAnError(t *testing.T) {
	t.Parallel()
	needProxies(t)
	var runs atomic.Int32
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/die") || runs.Add(1) > 1 {
			return
		}
		if r.URL.Path == "/die-in-stream" {
			fmt.Fprintln(w, "the first row")
			_ = http.NewResponseController(w).Flush() // The request breaks in any case.
		}
		panic(http.ErrAbortHandler)
	}))
	defer gateway.Close()
	for proxy, start := range proxies {
		url := start(t, gateway.URL, gateway.URL, gateway.URL)
		for name, post := range stockClients {
			t.Run(proxy+" and "+name, func(t *testing.T) {
				if strings.HasSuffix(name, "1.1") && !post(t, url, url) {
					t.Fatal("a request fails with no fault")
				}
				for _, last := range []string{url + "/die", url + "/die-in-stream"} {
					for _, urls := range [][]string{{last}, {url, last}} {
						if whole, ran := post(t, urls...), runs.Swap(0); whole || ran > 1 {
							t.Errorf("the last of %v ran %d times, and looked whole: %v", urls, ran, whole)
						}
					}
				}
			})
		}
	}
}

func TestHAProxyDoesNotServeAsRoot(t *testing.T) {
	t.Parallel()
	nowhere := "http://" + ownBlock() + "1" + gatewayPort
	path, address := configure(t, "haproxy.cfg", []string{nowhere, nowhere, nowhere})
	haproxy := exec.Command(needProgram(t, "haproxy"), "-db", "-n", "200", "-f", path)
	background(t, haproxy)
	must.Eventually(t, "HAProxy answers", func() bool { return send(fresh, http.MethodGet, "http://"+address).err == nil })
	if users := must.Get(must.Get(procfs.NewProc(haproxy.Process.Pid)).NewStatus()).UIDs; users[0] == 0 || users[1] == 0 {
		t.Errorf("its user ids are %v", users)
	}
}

// Node's fetch would take the connection's end for the stream's.
func TestProxiesDoNotAnnounceACloseWithAStream(t *testing.T) {
	t.Parallel()
	needProxies(t)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.(http.Flusher).Flush() }))
	defer gateway.Close()
	client := &http.Client{Transport: new(http.Transport)}
	defer client.CloseIdleConnections()
	for _, url := range startProxies(t, gateway.URL, gateway.URL, gateway.URL) {
		for i := range 1001 { // nginx would end a connection with its 1,000th request
			if saysClose(t, client, url) {
				t.Fatalf("%s says that it will close the connection after %d requests", url, i+1)
			}
		}
	}
}

func TestProxiesNameTheClientAlikeOnNewAndReusedConnections(t *testing.T) {
	t.Parallel()
	needProxies(t)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Header["X-Forwarded-For"]) }))
	defer gateway.Close()
	client := &http.Client{Transport: new(http.Transport)}
	defer client.CloseIdleConnections()
	for _, url := range startProxies(t, gateway.URL, gateway.URL, gateway.URL) {
		if first, second := send(client, http.MethodPost, url), send(client, http.MethodPost, url); first != second || !strings.HasPrefix(first.body, "[127.") {
			t.Errorf("the gateway was told %v, and then %v", first, second)
		}
	}
}

// A limit on a gateway's silence must not count the time for which a live one keeps its window shut.
func TestProxiesLetAHandlerReadItsUploadLate(t *testing.T) {
	t.Parallel()
	needProxies(t)
	const size, late = 7 << 20, 30 * time.Second // The files give a silent gateway 25 s.
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			time.Sleep(late)
			read, _ := io.Copy(io.Discard, r.Body) // The count shows an error.
			fmt.Fprint(w, read)
		}
	}))
	defer gateway.Close()
	var uploads sync.WaitGroup
	for _, url := range startProxies(t, gateway.URL, gateway.URL, gateway.URL) {
		uploads.Go(func() {
			response, err := (&http.Client{Transport: new(http.Transport)}).Post(url, "", bytes.NewReader(make([]byte, size)))
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			if read, _ := io.ReadAll(response.Body); string(read) != fmt.Sprint(size) {
				t.Errorf("%s gave %s: %s", url, response.Status, read)
			}
		})
	}
	uploads.Wait()
}
