package e2e

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

// privateMark is in every key of the tariff's requests, and so in their answers and records.
const privateMark = "confidential"

// A tariff is a cluster that runs ./tariff under load.
type tariff struct {
	cluster
	binary string
	// versions has those that have answered, and booked counts the bookings.
	versions sync.Map
	booked   atomic.Int64
	stop     func()
}

func startTariff(t *testing.T, options local.Options) *tariff {
	c := &tariff{cluster: startEmpty(t, options), binary: filepath.Join(t.TempDir(), "tariff")}
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", c.binary, "./tariff").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	must.Eventually(t, "every machine is up", func() bool { return len(c.status().Machines) == len(c.Machines) })
	c.ok(c.with("")...)
	var senders sync.WaitGroup
	var stopped atomic.Bool
	c.stop = sync.OnceFunc(func() { stopped.Store(true); senders.Wait() })
	t.Cleanup(c.stop)
	for _, route := range []string{"GET /quote/", "GET /quote/", "POST /book/", "POST /book/", "POST /write/"} {
		method, path, _ := strings.Cut(route, " ")
		senders.Go(func() {
			for i := 0; !stopped.Load(); i++ {
				key := privateMark + rand.Text()
				a := send(retrying, method, c.Machines[i%len(c.Machines)].Gateway+path+key, "Idempotency-Key", key)
				if c.versions.Store(a.version, nil); a.status == http.StatusOK && path == "/book/" {
					c.booked.Add(1)
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	must.Eventually(t, "the leader has counted requests", func() bool { return c.status().Routes[0].Recent.PerSecond > 0 })
	return c
}

// with returns the command that deploys the tariff with these settings.
func (c *tariff) with(settings string, flags ...string) []string {
	file := filepath.Join(c.t.TempDir(), "settings.toml")
	must.Pass(c.t, os.WriteFile(file, []byte(settings), 0o600))
	return append([]string{"deploy", c.binary, "--config", file, "--judge-for", "0"}, flags...)
}

// wantNoTrace ends the load, and checks that the given versions have reached no client, and no copy the store.
func (c *tariff) wantNoTrace(dropped ...int) {
	c.stop()
	for _, version := range dropped {
		if _, answered := c.versions.Load(version); answered {
			c.t.Errorf("version %d has answered a client", version)
		}
	}
	want := fmt.Sprintf("[%d,%[1]d]\n", c.booked.Load())
	must.Eventually(c.t, "the totals are "+want, func() bool { return send(retrying, http.MethodGet, c.Machines[0].Gateway+"/totals").body == want })
}

func TestAWrongReleaseReachesNoClient(t *testing.T) {
	t.Parallel()
	c := startTariff(t, local.Options{Machines: 3})
	wrongBooking := c.fails(c.with("desk.booked = -10")...)
	contains(t, wrongBooking, "version 2 was dropped", "POST /book/{key} differs in write:bookings.Cents",
		"not tried, since module mail is not Contained: ", "POST /write/{key}", "GET /totals")
	contains(t, c.fails(c.with("pricing.slow = '60ms'")...), "version 3 was dropped", " instead of ", "latency")

	wrongQuote := c.fails(c.with("desk.quoted = -10")...)
	flag := regexp.MustCompile(`--expect-change '(.*)'`).FindStringSubmatch(wrongQuote)
	if flag == nil || flag[1] != "GET /quote/{key} answer:cents" {
		t.Fatalf("the deploy said:\n%s", wrongQuote)
	}
	// The change is now meant, and a cache is cold.
	meant := c.ok(c.with("desk.quoted = -10\npricing.cold = '30ms'", "--expect-change", flag[1])...)
	t.Log(wrongBooking, wrongQuote, meant)
	contains(t, meant, "tried on copies of requests: GET /quote/{key} (", "POST /book/{key} (")
	contains(t, c.fails(c.with("", "--expect-change", "GET /nowhere answer:cents")...), "cannot expect a change")
	contains(t, c.ok(c.with("desk.quoted = 5", "--urgent")...), "not tried on copies of requests, since the deploy is urgent")
	if said := c.ok("rollback", "1", "--with-settings"); strings.Contains(said, "tried") {
		t.Errorf("a rollback was tried:\n%s", said)
	}
	c.wantNoTrace(2, 3, 4)

	viewer := operator{t, c.dir, filepath.Join(c.Dir, "viewer.json")}
	if history := viewer.ok("history", "--json"); strings.Contains(history, "Cents") || !strings.Contains(history, "differs in") {
		t.Errorf("a viewer is shown:\n%s", history)
	}
	if told := wrongBooking + wrongQuote + meant + c.ok("history", "--json"); strings.Contains(told, privateMark) {
		t.Errorf("the operator is shown a request's data:\n%s", told)
	}
	must.Pass(t, filepath.WalkDir(c.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && strings.Contains(path[len(c.Dir):], "manager") && entry.Name() != "tariff" {
			if text, _ := os.ReadFile(path); strings.Contains(string(text), privateMark) || strings.Contains(string(text), "bookings.Cents") {
				t.Errorf("%s has a request's data, or a field's name in the clear", path)
			}
		}
		return nil // Files come and go.
	}))
}

func TestAWrongReleaseIsStoppedThroughAnElection(t *testing.T) {
	t.Parallel()
	c := startTariff(t, local.Options{Machines: 2, Managers: 3})
	// The first price of each key is slow, so that the watch lasts.
	deploy := make(chan string, 1)
	go func() {
		_, said, _ := c.try(c.with("desk.booked = -10\npricing.cold = '1500ms'")...)
		deploy <- said
	}()
	// On a busy host, the watch may end before the version is ready in every other way.
	must.Eventually(t, "the version is being tried", func() bool { return strings.Contains(c.ok("history"), "on copies of requests") })
	leader := c.status().Leader
	for _, m := range c.Managers {
		if m.Address == leader {
			m.Kill()
		}
	}
	contains(t, <-deploy, "version 2 was dropped", "write:bookings.Cents")
	c.wantNoTrace(2)
}

func TestTheBookingExampleStopsAWrongFare(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{Machines: 1})
	example, dir := must.Get(filepath.Abs("../examples/booking")), t.TempDir()
	source := filepath.Join(example, "main.go")
	wrong := strings.Replace(string(must.Get(os.ReadFile(source))), "farePerTEU = 25", "farePerTEU = 2", 1)
	must.Pass(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(wrong), 0o600))
	overlay := filepath.Join(dir, "overlay.json")
	must.Pass(t, os.WriteFile(overlay, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, source, filepath.Join(dir, "main.go")), 0o600))
	if out, err := exec.CommandContext(t.Context(), "go", "-C", example, "build", "-overlay", overlay, "-o", filepath.Join(dir, "wrong")).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	must.Eventually(t, "the machine is up", func() bool { return len(c.status().Machines) == 1 })
	c.ok("deploy", example)
	gateway := c.Machines[0].Gateway
	for _, what := range []string{"/space/lisbon/1000000", "/credit/ada/1000000"} {
		send(retrying, http.MethodPost, gateway+what, "Idempotency-Key", what)
	}
	var customer sync.WaitGroup
	t.Cleanup(customer.Wait)
	customer.Go(func() {
		for t.Context().Err() == nil {
			request := must.Get(http.NewRequest(http.MethodPost, gateway+"/bookings", strings.NewReader(`{"Customer":"ada","Sailings":["lisbon"],"TEU":2}`)))
			request.Header.Set("Idempotency-Key", rand.Text())
			if response, err := fresh.Do(request); err == nil {
				response.Body.Close()
			}
			time.Sleep(50 * time.Millisecond)
		}
	})
	must.Eventually(t, "the leader has counted bookings", func() bool { return c.status().Routes[0].Recent.PerSecond > 5 })
	said := c.fails("deploy", filepath.Join(dir, "wrong"))
	t.Log(said)
	contains(t, said, "version 2 was dropped", "--expect-change 'POST /bookings counter:credit'", "module office is not Contained")
}

func TestCopiesTellGoodFromWrongWhileSlotsMove(t *testing.T) {
	t.Parallel()
	c := startTariff(t, local.Options{Machines: 2})
	added := c.command(t.Context(), "shard", "add", addresses(c.spares("store", "a", "b", "c")...))
	must.Pass(t, added.Start())
	contains(t, c.fails(c.with("desk.booked = 1")...), "write:bookings.Cents")
	contains(t, c.ok(c.with("pricing.cold = '1ms'")...), "tried on copies of requests: ", "POST /book/{key} (")
	must.Pass(t, added.Wait())
	c.wantNoTrace(2)
}

func TestCopiesReadFromPostgresAndWriteNothing(t *testing.T) {
	t.Parallel()
	primary := startDatabase(t)
	kept(primary.NewStandby())(t)
	c := startTariff(t, local.Options{Machines: 1, Postgres: []string{primary.URL(primary.Address)}})
	must.Eventually(t, "a booking is confirmed", func() bool { return c.booked.Load() > 0 })
	contains(t, c.fails(c.with("desk.booked = 1")...), "write:bookings.Cents")
	c.wantNoTrace(2)
}

func TestTheDeployThatEndsARestoreIsNotTried(t *testing.T) {
	t.Parallel()
	c := startTariff(t, local.Options{Machines: 1, Lease: shortLease})
	c.ok("backup", "store", "store.backup")
	c.wipe(c.Shards[0]...)
	c.ok("restore", "store", "store.backup", "--accept-data-loss")
	must.Eventually(t, "the build serves again", func() bool { return c.status().Serving > 1 })
	if history := c.history(); slices.ContainsFunc(history, func(r admin.Rollout) bool { return r.Tried != "" }) {
		t.Errorf("the history is %+v", history)
	}
}
