package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestProxiesPassLargeHeadsAndRefuseHTTP10(t *testing.T) {
	t.Parallel()
	needProxies(t)
	var runs atomic.Int32
	heads := map[string][]string{"/long": {strings.Repeat("x", 65000)}, "/many": slices.Repeat([]string{"x"}, 65000/len("Link: x\r\n"))}
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			runs.Add(1)
			w.Header()["Link"] = heads[r.URL.Path]
		}
	}))
	defer gateway.Close()
	for _, url := range startProxies(t, gateway.URL, gateway.URL, gateway.URL) {
		for path := range heads {
			if a := send(fresh, http.MethodPost, url+path); a.status != http.StatusOK {
				t.Errorf("the head of %s gave %v", path, a)
			}
		}
		before := runs.Load()
		conn := must.Have(net.Dial("tcp", hostOf(url)))(t)
		fmt.Fprint(conn, "POST / HTTP/1.0\r\nHost: x\r\nContent-Length: 0\r\n\r\n")
		status := must.Have(bufio.NewReader(conn).ReadString('\n'))(t)
		conn.Close()
		if !strings.Contains(status, " 505 ") || runs.Load() != before {
			t.Errorf("HTTP/1.0 gave %q", status)
		}
	}
}

// A machine that loses power closes nothing, and the proxies' own timeouts are over a day.
func TestProxiesProbeSilentGateways(t *testing.T) {
	for file, probes := range map[string]string{"haproxy.cfg": "\n    option srvtcpka\n", "nginx.conf": "\n    proxy_socket_keepalive on;"} {
		for _, setting := range []string{probes, " net.ipv4.tcp_retries2=6"} {
			if !strings.Contains(string(must.Get(os.ReadFile("../deploy/"+file))), setting) {
				t.Errorf("%s lacks %q", file, setting)
			}
		}
	}
}
