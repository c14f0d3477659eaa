package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// A proxy starts with its file from deploy/ in front of three gateways, and returns its URL.
type proxy func(t *testing.T, gateways ...string) string

var proxies = map[string]proxy{"nginx": startNginx, "haproxy": startHAProxy}

// configure copies a file from deploy/ with its example addresses replaced.
func configure(t *testing.T, name string, gateways []string) (path, address string) {
	path, address = filepath.Join(t.TempDir(), name), ownBlock()+"100"+gatewayPort
	text := strings.NewReplacer("/run/haproxy-10.0.0.100:80", shortDir(t)+"/anew", "10.0.0.100:80", address, "10.0.1.1:8080", hostOf(gateways[0]),
		"10.0.1.2:8080", hostOf(gateways[1]), "10.0.1.3:8080", hostOf(gateways[2]),
	).Replace(string(must.Get(os.ReadFile("../deploy/" + name))))
	if os.Geteuid() != 0 { // Only root can become another user.
		text = strings.NewReplacer("user haproxy\n", "\n", "group haproxy\n", "\n").Replace(text)
	}
	if strings.Contains(text, " 10.0.") {
		t.Fatalf("%s has an address that the test does not replace", name)
	}
	must.Pass(t, os.WriteFile(path, []byte(text), 0o600))
	return path, address
}

// shortDir returns a directory that any user may enter, and whose path leaves room for a socket's name.
func shortDir(t *testing.T) string {
	dir := must.Have(os.MkdirTemp("", "pw"))(t)
	t.Cleanup(func() { os.RemoveAll(dir) })
	must.Pass(t, os.Chmod(dir, 0o755))
	return dir
}

func startHAProxy(t *testing.T, gateways ...string) string {
	path, address := configure(t, "haproxy.cfg", gateways)
	return runHAProxy(t, path, address)
}

func runHAProxy(t *testing.T, path, address string) string {
	background(t, exec.Command(needProgram(t, "haproxy"), "-db", "-n", "200", "-f", path))
	must.Eventually(t, "HAProxy listens", func() bool { return listening(address) })
	return "http://" + address
}

func startNginx(t *testing.T, gateways ...string) string {
	path, address := configure(t, "nginx.conf", gateways)
	runNginx(t, path, address, "master_process off;")
	return "http://" + address
}

func runNginx(t *testing.T, path, address, directives string) *exec.Cmd {
	dir := t.TempDir()
	text := directives + "daemon off; pid pid; events {} http { access_log off; include " + path + ";"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		text += fmt.Sprintf("%s_temp_path %[1]s;", kind)
	}
	must.Pass(t, os.WriteFile(filepath.Join(dir, "main.conf"), []byte(text+"}"), 0o600))
	nginx := exec.Command(needProgram(t, "nginx"), "-e", "stderr", "-p", dir, "-c", "main.conf")
	background(t, nginx)
	must.Eventually(t, "nginx listens", func() bool { return listening(address) })
	return nginx
}

// startProxies starts each proxy in front of the same gateways.
func startProxies(t *testing.T, gateways ...string) (urls []string) {
	for _, start := range proxies {
		urls = append(urls, start(t, gateways...))
	}
	return urls
}

func needProxies(t *testing.T) {
	for name := range proxies {
		needProgram(t, name)
	}
}

// This is how Placewell itself is upgraded. The clients never retry.
func TestRestartEveryNodeBehindProxies(t *testing.T) {
	t.Parallel()
	needProxies(t)
	c := start(t, local.Options{Machines: 3})
	var finishes []func()
	for _, url := range startProxies(t, c.Gateways()...) {
		finishes = append(finishes, load(t, &http.Client{Transport: new(http.Transport)}, always(url)))
	}
	for _, m := range c.Machines {
		must.Pass(t, m.Stop())
		must.Pass(t, m.Start())
		c.ok("await", m.Name)
	}
	for _, finish := range finishes {
		finish()
	}
}

// withRouteByHand returns HAProxy's file with a backend that asks the gateways about one route, as v0.6.0 shipped it.
func withRouteByHand(path string) string {
	head, servers, _ := strings.Cut(string(must.Get(os.ReadFile(path))), "backend placewell from gateways\n")
	return head + fmt.Sprintf(`use_backend greet if { method GET } { path /greet } { nbsrv(greet) gt 1 }
backend placewell from gateways
%s
backend greet from gateways
    option httpchk GET /.placewell/health?method=GET&path=/greet
    default-server weight 100 agent-check agent-port %s agent-inter 1s
    default-server agent-send "GET /.placewell/health?weight&method=GET&path=/greet HTTP/1.0\r\n\r\n"
%[1]s`, servers, gatewayPort[1:])
}

func TestHAProxyLearnsWhichGatewaysRunARoute(t *testing.T) {
	t.Parallel()
	needProgram(t, "haproxy")
	c := start(t, local.Options{Machines: 3})
	var greetings [3]atomic.Int64
	var counters []string
	for i, gateway := range c.Gateways() {
		pass := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(gateway)))
		counter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/greet" {
				greetings[i].Add(1)
			}
			pass.ServeHTTP(w, r)
		}))
		t.Cleanup(counter.Close)
		counters = append(counters, counter.URL)
	}
	path, address := configure(t, "haproxy.cfg", counters)
	must.Pass(t, os.WriteFile(path, []byte(withRouteByHand(path)), 0o600))
	url := runHAProxy(t, path, address)
	await := func(what string, want [3]bool) {
		must.Eventually(t, what, func() bool {
			for range 12 {
				expect(t, url+"/greet", "one")
			}
			return [3]bool{greetings[0].Swap(0) > 0, greetings[1].Swap(0) > 0, greetings[2].Swap(0) > 0} == want
		})
	}
	c.ok("drain", c.Machines[2].Name)
	await("the route goes only to the machines that run it", [3]bool{true, true, false})
	c.ok("drain", c.Machines[1].Name)
	await("the route goes to every gateway, since only one machine runs it", [3]bool{true, true, true})
}

func TestHAProxyFollowsTheGatewaysWeights(t *testing.T) {
	t.Parallel()
	needProgram(t, "haproxy")
	c := start(t, local.Options{Machines: 3})
	path, address := configure(t, "haproxy.cfg", c.Gateways())
	admin := strings.TrimSuffix(address, gatewayPort) + ":7499"
	text := strings.Replace(withRouteByHand(path), "global\n", "global\n    stats socket "+admin+" level admin\n", 1)
	must.Pass(t, os.WriteFile(path, []byte(text), 0o600))
	url := runHAProxy(t, path, address)
	command := func(line string) string {
		conn := must.Have(net.Dial("tcp", admin))(t)
		defer conn.Close()
		fmt.Fprintln(conn, line)
		return string(must.Have(io.ReadAll(conn))(t))
	}
	command("set weight greet/gateway1 0")
	must.Eventually(t, "HAProxy has the gateway's weight", func() bool {
		told := send(fresh, http.MethodGet, c.Gateways()[0]+"/.placewell/health?weight&path=/greet").body
		percent, ok := strings.CutSuffix(told, "%\n")
		return ok && percent != "0" && strings.HasPrefix(command("get weight greet/gateway1"), percent+" ")
	})
	expect(t, url+"/greet", "one")
}

// facade stands before a gateway, and says that it is healthy whatever it does.
func facade(t *testing.T, gateway string, serve func(w http.ResponseWriter, r *http.Request, gateway http.Handler)) string {
	pass := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(gateway)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/.placewell/health" {
			serve(w, r, pass)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestProxiesResendOnlyWhatNeverRan(t *testing.T) {
	t.Parallel()
	needProxies(t)
	c := start(t, local.Options{})
	good := c.Machines[0].Gateway
	unleased := c.addNode("unleased", c.Machines[0].Name).Gateway
	must.Eventually(t, "the second gateway listens", func() bool { return listening(hostOf(unleased)) })

	for name, start := range proxies {
		t.Run(name+" resends a refusal and a failed connect", func(t *testing.T) {
			var refusals atomic.Int64
			refusing := facade(t, unleased, func(w http.ResponseWriter, r *http.Request, gateway http.Handler) {
				refusals.Add(1)
				gateway.ServeHTTP(w, r)
			})
			dying := httptest.NewServer(httputil.NewSingleHostReverseProxy(must.Get(url.Parse(good))))
			// A proxy may send on an idle connection before it sees that closed, and must not resend then.
			dying.Config.SetKeepAlivesEnabled(false)
			url := start(t, good, refusing, dying.URL)
			for i := 1; i <= 20; i++ {
				if a := send(fresh, http.MethodPost, url+"/count/"+name); a.body != fmt.Sprint(i) {
					t.Fatalf("request %d gave %v", i, a)
				}
				if i == 10 {
					dying.Close()
				}
			}
			if refusals.Load() == 0 {
				t.Error("nothing was refused")
			}
		})
		t.Run(name+" does not resend what may have run", func(t *testing.T) {
			losing := func() string {
				return facade(t, good, func(w http.ResponseWriter, r *http.Request, gateway http.Handler) {
					if r.URL.RawQuery != "lose" {
						gateway.ServeHTTP(w, r)
						return
					}
					r.Method = http.MethodPost
					gateway.ServeHTTP(httptest.NewRecorder(), r)
					panic(http.ErrAbortHandler)
				})
			}
			url := start(t, losing(), losing(), losing())
			for _, method := range []string{http.MethodPost, http.MethodPut, http.MethodGet} {
				for range 6 { // so that the next goes on a connection that is reused
					expect(t, url+"/greet", "one")
				}
				counter := "/count/" + name + method
				if a := send(fresh, method, url+counter+"?lose"); a.status == http.StatusOK || a.status == http.StatusServiceUnavailable {
					t.Errorf("a %s whose reply was lost gave %v", method, a)
				}
				expect(t, good+counter, "1")
			}
			if a := send(fresh, http.MethodGet, url+"/hang/hung-"+name); a.outcome != "unknown" {
				t.Errorf("a request that timed out gave %v", a)
			}
			expect(t, good+"/count/hung-"+name, "1")
		})
		t.Run(name+" refuses when no gateway can be reached", func(t *testing.T) {
			nowhere := "http://" + ownBlock() + "1" + gatewayPort
			if a := send(fresh, http.MethodPost, start(t, nowhere, nowhere, nowhere)); a.status != http.StatusServiceUnavailable {
				t.Errorf("got %v", a)
			}
		})
		t.Run(name+" passes streams", func(t *testing.T) {
			url := start(t, good, good, good)
			checkWebSocket(t, new(http.Client), url)
			openEvents(t, fresh, url)
		})
	}
}

// Other requests turn nginx's round robin between one request's attempts.
func TestNginxFindsTheLastGatewayForEveryRequest(t *testing.T) {
	t.Parallel()
	good := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer good.Close()
	for place := range 3 {
		gateways := slices.Repeat([]string{"http://" + ownBlock() + "1" + gatewayPort}, 3)
		gateways[place] = good.URL
		url := startNginx(t, gateways...)
		var clients sync.WaitGroup
		for range 32 {
			clients.Go(func() {
				for range 50 {
					if a := send(fresh, http.MethodPost, url); a.status != http.StatusOK {
						t.Errorf("got %v", a)
						return
					}
				}
			})
		}
		clients.Wait()
	}
}
