package haproxy

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
)

// openFiles leaves room for the checks of two kinds of slots, and for some hundreds of clients.
const openFiles = 2500

// running is a real HAProxy with the shipped file.
type running struct {
	*Proxy
	t      *testing.T
	client *http.Client
}

// start takes the program from the variable HAPROXY, or else from the PATH.
func start(t *testing.T) running {
	program, err := exec.LookPath(cmp.Or(os.Getenv("HAPROXY"), "haproxy"))
	if err != nil && os.Getenv("HAPROXY") != "" {
		t.Fatal(err)
	}
	if err != nil {
		program, err = exec.LookPath("/usr/sbin/haproxy")
	}
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("haproxy is not installed")
	}
	dir := must.Have(os.MkdirTemp("", "ha"))(t) // a socket's path must be short
	front := filepath.Join(dir, "front")
	dial := func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", front) }
	r := running{&Proxy{File: filepath.Join(dir, "haproxy.cfg"), Socket: filepath.Join(dir, "master")}, t, &http.Client{Transport: &http.Transport{DialContext: dial}}}
	text, _, _ := strings.Cut(string(must.Get(os.ReadFile("../../../deploy/haproxy.cfg"))), "    server gateway1")
	text = strings.NewReplacer("user haproxy\n", "\n", "group haproxy\n", "\n", "/run/haproxy-", "").Replace(text) // These need root.
	must.Pass(t, os.WriteFile(r.File, []byte(strings.ReplaceAll(text, "10.0.0.100:80", front)), 0o600))
	cmd := exec.Command("sh", "-c", fmt.Sprintf(`ulimit -n %d; exec "$0" "$@"`, openFiles), program, "-W", "-db", "-S", r.Socket, "-f", r.File)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	must.Pass(t, cmd.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // fails only if it has exited
		_ = cmd.Wait()                                      // reports only the signal
		os.RemoveAll(dir)
	})
	must.Eventually(t, "HAProxy serves", func() bool {
		_, _, err := r.inspect(t.Context())
		return err == nil
	})
	return r
}

func (r running) send(method, url string) (*http.Response, string) {
	response := must.Have(r.client.Do(must.Get(http.NewRequestWithContext(r.t.Context(), method, url, nil))))(r.t)
	defer response.Body.Close()
	return response, string(must.Have(io.ReadAll(response.Body))(r.t))
}

// burst sends a GET for each path on a connection of its own, and only then reads the answers.
func (r running) burst(paths []string, answered func(i int, response *http.Response, text string)) {
	conns := make([]net.Conn, len(paths))
	for i := range conns {
		conns[i] = r.dial()
		defer conns[i].Close()
	}
	for i, conn := range conns {
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: x\r\n\r\n", paths[i])
	}
	for i, conn := range conns {
		response := must.Have(http.ReadResponse(bufio.NewReader(conn), nil))(r.t) //nolint:bodyclose // Its connection is closed.
		answered(i, response, string(must.Have(io.ReadAll(response.Body))(r.t)))
	}
}

// twoEach returns a plan in which each route has two gateways of its own, which answer with serve.
func twoEach(t *testing.T, routes []string, serve func(route int, w http.ResponseWriter)) *admin.Gateways {
	plan := &admin.Gateways{Routes: routes}
	for i := range 2 * len(routes) {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/.placewell/health" {
				serve(i/2, w)
			}
		}))
		t.Cleanup(server.Close)
		g := admin.Gateway{Machine: fmt.Sprint("rack #1\nmachine ", i), URL: server.URL, Weights: make([]float32, len(routes))}
		g.Weights[i/2] = 1
		plan.List = append(plan.List, g)
	}
	return plan
}

func sayRoute(route int, w http.ResponseWriter) { w.Header().Set("Route", strconv.Itoa(route)) }

func TestHAProxyMatchesRoutesAsTheGatewayDoes(t *testing.T) {
	t.Parallel()
	routes := []string{
		"/", "GET /{$}", "/orders/", "GET /orders/{id}", "/orders/{id}", "GET /orders/new", "POST /orders/{id}/lines/{rest...}",
		"shop.example/", "PUT /v1.0/a+b",
	}
	r, mux := start(t), http.NewServeMux()
	must.Have(r.Update(t.Context(), twoEach(t, routes, sayRoute)))(t)
	for route, pattern := range routes {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, _ *http.Request) { sayRoute(route, w) })
	}
	for path := range strings.FieldsSeq("/ /x /orders/ /orders/7 /orders/new /orders/7/ /orders/7/lines/ /orders/7/lines/1/2 /v1.0/a+b /v1x0/aab") {
		for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut} {
			for _, site := range []string{"http://other", "http://shop.example:81"} {
				want := httptest.NewRecorder()
				mux.ServeHTTP(want, httptest.NewRequest(method, site+path, nil))
				if got, _ := r.send(method, site+path); got.Header.Get("Route") != want.Header().Get("Route") { //nolint:bodyclose // send has
					t.Errorf("%s %s%s went to route %s, and not %s", method, site, path, got.Header.Get("Route"), want.Header().Get("Route"))
				}
			}
		}
	}
}

func TestOnlyOtherRoutesReload(t *testing.T) {
	t.Parallel()
	r, plan := start(t), twoEach(t, []string{"/a", "/b", "/it's \"odd\""}, sayRoute)
	update := func(what string, reloads bool, route string) {
		t.Helper()
		if result := must.Have(r.Update(t.Context(), plan))(t); result.Reloaded != reloads {
			t.Errorf("after %s, the result was %+v", what, result)
		}
		must.Eventually(t, "the route follows "+what, func() bool {
			response, _ := r.send(http.MethodGet, "http://x/a") //nolint:bodyclose // send has
			return response.Header.Get("Route") == route
		})
	}
	plan.List = append(plan.List, admin.Gateway{Machine: "odd", URL: "http://a:1\nglobal", Weights: make([]float32, 3)})
	update("the first plan", true, "0")
	for i := range plan.List {
		w := plan.List[i].Weights
		w[0], w[1] = w[1], w[0]
	}
	update("new weights", false, "1")
	plan.List = plan.List[1:]
	update("a machine's removal", false, "1")
	plan.List = twoEach(t, plan.Routes, func(_ int, w http.ResponseWriter) { sayRoute(7, w) }).List
	update("the replacement of every machine", false, "7")
	plan.Routes = plan.Routes[:1]
	update("a route's removal", true, "7")
	update("no change", false, "7")
}

func TestAFileThatHAProxyRefusesIsTakenBack(t *testing.T) {
	t.Parallel()
	r, plan := start(t), twoEach(t, []string{"/a"}, sayRoute)
	must.Have(r.Update(t.Context(), plan))(t)
	before := string(must.Get(os.ReadFile(r.File)))
	plan.List[0].URL = strings.Replace(plan.List[0].URL, "http", "https", 1) // the file names no authority to verify it by
	if _, err := r.Update(t.Context(), plan); err == nil || string(must.Get(os.ReadFile(r.File))) != before {
		t.Errorf("the file has changed, or there is no error: %v", err)
	}
	if response, _ := r.send(http.MethodGet, "http://x/a"); response.StatusCode != http.StatusOK { //nolint:bodyclose // send has
		t.Errorf("HAProxy answers %s", response.Status)
	}
}

func TestAnEarlierReleasesFileIsRefusedAndLeftAsItIs(t *testing.T) {
	t.Parallel()
	r := start(t)
	old := regexp.MustCompile(`backend surplus .*\n.*\n`).ReplaceAllString(string(must.Get(os.ReadFile(r.File))), "")
	must.Pass(t, os.WriteFile(r.File, []byte(old), 0o600))
	if err := r.Check(); err == nil || !strings.Contains(err.Error(), r.File+" is from an earlier release") {
		t.Errorf("the check gave %v", err)
	}
	if _, err := r.Update(t.Context(), twoEach(t, []string{"/a"}, sayRoute)); err == nil || string(must.Get(os.ReadFile(r.File))) != old {
		t.Errorf("the file has changed, or there is no error: %v", err)
	}
}

// The command tries again every second, so the operator's repair nearly always falls within an attempt.
func TestTakingAFileBackKeepsTheOperatorsEdit(t *testing.T) {
	t.Parallel()
	r, plan := start(t), twoEach(t, []string{"/a"}, sayRoute)
	plan.List[0].URL = strings.Replace(plan.List[0].URL, "http", "https", 1)
	read := func() string { return string(must.Get(os.ReadFile(r.File))) }
	before, failed := read(), make(chan error, 1)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	go func() {
		_, err := r.Update(ctx, plan)
		failed <- err
	}()
	must.Eventually(t, "the file is rewritten", func() bool { return read() != before })
	const edit = "# the operator's edit\n"
	must.Pass(t, os.WriteFile(r.File, []byte(edit+read()), 0o600))
	giveUp()
	if err := <-failed; err == nil || read() != edit+before {
		t.Errorf("the file is not the old one with the edit, or there is no error: %v", err)
	}
}

func TestOnlySaturatedGatewaysAreSparedTheirExcess(t *testing.T) {
	t.Parallel()
	const requests, burst = 500, 100
	var reached [3]atomic.Int32
	r, routes := start(t), []string{"/saturated", "/refusing", "/well"}
	serve := func(w http.ResponseWriter, request *http.Request) { // A resend may go to any gateway, so each answers by the route.
		route := slices.Index(routes, request.URL.Path)
		reached[route].Add(1)
		w.Header().Set("Placewell-Outcome", "refused")
		if route == 0 {
			w.Header().Set("Placewell-Saturated", "true")
		}
		if route < 2 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}
	r.follow(&admin.Gateways{Routes: routes, List: []admin.Gateway{machine(t, "m1", 3, serve), machine(t, "m2", 3, serve)}})
	check := func(route int, response *http.Response, text string) {
		saturated := response.Header.Get("Placewell-Saturated") == "true"
		if response.Header.Get("Placewell-Outcome") != "refused" || saturated != (route == 0) || route > 0 && !strings.HasPrefix(text, "m") {
			t.Fatalf("%s got %s: %s", routes[route], response.Status, text)
		}
	}
	// The proxy passes a few in each 100 ms. On a busy host only a burst, which waits for no answer, is sure to be more.
	must.Eventually(t, "most requests for saturated gateways end at HAProxy", func() bool {
		r.tally(routes[0], 10) // The gateways have now said that they are saturated.
		reached[0].Store(0)
		r.burst(slices.Repeat(routes, burst), func(i int, response *http.Response, text string) { check(i%len(routes), response, text) })
		return reached[0].Load() < burst/2
	})
	for range requests {
		for route, path := range routes {
			response, text := r.send(http.MethodGet, "http://x"+path) //nolint:bodyclose // send has
			check(route, response, text)
		}
	}
}

// reloadByHand returns once a new worker serves.
func (r running) reloadByHand() {
	pid := func() string {
		info, _ := r.ask(r.t.Context(), "@1 show info") // It cannot answer while it reloads.
		return regexp.MustCompile(`\nPid: \d+`).FindString(info)
	}
	before := pid()
	_, _ = r.ask(r.t.Context(), "reload") // That breaks the connection.
	must.Eventually(r.t, "a new worker serves", func() bool { now := pid(); return now != "" && now != before })
}

func TestAReloadSendsNothingToAGatewayThatIsDown(t *testing.T) {
	t.Parallel()
	t.Run("for other routes", func(t *testing.T) { checkHealthOutlastsAReload(t, false) })
	t.Run("by the operator", func(t *testing.T) { checkHealthOutlastsAReload(t, true) })
}

func checkHealthOutlastsAReload(t *testing.T, byHand bool) {
	t.Parallel()
	var frozen atomic.Bool
	sick := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if frozen.Load() && r.URL.Path == "/.placewell/health" {
			<-t.Context().Done()
		}
		w.WriteHeader(http.StatusInternalServerError)
	}))
	t.Cleanup(sick.Close)
	r, plan := start(t), twoEach(t, []string{"/a"}, sayRoute)
	if byHand { // It then gets its slot through the socket.
		must.Have(r.Update(t.Context(), plan))(t)
	}
	plan.List = append(plan.List, admin.Gateway{Machine: "sick", URL: sick.URL, Weights: []float32{0}})
	must.Have(r.Update(t.Context(), plan))(t)
	down := regexp.MustCompile(`(?m)^placewell,slot3,.*,DOWN,`)
	isDown := func() bool { return down.MatchString(must.Have(r.ask(t.Context(), "@1 show stat"))(t)) }
	must.Eventually(t, "HAProxy finds it down", isDown)
	frozen.Store(true)
	must.Have(r.Update(t.Context(), plan))(t)
	if !byHand {
		plan.Routes[0] = "/b"
	}
	if must.Have(r.Update(t.Context(), plan))(t); byHand {
		r.reloadByHand()
	}
	if !isDown() {
		t.Error("the new worker takes it for healthy")
	}
}
