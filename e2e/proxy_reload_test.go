package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"sync"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func saysClose(t *testing.T, client *http.Client, url string) bool {
	response, err := client.Get(url)
	must.Pass(t, err)
	defer response.Body.Close()
	must.Have(io.ReadAll(response.Body))(t)
	return response.Close
}

// heldGateways are one server, which streams if there is a query. It holds a request for /hold until release.
func heldGateways(t *testing.T) (gateways []string, arrived chan struct{}, release func()) {
	arrived, released := make(chan struct{}, 9), make(chan struct{})
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/hold" {
			arrived <- struct{}{}
			<-released
		}
		if r.URL.RawQuery != "" {
			w.(http.Flusher).Flush()
		}
		if r.URL.RawQuery == "break" {
			panic(http.ErrAbortHandler)
		}
	}))
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(func() { release(); gateway.Close() })
	return []string{gateway.URL, gateway.URL, gateway.URL}, arrived, release
}

// keeping returns a client that has used its one connection.
func keeping(t *testing.T, url string) *http.Client {
	client := &http.Client{Transport: &http.Transport{MaxConnsPerHost: 1}}
	t.Cleanup(client.CloseIdleConnections)
	must.Eventually(t, "the proxy answers", func() bool { return send(client, http.MethodGet, url).status == http.StatusOK })
	return client
}

func TestAnHAProxyThatStopsSoftlyServesAKeptConnection(t *testing.T) {
	t.Parallel()
	gateways, _, _ := heldGateways(t)
	path, address := configure(t, "haproxy.cfg", gateways)
	haproxy, url := exec.Command(needProgram(t, "haproxy"), "-db", "-n", "200", "-f", path), "http://"+address
	background(t, haproxy)
	payer, watcher := keeping(t, url), keeping(t, url)
	must.Pass(t, haproxy.Process.Signal(syscall.SIGUSR1))
	must.Eventually(t, "it sends its clients away", func() bool { return !listening(address) && saysClose(t, watcher, url) })
	var refused error
	if a := send(payer, http.MethodPost, url); a.status == http.StatusServiceUnavailable {
		refused = errors.New("a POST was refused")
	}
	knownbug.Expect(t, "haproxy-crashes-at-reload", refused)
}

func TestASecondHAProxyTakesOverWithoutBreakingARequest(t *testing.T) {
	t.Parallel()
	gateways, arrived, release := heldGateways(t)
	path, address := configure(t, "haproxy.cfg", gateways)
	old, url := exec.Command(needProgram(t, "haproxy"), "-db", "-n", "200", "-f", path), "http://"+address
	background(t, old)
	payer, watcher, streamer := keeping(t, url), keeping(t, url), keeping(t, url)
	paid := make(chan answer, 1)
	go func() { paid <- send(payer, http.MethodPost, url+"/hold") }()
	<-arrived

	background(t, exec.Command(old.Path, append(old.Args[1:], "-sf", fmt.Sprint(old.Process.Pid))...))
	must.Eventually(t, "the old process sends its clients away", func() bool { return saysClose(t, watcher, url) })
	if saysClose(t, streamer, url+"?stream") {
		t.Error("it says that it will close a stream's connection")
	}
	late := send(streamer, http.MethodPost, url)
	release()
	if a := <-paid; a.status != http.StatusOK || late.status != http.StatusOK || len(arrived) > 0 {
		t.Errorf("the requests gave %v and %v, with %d repeats", a, late, len(arrived))
	}
}

// It says "close", after which some versions of Node's fetch ignore that the last chunk is missing. Every other client relies on that.
func TestAnNginxThatIsLeavingEndsNoBrokenStreamCleanly(t *testing.T) {
	t.Parallel()
	gateways, arrived, release := heldGateways(t)
	path, address := configure(t, "nginx.conf", gateways)
	master := runNginx(t, path, address, "").Process
	t.Cleanup(func() { _ = master.Signal(syscall.SIGTERM) }) // It has most likely ended.
	go func() {
		defer release()
		<-arrived
		for err := master.Signal(syscall.SIGQUIT); err == nil && listening(address); { // A reload ends the old workers in this way.
			err = t.Context().Err()
		}
	}()
	response, err := (&http.Client{Transport: new(http.Transport)}).Get("http://" + address + "/hold?break")
	must.Pass(t, err)
	defer response.Body.Close()
	if _, err := io.ReadAll(response.Body); response.StatusCode != http.StatusOK || !response.Close || !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("it got %s, was told of a close: %v, and the body ended with %v", response.Status, response.Close, err)
	}
}
