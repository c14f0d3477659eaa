package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

// understudy is a cluster on which that program serves as version 1, with the given settings.
type understudy struct {
	cluster
	gateway string
}

func startUnderstudy(t *testing.T, options local.Options, settings string) understudy {
	t.Parallel()
	c := understudy{cluster: startEmpty(t, options)}
	c.gateway = c.Machines[0].Gateway
	must.Eventually(t, "every machine is up", func() bool { return len(c.status().Machines) == len(c.Machines) })
	c.ok("freeze") // so that a process starts only for a rollout
	c.ok(c.release(settings)...)
	// A process that only measured a module may outlast the first deploy.
	must.Eventually(t, "only the planned processes run", func() bool {
		planned := 0
		for _, shape := range c.status().Shapes {
			planned += shape.Replicas
		}
		return len(c.pids(1)) == planned
	})
	return c
}

func (c understudy) release(settings string) []string {
	args := c.deployment(settings)
	args[1] = filepath.Join(must.Get(os.Getwd()), "understudy")
	return args
}

func (c understudy) get(path string) string {
	return send(retrying, http.MethodGet, c.gateway+path).body
}

func (c understudy) beats(name string) int { return must.Get(strconv.Atoi(c.get("/beats/" + name))) }

// awaitBeats returns once a count has risen by 10.
func (c understudy) awaitBeats(name string) {
	c.t.Helper()
	before := c.beats(name)
	must.Eventually(c.t, name+" rises", func() bool { return c.beats(name) >= before+10 })
}

func (c understudy) pids(version uint64) (pids []int) {
	for _, m := range c.status().Machines {
		for _, p := range m.Processes {
			if p.Version == version {
				pids = append(pids, p.PID)
			}
		}
	}
	slices.Sort(pids)
	return pids
}

// watch asks machines in turn which version serves, until the returned function is called.
// No request may fail, see two versions or go back.
func (c understudy) watch(machines []*local.Member) (finish func()) {
	stop := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for i, newest := 0, 0; ; i++ {
			a := send(fresh, http.MethodGet, machines[i%len(machines)].Gateway+"/who")
			if a.status != http.StatusOK || a.version < newest || !strings.Contains(a.body, fmt.Sprintf(" %d %d", a.version, a.version)) {
				c.t.Errorf("after version %d, version %d gave %v", newest, a.version, a)
				return
			}
			newest = a.version
			select {
			case <-stop:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	})
	finish = sync.OnceFunc(func() { close(stop); group.Wait() })
	c.t.Cleanup(finish)
	return finish
}

// rollBack returns once a request is served by the version that the command makes.
func (c understudy) rollBack(version int) {
	background(c.t, c.command(c.t.Context(), "rollback"))
	began := time.Now()
	for send(retrying, http.MethodGet, c.gateway+"/who").version != version {
		if time.Sleep(5 * time.Millisecond); time.Since(began) > patience {
			c.t.Fatalf("version %d does not serve:\n%s", version, c.ok("history"))
		}
	}
	c.t.Logf("the rollback served after %v", time.Since(began).Round(time.Millisecond))
}

func TestARollbackAdoptsTheStandby(t *testing.T) {
	c := startUnderstudy(t, local.Options{Machines: 4}, `name = "good"`)
	finish := c.watch(c.Machines)
	good := c.pids(1)
	c.ok(c.release(`name = "bad"`)...)
	c.awaitBeats("job-2")
	stray, job := c.beats("stray-good"), c.beats("job-1")
	if c.awaitBeats("stray-bad"); c.beats("stray-good") != stray || c.beats("job-1") != job {
		t.Error("the standby writes")
	}
	contains(t, c.ok("logs"), "the job has ended version=1")
	expect(t, c.gateway+"/alone", "false")
	contains(t, c.ok("status"), "standby   version 1")

	c.rollBack(3)
	expect(t, c.gateway+"/who", "good 3 3")
	c.awaitBeats("job-3")
	c.awaitBeats("stray-good")
	contains(t, c.ok("logs"), "the job has begun version=3")
	must.Eventually(t, "version 2 is gone", func() bool { return c.get("/alone") == "true" })
	if adopted := c.pids(3); !slices.Equal(adopted, good) || c.beats("closed-bad") == 0 {
		t.Errorf("the processes were %v and are %v, and %d of version 2 wrote as they closed", good, adopted, c.beats("closed-bad"))
	}

	// The same processes stand by again, until another deploy needs their place.
	closed := c.beats("closed-good")
	c.ok(c.release(`name = "next"`)...)
	c.ok(c.release(`name = "last"`)...)
	if len(c.pids(3)) > 0 || len(c.pids(4)) == 0 {
		t.Errorf("version 4 has not replaced version 3 as the standby:\n%s", c.ok("status"))
	}
	if c.beats("closed-good") != closed {
		t.Error("a standby wrote as it closed")
	}
	finish()
}

func TestARollbackOvertakesADrainAndADeploy(t *testing.T) {
	c := startUnderstudy(t, local.Options{Machines: 5, Lease: shortLease}, `name = "good"`)
	c.Machines[4].Kill()
	must.Eventually(t, "the machine has expired", func() bool { return c.status().machine(c.Machines[4].Name).State == "expired" })
	finish, long := c.watch(c.Machines[:4]), make(chan answer, 1)
	go func() { long <- send(fresh, http.MethodGet, c.gateway+"/who?after=go!") }()
	must.Eventually(t, "the long request has begun", func() bool { return c.beats("waiting") > 0 })
	good := c.pids(1)
	background(t, c.command(t.Context(), c.release(`name = "bad"`)...))
	must.Eventually(t, "version 2 serves", func() bool { return c.get("/who") == "bad 2 2" })
	background(t, c.command(t.Context(), c.release(`name = "queued"`)...))
	must.Eventually(t, "version 3 is queued", func() bool { return len(c.history()) == 3 })

	c.rollBack(4)
	expect(t, c.gateway+"/who", "good 4 4")
	contains(t, c.history()[2].Reason, "overtaken by a rollback")
	// The request outlasts a lease, in case its version's were no longer renewed.
	time.Sleep(2 * shortLease)
	c.get("/who?count=go")
	if a := <-long; a.body != "good 1 1 draining" || a.version != 1 {
		t.Errorf("the request of version 1 gave %v, from version %d", a, a.version)
	}
	expect(t, c.gateway+"/alone", "false") // The dead machine may still run version 1.
	if adopted := c.pids(4); !slices.Equal(adopted, good) {
		t.Errorf("the processes were %v, and are %v", good, adopted)
	}
	finish()

	// A machine that was away starts processes of its own, which work with the adopted ones.
	c.ok("freeze", "--undo")
	must.Pass(t, c.Machines[4].Start())
	must.Eventually(t, "the machine runs version 4", func() bool { return len(c.status().machine(c.Machines[4].Name).Processes) > 0 })
	expect(t, c.Machines[4].Gateway+"/who", "good 4 4")
	must.Eventually(t, "the older versions are gone", func() bool { return c.get("/alone") == "true" })
}

func TestAStandbyOutlivesItsLeader(t *testing.T) {
	c := startUnderstudy(t, local.Options{Managers: 3, Machines: 3}, `name = "good"`)
	replaceLeader := func() {
		var leader *local.Member
		must.Eventually(t, "every manager is trusted", func() bool {
			s := c.status()
			leader = c.Managers[slices.IndexFunc(c.Managers, func(m *local.Member) bool { return m.Address == s.Leader })]
			return !slices.ContainsFunc(s.Managers, func(m admin.Replica) bool { return m.State != "leader" && m.State != "follower" })
		})
		leader.Kill()
		c.status()
		must.Pass(t, leader.Start())
	}
	finish, good := c.watch(c.Machines), c.pids(1)
	for version := 3; version <= 5; version += 2 {
		c.ok(c.release(fmt.Sprintf(`name = "bad%d"`, version))...)
		replaceLeader()
		c.rollBack(version)
		replaceLeader()
		must.Eventually(t, "the bad version is gone", func() bool { return c.get("/alone") == "true" })
		if adopted := c.pids(uint64(version)); !slices.Equal(adopted, good) {
			t.Fatalf("the processes were %v, and those of version %d are %v", good, version, adopted)
		}
	}
	finish()
}

func TestAStandbyFollowsDrainsAndRestarts(t *testing.T) {
	c := startUnderstudy(t, local.Options{Machines: 4, Lease: shortLease}, `name = "good"`)
	finish := c.watch(c.Machines[:3])
	c.ok(c.release(`name = "bad"`)...)
	c.ok("drain", c.Machines[2].Name)
	must.Pass(t, c.Machines[3].Stop())
	must.Pass(t, c.Machines[3].Start())
	must.Eventually(t, "the machine is back", func() bool { return healthy(c.Machines[3].Gateway) })
	c.rollBack(3)
	if r := c.history()[1]; !r.Retired.IsZero() {
		t.Errorf("the standby was not adopted: %+v", r)
	}
	expect(t, c.Machines[3].Gateway+"/who", "good 3 3")
	finish()
}

func TestAStandbyEnds(t *testing.T) {
	c := startUnderstudy(t, local.Options{ManagerFlags: []string{"--standby=3s"}}, `name = "one"`)
	c.ok(c.release(`name = "two"`)...)
	must.Eventually(t, "version 1 is gone", func() bool { return c.get("/alone") == "true" })
	if r := c.history()[1]; len(c.pids(1)) > 0 || r.Retired.Sub(r.Drained) < 3*time.Second {
		t.Errorf("version 1 has the processes %v, after %+v", c.pids(1), r)
	}
	c.rollBack(3)
	expect(t, c.gateway+"/who", "one 3 3")
}

// The last deploy's patience is half of the time that a process has to close.
func TestAGreenThatHangsDoesNotHoldUpTheNextDeploy(t *testing.T) {
	c := startUnderstudy(t, local.Options{}, `name = "one"`)
	background(t, c.command(t.Context(), c.release("name = \"one\"\nhangs = true")...))
	must.Eventually(t, "version 2 hangs", func() bool { return strings.Contains(c.ok("logs"), "hanging") })
	c.ok("abort")
	c.ok(append(c.release(`name = "three"`), "--patience", "45s")...)
	expect(t, c.gateway+"/who", "three 3 3")
}
