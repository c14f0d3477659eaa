package e2e

import (
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"

	pw "github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/agent/decl"
	"github.com/placewell/placewell/internal/agent/onebox"
	"github.com/placewell/placewell/internal/agent/settings"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/express"
)

// A fragileGateway is a real gateway in this process. It serves POST /pay/FATE/ID. Under the first request for
// an ID, the fates "closes" and "resets" end its connection as a node's death would, and "lives" does not.
type fragileGateway struct {
	net.Listener
	url   string
	conns sync.Map // by the client's address

	mu   sync.Mutex
	runs map[string]int
}

func startFragileGateway(t *testing.T, secure *tls.Config) *fragileGateway {
	g := &fragileGateway{Listener: must.Have(net.Listen("tcp", "127.0.0.1:0"))(t), runs: map[string]int{}}
	page := func(_ *struct{}, w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "ok") }
	module := pw.Define("front", pw.New[struct{}], pw.Route("GET /", page), pw.Route("POST /pay/{fate}/{id}", g.pay))
	program := must.Have(decl.Compile([]pw.Module{module}))(t)
	values := must.Have(settings.Parse(nil, program.Modules))(t)
	box := must.Have(onebox.Start(t.Context(), onebox.Config{Program: program, Settings: values}, onebox.Together(1)))(t)
	server, listener := express.New(box.Gateway.Server(), box.Gateway), net.Listener(g)
	if g.url = "http://" + g.Addr().String(); secure != nil {
		g.url, listener = "https://"+g.Addr().String(), tls.NewListener(g, secure)
	}
	go server.Serve(listener) //nolint:errcheck // It ends when it is closed.
	t.Cleanup(func() {
		server.Close()
		box.Close()
	})
	return g
}

func (g *fragileGateway) Accept() (net.Conn, error) {
	conn, err := g.Listener.Accept()
	if err == nil {
		g.conns.Store(conn.RemoteAddr().String(), conn)
	}
	return conn, err
}

func (g *fragileGateway) pay(_ *struct{}, w http.ResponseWriter, r *http.Request) {
	g.mu.Lock()
	g.runs[r.PathValue("id")]++
	first := g.runs[r.PathValue("id")] == 1
	g.mu.Unlock()
	if fate := r.PathValue("fate"); first && fate != "lives" {
		stored, _ := g.conns.Load(r.RemoteAddr)
		conn := stored.(*net.TCPConn)
		if fate == "resets" {
			_ = conn.SetLinger(0) // It fails only if the connection has ended already.
		}
		conn.Close()
	}
	fmt.Fprint(w, "paid")
}

// A payer fetches a page, posts a payment on the same connection, and fetches the page again. It returns
// the payment's status and body, or "error" if it has no status, and then the page's body.
type payer func(t *testing.T, site, path string) string

func payWithCurl(t *testing.T, site, path string) string {
	options := []string{"-sk", "-m", "20", "--noproxy", "*"}
	args := append(append([]string{}, options...), "-o", "/dev/null", site, "--next")
	args = append(append(args, options...), "-d", "host: a body", "-w", "|%{http_code}|%{exitcode}|", site+path, "--next")
	out, _ := exec.Command(needProgram(t, "curl"), append(append(args, options...), site)...).Output() // The output has each exit code.
	parts := strings.Split(string(out), "|")
	if parts[2] != "0" {
		return "error " + parts[3]
	}
	return parts[1] + ":" + parts[0] + " " + parts[3]
}

func payWithGo(_ *testing.T, site, path string) string {
	client := &http.Client{Transport: &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	defer client.CloseIdleConnections()
	send(client, http.MethodGet, site)
	paid := send(client, http.MethodPost, site+path)
	if paid.err != nil {
		return "error " + send(client, http.MethodGet, site).body
	}
	return fmt.Sprintf("%d:%s %s", paid.status, paid.body, send(client, http.MethodGet, site).body)
}

// payScript is for both Node and a browser. A status counts even if its body then breaks, since a program may never read that.
const payScript = `(async () => {
	const page = async () => (await fetch(%[1]q, {cache: "no-store"})).text();
	await page();
	const paid = await fetch(%[1]q + %[2]q, {method: "POST", body: "a body", headers: %[3]s}).
		then(async (r) => r.status + ":" + await r.text().catch(() => ""), () => "error");
	return paid + " " + await page();
})()`

func payWithNode(headers string) payer {
	return func(t *testing.T, site, path string) string {
		node := exec.Command(needProgram(t, "node"), "-e", fmt.Sprintf(payScript, site, path, headers)+".then(console.log)")
		node.Env = append(node.Environ(), "NODE_TLS_REJECT_UNAUTHORIZED=0")
		return strings.TrimSpace(string(must.Have(node.Output())(t)))
	}
}

func payWithPython(agent string) payer {
	const script = `import http.client, ssl, sys
scheme, host = sys.argv[1].split("://")
c = http.client.HTTPSConnection(host, context=ssl._create_unverified_context()) if scheme == "https" else http.client.HTTPConnection(host)
def ask(method, path, body=None):
    try:
        c.request(method, path, body, {"User-Agent": sys.argv[3], "Origin": sys.argv[1]})
        r = c.getresponse()
        return "%d:%s" % (r.status, r.read().decode())
    except (OSError, http.client.HTTPException):
        c.close()
        return "error"
ask("GET", "/")
print(ask("POST", sys.argv[2], "a body"), ask("GET", "/")[4:])`
	return func(t *testing.T, site, path string) string {
		return strings.TrimSpace(string(must.Have(exec.Command(needProgram(t, "python3"), "-c", script, site, path, agent).Output())(t)))
	}
}

func TestNoStockClientPaysTwiceOrIsToldThatItHasPaid(t *testing.T) {
	t.Parallel()
	needProxies(t)
	file, _ := certificate(t)
	pair := must.Have(tls.LoadX509KeyPair(file, file))(t)
	speaking := func(protocols ...string) *tls.Config {
		return &tls.Config{Certificates: []tls.Certificate{pair}, NextProtos: protocols}
	}
	const browserAgent = "Mozilla/5.0 Chrome/140.0.0.0 Safari/537.36"
	payers := map[string]payer{
		"curl": payWithCurl, "Go": payWithGo, "Node": payWithNode("{}"), "Python": payWithPython("Python"),
		"Node as Chromium":   payWithNode(`{"User-Agent": "` + browserAgent + `", "Origin": "null"}`),
		"Python as Chromium": payWithPython(browserAgent),
	}
	ways := map[string]*tls.Config{"direct": nil, "TLS": speaking("http/1.1"), "HTTP 2": speaking("h2", "http/1.1"), "nginx": nil, "haproxy": nil}
	for way, secure := range ways {
		t.Run(way, func(t *testing.T) {
			g := startFragileGateway(t, secure)
			site := g.url
			if start := proxies[way]; start != nil {
				site = start(t, g.url, g.url, g.url)
			}
			browser := openTab(t, site)
			payers["Chromium"] = func(_ *testing.T, site, path string) string {
				return browser.eval(fmt.Sprintf(payScript, site, path, "{}"))
			}
			for name, pay := range payers {
				for _, fate := range []string{"lives", "closes", "resets"} {
					id := rand.Text()
					told := pay(t, site, "/pay/"+fate+"/"+id)
					g.mu.Lock()
					ran := g.runs[id]
					g.mu.Unlock()
					right := strings.HasSuffix(told, " ok") && !strings.HasPrefix(told, "2")
					if fate == "lives" {
						right = told == "200:paid ok"
					}
					// Over HTTP/2 nothing stops Chromium safely. Its second request must then get a true answer.
					resent := name == "Chromium" && way == "HTTP 2" && fate != "lives" && ran == 2 && told == "200:paid ok"
					if !resent && (ran != 1 || !right) {
						t.Errorf("where the gateway %s, %s paid %d times, and was told %q", fate, name, ran, told)
					}
				}
			}
		})
	}
}
