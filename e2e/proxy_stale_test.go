package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestAReplacedHAProxyGoesByItsSuccessorsHealthChecks(t *testing.T) {
	t.Parallel()
	var sick atomic.Bool
	gateway := func(name string, healthy func() bool) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/.placewell/health" && !healthy() {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			w.(http.Flusher).Flush() // A stream does not end its connection.
			fmt.Fprint(w, name)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	first, second := gateway("first", func() bool { return !sick.Load() }), gateway("second", sick.Load)
	path, address := configure(t, "haproxy.cfg", []string{first, second, second})
	old, url := exec.Command(needProgram(t, "haproxy"), "-db", "-n", "200", "-f", path), "http://"+address
	output, _ := background(t, old)
	reader := keeping(t, url)
	awaitOnly := func(name string) {
		inARow := 0
		must.Eventually(t, "only the "+name+" gateway is used", func() bool {
			if inARow++; send(reader, http.MethodGet, url).body != name {
				inARow = 0
			}
			return inARow == 10
		})
	}
	awaitOnly("first")
	background(t, exec.Command(old.Path, append(old.Args[1:], "-sf", fmt.Sprint(old.Process.Pid))...))
	must.Eventually(t, "the old process has stopped its checks", func() bool { return strings.Contains(output(), "placewell stopped") })
	sick.Store(true)
	awaitOnly("second")
}

func TestHAProxyServesOnAfterAReloadThatCouldNotBind(t *testing.T) {
	t.Parallel()
	gateways, _, _ := heldGateways(t)
	path, address := configure(t, "haproxy.cfg", gateways)
	old, url := exec.Command(needProgram(t, "haproxy"), "-db", "-n", "200", "-f", path), "http://"+address
	background(t, old)
	payer := keeping(t, url)
	text := fmt.Appendf(must.Have(os.ReadFile(path))(t), "frontend taken from common\n    bind %s\n", hostOf(gateways[0]))
	must.Pass(t, os.WriteFile(path, text, 0o600))
	said, _ := exec.Command(old.Path, append(old.Args[1:], "-sf", fmt.Sprint(old.Process.Pid))...).CombinedOutput() // The words show its failure.
	contains(t, string(said), "cannot bind")
	inARow := 0
	must.Eventually(t, "every POST is served", func() bool {
		if inARow++; send(payer, http.MethodPost, url).status != http.StatusOK {
			inARow = 0
		}
		return inARow == 10
	})
}
