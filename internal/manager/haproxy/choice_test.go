package haproxy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/route"
)

// machine starts a gateway that runs that many routes. It calls serve, if that is set, and answers with its name.
func machine(t *testing.T, name string, routes int, serve http.HandlerFunc) admin.Gateway {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/.placewell/health" && serve != nil {
			serve(w, r)
		}
		fmt.Fprint(w, name)
	}))
	t.Cleanup(server.Close)
	g := admin.Gateway{Machine: name, URL: server.URL}
	for range routes {
		g.Weights = append(g.Weights, 1)
	}
	return g
}

// follow updates the proxy until every gateway is healthy, and it has the whole plan.
func (r running) follow(plan *admin.Gateways) {
	r.t.Helper()
	// On a busy host an update sets only commandsAtOnce owners, so the updates are counted, and not timed.
	for updates := 1; must.Have(r.Update(r.t.Context(), plan))(r.t).Behind; updates++ {
		if updates > (len(r.table.entries)+len(r.has))/commandsAtOnce {
			r.t.Fatalf("the proxy is still behind after %d updates", updates)
		}
	}
	must.Eventually(r.t, "every gateway is healthy", func() bool {
		result := must.Have(r.Update(r.t.Context(), plan))(r.t)
		return len(result.Down) == 0 && !result.Behind
	})
}

func (r running) servedBy(path string) string {
	_, name := r.send(http.MethodGet, "http://x"+path) //nolint:bodyclose // send has
	return name
}

// tally sends requests one at a time, and counts them by the machine that answers.
func (r running) tally(path string, requests int) map[string]int {
	counts := map[string]int{}
	for range requests {
		counts[r.servedBy(path)]++
	}
	return counts
}

func keyedPlan(t *testing.T) *admin.Gateways {
	plan := &admin.Gateways{
		Routes: []string{"/book", "GET /sailings/{id}/stock", "/files/{name...}"},
		Keys:   []admin.RouteKey{{Param: "key", Module: "stock"}, {Param: "id", Module: "stock"}, {Param: "name", Module: "stock"}},
		Owners: map[string]map[string]float32{"stock": {}},
	}
	for i := range 6 {
		plan.List = append(plan.List, machine(t, fmt.Sprint("m", i), len(plan.Routes), nil))
		plan.Owners["stock"][plan.List[i].Machine] = 1
	}
	return plan
}

func TestARequestGoesToItsKeysOwner(t *testing.T) {
	t.Parallel()
	r, plan := start(t), keyedPlan(t)
	check := func(when string) {
		t.Helper()
		r.follow(plan)
		owners := route.BucketOwners("stock", plan.Owners["stock"])
		for i := range 40 {
			key := fmt.Sprint(when, " é+&;/%", i)
			for _, path := range []string{
				"/book?monkey=1&key=" + url.QueryEscape(key) + "&key=2", "/sailings/" + url.PathEscape(key) + "/stock?id=3",
				"/book?key=" + url.QueryEscape(key), "/files/" + strings.ReplaceAll(url.PathEscape(key), "%2F", "/"),
			} {
				if got, want := r.servedBy(path), owners[xxhash.Sum64String(key)%route.KeyBuckets]; got != want {
					t.Fatalf("%s, %s went to %s, and its owner is %s", when, path, got, want)
				}
			}
		}
	}
	check("at first")
	plan.Owners["stock"] = map[string]float32{"m1": 0.1, "m2": 2, "m5": 1}
	check("after a move")
	r.reloadByHand()
	check("after a reload")
	for _, path := range []string{"/book", "/book?key=", "/book?key=%zz", "/elsewhere"} {
		if got := r.servedBy(path); !strings.HasPrefix(got, "m") {
			t.Errorf("%s gave %q", path, got)
		}
	}
}

func TestAGatewayDoesNotWaitBehindTheOwnersOfKeys(t *testing.T) {
	t.Parallel()
	r, plan := start(t), keyedPlan(t)
	for i := range 20 {
		plan.Owners[fmt.Sprint("module", i)] = plan.Owners["stock"]
	}
	if result := must.Have(r.Update(t.Context(), plan))(t); !result.Behind || len(r.has) >= mostEntries {
		t.Fatalf("one update set %d entries, and gave %+v", len(r.has), result)
	}
	plan.List = []admin.Gateway{machine(t, "new", len(plan.Routes), nil)}
	must.Have(r.Update(t.Context(), plan))(t)
	must.Eventually(t, "the new gateway serves", func() bool { return r.servedBy("/book?key=1") == "new" })
}

func TestAHotKeyIsSpread(t *testing.T) {
	t.Parallel()
	r, plan := start(t), keyedPlan(t)
	r.follow(plan)
	must.Eventually(t, "no gateway gets half of the key's requests", func() bool {
		for _, count := range r.tally("/book?key=hot", 300) {
			if count >= 150 {
				return false
			}
		}
		return true
	})
}

func TestRequestsFollowTheWeights(t *testing.T) {
	t.Parallel()
	r, plan := start(t), &admin.Gateways{Routes: []string{"/a"}}
	for name, weight := range map[string]float32{"heavy": 1, "light": 0.25, "none": 0} {
		plan.List = append(plan.List, machine(t, name, 1, nil))
		plan.List[len(plan.List)-1].Weights[0] = weight
	}
	r.follow(plan)
	if got := r.tally("/a", 1000); got["none"] > 0 || got["light"] < 120 || got["light"] > 280 {
		t.Errorf("the requests went to %v", got)
	}
}

func TestAGatewayThatHangsIsPassedOver(t *testing.T) {
	t.Parallel()
	const requests = 200
	var held atomic.Int32
	settled, release := make(chan struct{}, 2*requests), make(chan struct{})
	r, plan := start(t), &admin.Gateways{Routes: []string{"/a"}}
	plan.List = []admin.Gateway{machine(t, "well", 1, nil), machine(t, "sick", 1, func(http.ResponseWriter, *http.Request) {
		held.Add(1)
		settled <- struct{}{}
		<-release
	})}
	r.follow(plan)
	var clients sync.WaitGroup
	for range requests {
		clients.Go(func() {
			r.servedBy("/a")
			settled <- struct{}{}
		})
		<-settled
	}
	close(release)
	if clients.Wait(); held.Load() == 0 || held.Load() > 5 {
		t.Errorf("the gateway that answers nothing was sent %d of %d requests", held.Load(), requests)
	}
}

func TestIdleStreamsAreNoLoad(t *testing.T) {
	t.Parallel()
	stream := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != "" {
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}
	}
	r, plan := start(t), &admin.Gateways{Routes: []string{"/a"}, List: []admin.Gateway{machine(t, "streaming", 1, stream), machine(t, "free", 1, nil)}}
	plan.List[1].Weights[0] = 0
	r.follow(plan)
	for range 40 {
		response := must.Have(r.client.Get("http://x/a?stream"))(t) //nolint:bodyclose // It is closed below.
		defer response.Body.Close()
	}
	plan.List[1].Weights[0] = 1
	r.follow(plan)
	if got := r.tally("/a", 400); got["streaming"] < 130 {
		t.Errorf("the requests went to %v", got)
	}
}

func TestAPromptRefusalIsResentToAnotherGateway(t *testing.T) {
	t.Parallel()
	var refusals atomic.Int32
	r, plan := start(t), &admin.Gateways{Routes: []string{"/a"}}
	plan.List = []admin.Gateway{machine(t, "well", 1, nil), machine(t, "refusing", 1, func(w http.ResponseWriter, _ *http.Request) {
		refusals.Add(1)
		w.WriteHeader(http.StatusServiceUnavailable)
	})}
	plan.List[0].Weights[0] = 0
	r.follow(plan)
	if got := r.tally("/a", 50); got["well"] != 50 || refusals.Load() != 50 {
		t.Errorf("after %d refusals, the answers came from %v", refusals.Load(), got)
	}
}

// The file's bound on the rate is lowered, so that a few requests make the proxy busy.
func TestABusyProxyResendsOnceAGatewayHasRefused(t *testing.T) {
	t.Parallel()
	var refusing atomic.Bool
	r, plan := start(t), &admin.Gateways{Routes: []string{"/a"}}
	text := string(must.Get(os.ReadFile(r.File)))
	must.Pass(t, os.WriteFile(r.File, []byte(strings.Replace(text, "be_sess_rate gt 1000", "be_sess_rate ge 0", 1)), 0o600))
	plan.List = []admin.Gateway{machine(t, "well", 1, nil), machine(t, "chosen", 1, func(w http.ResponseWriter, _ *http.Request) {
		if refusing.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})}
	plan.List[0].Weights[0] = 0
	r.follow(plan)
	r.tally("/a", 10)
	refusing.Store(true)
	if first, rest := r.servedBy("/a"), r.tally("/a", 50); first != "chosen" || rest["well"] != 50 {
		t.Errorf("the first answer came from %s, and the rest from %v", first, rest)
	}
}

func TestGatewaysWithAndWithoutTLSShareAProxy(t *testing.T) {
	t.Parallel()
	r, plan := start(t), &admin.Gateways{List: []admin.Gateway{machine(t, "plain", 0, nil)}}
	text := string(must.Get(os.ReadFile(r.File)))
	must.Pass(t, os.WriteFile(r.File, []byte(strings.Replace(text, "default-server ", "default-server verify none ", 1)), 0o600))
	r.follow(plan)
	for i, name := range []string{"first", "second"} {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, name) }))
		t.Cleanup(server.Close)
		plan.List = append(plan.List, admin.Gateway{Machine: name, URL: server.URL})
		if result := must.Have(r.Update(t.Context(), plan))(t); result.Reloaded != (i == 0) {
			t.Errorf("the %s gateway with TLS gave %+v", name, result)
		}
		r.follow(plan)
		must.Eventually(t, "every gateway is used", func() bool {
			must.Have(r.Update(t.Context(), plan))(t)
			got := r.tally("/", 100)
			return got["plain"] > 0 && got[name] > 0 && len(got) == len(plan.List)
		})
	}
}

func TestAGatewayIsFollowedToItsNewAddress(t *testing.T) {
	t.Parallel()
	listen := func(address string) (*httptest.Server, error) {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return nil, err
		}
		server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, listener.Addr())
		})}}
		server.Start()
		t.Cleanup(server.Close)
		return server, nil
	}
	old := must.Have(listen("127.0.0.2:0"))(t)
	port := old.Listener.Addr().(*net.TCPAddr).Port
	if _, err := listen(fmt.Sprint("127.0.0.3:", port)); err != nil {
		t.Skip("no second address has the same port: ", err)
	}
	r, plan := start(t), &admin.Gateways{List: []admin.Gateway{{Machine: "m", URL: fmt.Sprint("http://host.test:", port)}}}
	answer := "127.0.0.2"
	r.LookUp = func(context.Context, string) ([]netip.Addr, error) {
		if answer == "" {
			return nil, errors.New("the name server is down")
		}
		return []netip.Addr{netip.MustParseAddr(answer)}, nil
	}
	await := func(ip string) {
		t.Helper()
		must.Eventually(t, "requests go to "+ip, func() bool {
			if must.Have(r.Update(t.Context(), plan))(t).Reloaded {
				t.Error("HAProxy was reloaded")
			}
			return strings.HasPrefix(r.servedBy("/"), ip)
		})
	}
	r.follow(plan)
	await("127.0.0.2")
	old.Close()
	answer = "127.0.0.3"
	await(answer)
	r.follow(plan)

	// Neither a reload nor this program's restart loses the address while its name cannot be looked up.
	answer, r.known = "", nil
	plan.List = append(plan.List, admin.Gateway{Machine: "other", URL: "http://other.test:1"})
	_, _ = r.Update(t.Context(), plan) // It may say that it finds no address.
	r.reloadByHand()
	if got := r.servedBy("/"); !strings.HasPrefix(got, "127.0.0.3") {
		t.Errorf("after a reload, the answer is %q", got)
	}
}
