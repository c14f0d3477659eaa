package load

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/workload"
)

func parse(t testing.TB, phases string) *workload.Workload {
	w, err := workload.Parse([]byte(`{"machine": {"module_memory_mib": 1}, "modules": [{"name": "m", "methods": [{"name": "f"}]}],
		"routes": [{"name": "keyed", "entry": "m.f", "keyed": true}, {"name": "plain", "entry": "m.f"}],
		"traffic": {"keys": 10, "zipf": 50, "phases": [` + phases + `]}}`))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// near reports whether a count is within five standard deviations.
func near(got int, want float64) bool { return math.Abs(float64(got)-want) <= 5*math.Sqrt(want)+0.5 }

func TestZipfHasTheRightWeights(t *testing.T) {
	const keys, draws = 50, 200_000
	for _, s := range []float64{0, 0.5, 0.99, 1, 1.2, 3} {
		z, random, got, sum := newZipf(keys, s), rand.New(rand.NewPCG(1, 2)), make([]int, keys), 0.0
		for range draws {
			got[z.draw(random)]++
		}
		for rank := range keys {
			sum += math.Pow(float64(rank+1), -s)
		}
		for rank, n := range got {
			if want := draws * math.Pow(float64(rank+1), -s) / sum; !near(n, want) {
				t.Errorf("s=%v: rank %d came %d times, want %.0f", s, rank, n, want)
			}
		}
	}
}

func TestArrivalsFollowThePhases(t *testing.T) {
	w := parse(t, `{"seconds": 10, "load": 1, "mix": {"keyed": 1, "plain": 3}}, {"seconds": 10, "load": 0},
		{"seconds": 10, "load": 0.5, "mix": {"plain": 1}, "hot_offset": 13}`)
	got, short, last := map[string]int{}, 0, time.Duration(0)
	for a := range arrivals(w, func() float64 { return 1000 }, rand.New(rand.NewPCG(1, 2))) {
		got[fmt.Sprint(int(a.due.Seconds()/10), a.route.Name, a.key)]++
		if a.due < 10*time.Second && a.due-last < time.Millisecond {
			short++
		}
		last = a.due
	}
	if len(got) != 3 || !near(got["0keyed0"], 2500) || !near(got["0plain0"], 7500) || !near(got["2plain3"], 5000) {
		t.Error(got)
	}
	if want := 10000 * (1 - 1/math.E); !near(short, want) {
		t.Errorf("%d gaps were below the mean; a Poisson stream has %.0f", short, want)
	}
}

func respond(w http.ResponseWriter, outcome string) {
	if outcome == history.Broken {
		panic(http.ErrAbortHandler)
	}
	w.Header().Set("Placewell-Outcome", outcome)
	w.Header().Set("Placewell-Version", "3")
	w.WriteHeader(map[string]int{
		history.Done: 200, history.Refused: 503, history.Running: 409, history.Failed: 500, history.Unknown: 504,
	}[outcome])
}

func clientOf(t testing.TB, gateways int, handler http.HandlerFunc) (*Client, []*httptest.Server) {
	var urls []string
	var servers []*httptest.Server
	for range gateways {
		s := httptest.NewServer(handler)
		t.Cleanup(s.Close)
		urls, servers = append(urls, s.URL), append(servers, s)
	}
	c, err := NewClient(urls)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c, servers
}

func TestRetriesOnlyWhatIsSafe(t *testing.T) {
	w := parse(t, `{"seconds": 1, "load": 0}`)
	for _, c := range [][2]string{
		{"keyed", "refused running broken done"}, {"keyed", "failed"}, {"keyed", "unknown"},
		{"plain", "refused done"}, {"plain", "broken"},
	} {
		script, route := strings.Fields(c[1]), w.Route(c[0])
		var served atomic.Int32
		client, _ := clientOf(t, 2, func(w http.ResponseWriter, r *http.Request) {
			want := map[bool]string{true: "POST /r/keyed?key=7&id=x x", false: "GET /r/plain?key=7&id=x "}[route.Keyed]
			if got := r.Method + " " + r.RequestURI + " " + r.Header.Get("Idempotency-Key"); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
			respond(w, script[min(int(served.Add(1)), len(script))-1])
		})
		r := &history.Request{ID: "x", Route: route, Key: 7}
		client.do(t.Context(), r, client.pick(nil))
		if len(r.Attempts) != len(script) || int(served.Load()) != len(script) {
			t.Fatalf("%v: the gateways saw %d of %v", c, served.Load(), r.Attempts)
		}
		for i, a := range r.Attempts {
			if a.Outcome+a.Lost != script[i] || i > 0 && a.Gateway == r.Attempts[i-1].Gateway {
				t.Errorf("%v: attempt %d is %v", c, i, a)
			}
		}
	}
}

func TestAGatewayThatDiedWhileIdleCostsNoRequest(t *testing.T) {
	client, servers := clientOf(t, 2, func(w http.ResponseWriter, _ *http.Request) { respond(w, history.Done) })
	r, dead := &history.Request{ID: "x", Route: parse(t, `{"seconds": 1, "load": 0}`).Route("plain")}, client.gateways[0]
	client.attempt(r, dead)
	servers[0].Close()
	time.Sleep(2 * checkIdle)
	client.do(t.Context(), r, dead)
	if len(r.Attempts) != 2 || r.Attempts[0].Lost != history.NoConnect || !r.Last().Answered() || r.Last().Version != 3 {
		t.Error(r.Attempts)
	}
	dead.avoidUntil.Store(int64(history.Never))
	for range 100 {
		if client.pick(nil) == dead {
			t.Fatal("picked a gateway that has just failed")
		}
	}
}

func TestTrafficDoesNotWaitForAnswers(t *testing.T) {
	w, traffic := parse(t, `{"seconds": 0.2, "load": 1, "mix": {"plain": 1}}`), Traffic{Rate: 300, Run: "t"}
	var all sync.WaitGroup
	due := 0
	for range arrivals(w, func() float64 { return traffic.Rate }, rand.New(rand.NewPCG(0, 0))) {
		due++
	}
	all.Add(due)
	client, _ := clientOf(t, 1, func(w http.ResponseWriter, _ *http.Request) {
		all.Done()
		all.Wait() // nothing is answered until everything has been sent
		respond(w, history.Done)
	})
	var answered atomic.Int32
	err := client.Send(t.Context(), w, traffic, func(r *history.Request) {
		if r.Last().Answered() && r.Attempts[0].Sent >= r.Due {
			answered.Add(1)
		}
	})
	if err != nil || due < 30 || int(answered.Load()) != due {
		t.Errorf("%d of %d were answered: %v", answered.Load(), due, err)
	}
}

func TestARequestLeftRunningIsProbedUntilItEnds(t *testing.T) {
	var served atomic.Int32
	client, _ := clientOf(t, 2, func(w http.ResponseWriter, _ *http.Request) {
		if served.Add(1) > 2 {
			respond(w, history.Unknown)
			return
		}
		w.Header().Set("Placewell-Outcome", history.Running)
		w.WriteHeader(http.StatusConflict)
	})
	r := &history.Request{ID: "x", Route: parse(t, `{"seconds": 1, "load": 0}`).Route("keyed")}
	client.Once = true
	client.do(t.Context(), r, client.pick(nil))
	client.inquire(t.Context(), r)
	if len(r.Attempts) != 3 || r.Attempts[2].Outcome != history.Unknown || r.Last().Outcome != history.Running {
		t.Error(r.Attempts)
	}
}

func TestIdleConnectionsMakeWayForNewOnes(t *testing.T) {
	const crowd = 20
	var together sync.WaitGroup
	client, _ := clientOf(t, 3, func(w http.ResponseWriter, _ *http.Request) {
		together.Done()
		together.Wait()
		respond(w, history.Done)
	})
	client.plenty = crowd * 3 / 2
	r := &history.Request{Route: parse(t, `{"seconds": 1, "load": 0}`).Route("plain")}
	for _, g := range client.gateways { // a crowd that moves from one to the next
		var requests sync.WaitGroup
		together.Add(crowd)
		for i := range crowd {
			requests.Go(func() {
				if a := client.attempt(r, g); a.Outcome != history.Done {
					t.Error(a)
				}
			})
			must.Eventually(t, "it dials", func() bool { return g.sockets.Load() > int64(i) })
		}
		requests.Wait()
	}
	idle := 0
	for _, g := range client.gateways {
		idle += len(g.idle)
	}
	if idle != client.plenty {
		t.Errorf("%d connections are left, want %d", idle, client.plenty)
	}
}
