package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

var buildFrail = sync.OnceValues(func() (string, error) {
	binary := filepath.Join(filepath.Dir(probe), "frail")
	return binary, exec.Command("go", "build", "-o", binary, "./frail").Run()
})

func startFrail(t *testing.T, options local.Options) cluster {
	c := startEmpty(t, options)
	must.Eventually(t, "every machine is up", func() bool { return len(c.status().Machines) == len(c.Machines) })
	c.ok("deploy", must.Have(buildFrail())(t))
	return c
}

// inTurn posts to each gateway in turn, with a pause after each answer, until stop is called.
func (c cluster) inTurn(path string, pause time.Duration, answered func(answer)) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for i := 0; sleep.For(ctx, pause); i++ {
			answered(send(fresh, http.MethodPost, c.Machines[i%len(c.Machines)].Gateway+path))
		}
	})
	stop = func() { cancel(); group.Wait() }
	c.t.Cleanup(stop)
	return stop
}

// insistOnHello fails the test if a request that needs only the sound modules fails before stop is called.
func (c cluster) insistOnHello() (stop func()) {
	return c.inTurn("/hello", 3*time.Millisecond, func(a answer) {
		if a.body != "hello world" {
			c.t.Errorf("%s: a route of other modules gave %v", time.Now().Format(time.TimeOnly), a)
		}
	})
}

func (s status) noticed(kind, module string) bool {
	return slices.ContainsFunc(s.Notices, func(n notice.Notice) bool { return n.Kind == kind && n.Module == module })
}

func (s status) processes() (all []admin.Process) {
	for _, m := range s.Machines {
		all = append(all, m.Processes...)
	}
	return all
}

func (s status) crashes() (n int) {
	for _, p := range s.processes() {
		n += p.Crashes
	}
	return n
}

// running counts the processes that run just those modules.
func (s status) running(modules ...string) int {
	return len(slices.DeleteFunc(s.processes(), func(p admin.Process) bool { return !slices.Equal(p.Modules, modules) }))
}

func TestModuleThatCrashesItsProcessGetsOneOfItsOwn(t *testing.T) {
	t.Parallel()
	for how, reason := range map[string]string{"panic": "panic: a bad report", "exit": "the crashes followed it"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			c := startFrail(t, local.Options{Machines: 2, Managers: 3})
			began := time.Now()
			stopCrashing := c.inTurn("/crash/"+how, 500*time.Millisecond, func(answer) {})
			must.Eventually(t, "only the culprit runs alone", func() bool {
				s := c.status()
				return s.noticed("module_isolated", "reports") && s.running("front", "greeter") == 2 && len(s.processes()) == 4
			})
			t.Logf("isolated after %v", time.Since(began))
			contains(t, c.ok("status"), "process of its own", reason)
			contains(t, c.ok("explain", "reports"), reason)

			stop := c.insistOnHello()
			crashes := c.status().crashes()
			must.Eventually(t, "it has crashed alone", func() bool { return c.status().crashes() >= crashes+2 })
			stop()
			stopCrashing()
			if how != "panic" {
				return
			}

			leader := c.status().Leader
			c.Managers[slices.IndexFunc(c.Managers, func(m *local.Member) bool { return m.Address == leader })].Kill()
			must.Eventually(t, "the next leader keeps it apart", func() bool {
				s := c.status()
				return s.Leader != leader && s.noticed("module_isolated", "reports") && s.running("reports") == 2
			})
			c.ok("deploy", must.Have(buildFrail())(t), "--again", "--judge-for", "0")
			must.Eventually(t, "the next version gets another chance", func() bool {
				s := c.status()
				return !s.noticed("module_isolated", "reports") && s.running("front", "greeter", "reports") == 2
			})
		})
	}
}

func TestReplicasThatLeakAreReplacedInTurn(t *testing.T) {
	t.Parallel()
	c := startFrail(t, local.Options{Machines: 2})
	defer c.insistOnHello()()
	var first []int
	must.Eventually(t, "both replicas run", func() bool {
		s := c.status()
		first = nil
		for _, p := range s.processes() {
			first = append(first, p.PID)
		}
		return s.running("front", "greeter", "reports") == 2 && len(first) == 2
	})
	// A gateway may pass a request on, so the request names the process. One may be replaced before its last step.
	const step, nearItsLimit = 20, 380
	held := 0
	growBoth := func(mib int) {
		for ; held < mib; held += step {
			for _, pid := range first {
				must.Eventually(t, "the replica has grown", func() bool {
					return held >= nearItsLimit && syscall.Kill(pid, 0) != nil || slices.ContainsFunc(c.Machines, func(machine *local.Member) bool {
						a := send(fresh, http.MethodPost, fmt.Sprint(machine.Gateway, "/grow/", held+step, "?process=", pid))
						if a.status != http.StatusOK {
							t.Fatal(a)
						}
						return a.body == fmt.Sprint(pid, held+step)
					})
				})
			}
		}
	}

	growBoth(120)
	must.Eventually(t, "the growth is seen, and planned for", func() bool {
		return c.status().noticed("module_grown", "reports") && asJSON[struct{ Memory int64 }](c.operator, "explain", "reports").Memory > 100<<20
	})
	if s := c.status(); s.Shapes[0].Memory < 100<<20 || s.noticed("process_replaced", "reports") {
		t.Errorf("while it fits its machines, the status is %+v", s.Status)
	}

	var answers atomic.Int64
	defer c.inTurn("/grow/0", 3*time.Millisecond, func(a answer) {
		if answers.Add(1); a.status != http.StatusOK {
			t.Errorf("the module itself gave %v", a)
		}
	})()
	growBoth(420)
	must.Eventually(t, "both are replaced", func() bool {
		s := c.status()
		serving := s.running("front", "greeter", "reports")
		if serving == 0 || s.crashes() > 0 {
			t.Fatalf("they were not replaced in turn: %+v", s.processes())
		}
		return serving == 2 && !slices.ContainsFunc(s.processes(), func(p admin.Process) bool { return slices.Contains(first, p.PID) })
	})
	contains(t, c.ok("status"), "was replaced: its memory has grown by")
	t.Logf("%d answers meanwhile\n%s", answers.Load(), c.ok("status"))
}

func TestALongRequestOutlivesTheReplacementOfItsOnlyReplica(t *testing.T) {
	t.Parallel()
	c := startFrail(t, local.Options{Machines: 1})
	gateway, file := c.Machines[0].Gateway, filepath.Join(t.TempDir(), "finish")
	first := c.status().processes()[0].PID
	long := make(chan answer, 1)
	go func() { long <- send(fresh, http.MethodPost, gateway+"/export/420?until="+url.QueryEscape(file)) }()
	must.Eventually(t, "a successor serves", func() bool {
		a := send(fresh, http.MethodPost, gateway+"/grow/0")
		return a.status == http.StatusOK && !strings.HasPrefix(a.body, fmt.Sprint(first, " "))
	})
	time.Sleep(12 * time.Second) // Its gateway keeps a dropped peer for 10 s.
	must.Pass(t, os.WriteFile(file, nil, 0o600))
	if a := <-long; a.status != http.StatusOK || a.body != fmt.Sprint(first, 420) {
		t.Errorf("the long request gave %v", a)
	}
	must.Eventually(t, "the replaced process exits", func() bool { return syscall.Kill(first, 0) != nil })
}
