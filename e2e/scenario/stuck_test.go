//go:build scenarios

package scenario

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/trial/local"
)

// newSicklyRig returns three machines that serve sickly.
func newSicklyRig(t *testing.T) *rig { return newSicklyFleet(t, 3) }

func newSicklyFleet(t *testing.T, machines int) *rig {
	r := newEmptyRig(t, local.Options{Machines: machines})
	must.Pass(t, os.WriteFile(r.file("config"), fmt.Appendf(nil, "shop.Dir = %[1]q\npricing.Dir = %[1]q\ndepot.Dir = %[1]q\ntariffs.Dir = %[1]q\n", r.Dir), 0o600))
	must.Pass(t, r.deploy(r.binary("sickly")))
	for _, gateway := range r.Gateways() {
		must.Eventually(t, gateway+" serves", func() bool { return send(gateway+"/remote").outcome == "done" })
	}
	return r
}

// tell gives an order to the process with an id, or to "all".
func (r *rig) tell(who any, order string) {
	must.Pass(r.t, os.WriteFile(r.file(fmt.Sprint(who)), []byte(order), 0o600))
}

// replicas returns the id of the process that runs a module, by machine.
func (r *rig) replicas(module string) map[string]int {
	pids := map[string]int{}
	for _, m := range r.status().Machines {
		for _, p := range m.Processes {
			if slices.Contains(p.Modules, module) {
				pids[m.Name] = p.PID
			}
		}
	}
	return pids
}

// pids lists the processes that run a module.
func (r *rig) pids(module string) []int {
	return slices.Sorted(maps.Values(r.replicas(module)))
}

// restarts counts the processes that were replaced or crashed. Comparing process ids would not
// do, since the planner starts and stops replicas by itself during a version's first seconds.
func (r *rig) restarts() (count int) {
	for _, m := range r.Managers {
		count += strings.Count(string(must.Have(os.ReadFile(m.Log))(r.t)), "replacing a process")
	}
	for _, m := range r.status().Machines {
		for _, p := range m.Processes {
			count += p.Crashes
		}
	}
	return count
}

func (r *rig) notices(kinds ...string) []notice.Notice {
	return slices.DeleteFunc(r.status().Notices, func(n notice.Notice) bool { return !slices.Contains(kinds, n.Kind) })
}

// sent is a request of an open loop, with its reply.
type sent struct {
	at   time.Time
	took time.Duration
	reply
}

// openLoop sends a request at each interval, whether or not the last has been answered.
// Stop waits for the replies.
func (r *rig) openLoop(path string, interval time.Duration) (stop func() []sent) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var wg sync.WaitGroup
	var mu sync.Mutex
	var all []sent
	wg.Go(func() {
		for ticks, turn := time.Tick(interval), 0; ctx.Err() == nil; <-ticks {
			turn++
			gateway := r.Machines[turn%len(r.Machines)].Gateway
			wg.Go(func() {
				at := time.Now()
				got := send(gateway + path)
				mu.Lock()
				defer mu.Unlock()
				all = append(all, sent{at, time.Since(at), got})
			})
		}
	})
	stop = func() []sent { cancel(); wg.Wait(); return all }
	r.t.Cleanup(func() { stop() })
	return stop
}

// failures returns how many requests were not done, how long after a moment the last of those
// was sent, and the longest time that one of the others took.
func failures(all []sent, since time.Time) (count int, last, slowest time.Duration) {
	for _, s := range all {
		if s.outcome != "done" {
			count, last = count+1, max(last, s.at.Sub(since))
		} else {
			slowest = max(slowest, s.took)
		}
	}
	return count, last, slowest
}

func TestModuleThatHangsOnOneMachineIsAvoidedAndReplaced(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ order, path, module string }{
		{"deadlock", "/local", "pricing"},
		{"deadlock", "/remote", "tariffs"},
		{"spin", "/local", "pricing"},
		{"spin some", "/remote", "tariffs"},
	} {
		t.Run(c.order+c.path, func(t *testing.T) {
			t.Parallel()
			r := newSicklyRig(t)
			stop, stopOther := r.openLoop(c.path, 10*time.Millisecond), r.openLoop("/sleep/0s", 20*time.Millisecond)
			time.Sleep(time.Second)
			victim := must.Have(strconv.Atoi(r.send(c.path).body))(t)
			r.tell(victim, c.order)
			struck := time.Now()
			var home string
			must.Eventually(t, "the status shows the process", func() bool {
				for machine, pid := range r.replicas(c.module) {
					if pid == victim {
						home = machine
					}
				}
				return home != ""
			})
			var avoided time.Duration
			must.Eventually(t, "the process is replaced", func() bool {
				for _, n := range r.notices("calls_stalled", "calls_leaked", "calls_diverted", "calls_spinning") {
					if n.Module != c.module {
						t.Fatalf("a caller is blamed: %+v", n)
					}
					if (n.Kind == "calls_diverted" || n.Kind == "calls_spinning") && avoided == 0 {
						avoided = n.Since.Sub(struck)
					}
				}
				successor := r.replicas(c.module)[home]
				return successor != 0 && successor != victim
			})
			replaced := time.Since(struck)
			time.Sleep(time.Second)
			count, last, slowest := failures(stop(), struck)
			others, _, slowestOther := failures(stopOther(), struck)
			t.Logf("avoided after %v, replaced after %v; %d failed, the last sent after %v; slowest %v; other route: %d failed, slowest %v",
				avoided, replaced, count, last, slowest, others, slowestOther)
			if avoided == 0 || last > avoided+time.Second || others > 0 {
				t.Error("requests went on failing")
			}
			if restarts := r.restarts(); restarts != 1 {
				t.Errorf("%d processes were replaced or crashed, and only one was sick", restarts)
			}
			if logs := string(must.Have(r.run("logs", "--lines", "2000"))(t)); !strings.Contains(logs, "(*sickly).quote") {
				t.Error("the logs do not show where the calls hung")
			}
		})
	}
}

func TestDependencyThatHangsEverywhereRestartsNothing(t *testing.T) {
	t.Parallel()
	r := newSicklyRig(t)
	before := r.pids("pricing")
	stop := r.openLoop("/local", 20*time.Millisecond)
	time.Sleep(time.Second)
	r.tell("all", "await")
	must.Eventually(t, "every replica has leaked calls", func() bool { return len(r.notices("calls_leaked")) == len(before) })
	time.Sleep(3 * time.Second)
	if stalled := r.notices("calls_stalled"); len(stalled) != len(before) || slices.ContainsFunc(stalled, func(n notice.Notice) bool {
		return n.Module != "pricing" || !strings.Contains(n.Text, "too few other replicas")
	}) {
		t.Errorf("the status says %+v", stalled)
	}
	r.tell("all", "")
	must.Eventually(t, "the conditions are over", func() bool { return len(r.notices("calls_stalled", "calls_leaked")) == 0 })
	stop()
	if got := r.send("/local"); got.outcome != "done" || !slices.Equal(r.pids("pricing"), before) {
		t.Errorf("afterwards: %+v from the processes %v, which were %v", got, r.pids("pricing"), before)
	}
}

func TestSlowCallsAreNotTakenForHungOnes(t *testing.T) {
	t.Parallel()
	r := newSicklyRig(t)
	// Only one machine gets them, so the others would be free to take them over.
	gateway := r.Machines[0].Gateway
	for _, step := range []struct{ path, history string }{
		{"/sleep/2s", "/sleep/2s"}, {"/sleep/3s?stream", "/sleep/0s"}, {"/long/3s", "/long/0s"},
	} {
		for _, path := range []string{step.history, step.path} {
			var wg sync.WaitGroup
			for range 10 {
				wg.Go(func() {
					if got := send(gateway + path); got.outcome != "done" {
						t.Errorf("%s: %+v", path, got)
					}
				})
			}
			wg.Wait()
		}
	}
	if found := r.notices("calls_stalled", "calls_leaked", "calls_diverted", "calls_spinning"); len(found) > 0 {
		t.Errorf("the status says %+v", found)
	}
}

func TestProcessesThatLeakHandlersAreReplacedInTurn(t *testing.T) {
	t.Parallel()
	r := newSicklyRig(t)
	before := r.pids("shop")
	stopOther, stop := r.openLoop("/local", 20*time.Millisecond), r.openLoop("/leak", time.Millisecond)
	began := time.Now()
	want := 2
	if testing.Short() {
		want = 1
	}
	must.Eventually(t, "processes have been replaced", func() bool {
		now := r.pids("shop")
		if len(now) < len(before)-1 {
			t.Fatalf("only %v are left of %v", now, before)
		}
		return len(slices.DeleteFunc(now, func(pid int) bool { return slices.Contains(before, pid) })) >= want
	})
	all := stop()
	leaked, _, _ := failures(all, began)
	others, _, slowest := failures(stopOther(), began)
	t.Logf("after %v, %d of %d failed; other route: %d failed, slowest %v", time.Since(began), leaked, len(all), others, slowest)
	if others > 0 {
		t.Error("another route noticed")
	}
}

func TestRunawayRecursionAndAFailingJobAreNamed(t *testing.T) {
	t.Parallel()
	r := newSicklyRig(t)
	r.tell("all", "fail")
	got := r.send("/recurse")
	if cause := got.header.Get("Placewell-Cause") + got.body; got.outcome != "failed" || !strings.Contains(cause, "nested more than 1000 deep") {
		t.Errorf("a recursion through two processes: %+v", got)
	}
	must.Eventually(t, "the status shows the job", func() bool {
		return slices.ContainsFunc(r.notices("job_failing"), func(n notice.Notice) bool {
			return n.Module == "pricing" && n.Job == "reprice" && strings.Contains(n.Text, "told to fail")
		})
	})
	must.Eventually(t, "the leader's metrics show it", func() bool {
		response, err := client.Get("http://" + r.Managers[0].Metrics + "/metrics")
		must.Pass(t, err)
		defer response.Body.Close()
		return regexp.MustCompile(`placewell_fleet_conditions\{.*kind="job_failing".*\} [1-9]`).Match(must.Have(io.ReadAll(response.Body))(t))
	})
}

// A frozen planner stops no replica, so here every healthy process must outlast the sick one.
func TestOnlyTheProcessThatHangsIsStopped(t *testing.T) {
	t.Parallel()
	r := newSicklyRig(t)
	r.ok("freeze")
	must.Eventually(t, "the processes that only measured a module have gone", func() bool {
		s, unplanned := r.status(), 0
		for _, m := range s.Machines {
			unplanned += len(m.Processes)
		}
		for _, shape := range s.Shapes {
			unplanned -= shape.Replicas
		}
		return unplanned == 0
	})
	r.openLoop("/remote", 10*time.Millisecond)
	before, victim := r.replicas("tariffs"), must.Have(strconv.Atoi(r.send("/remote").body))(t)
	r.tell(victim, "deadlock")
	must.Eventually(t, "the process is replaced", func() bool {
		now := r.pids("tariffs")
		return len(now) >= len(before) && !slices.Contains(now, victim)
	})
	after := r.replicas("tariffs")
	for machine, pid := range before {
		if pid != victim && after[machine] != pid {
			t.Errorf("the healthy process on %s was stopped: the replicas were %v, and are %v", machine, before, after)
		}
	}
}
