package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/trial/local"
)

// incidentBuilds holds, for each build of ./incident, a function that links it once.
var incidentBuilds sync.Map

// incident is a cluster on which that program serves.
type incident struct {
	understudy
	files string
}

func startIncident(t *testing.T, build string) incident {
	t.Parallel()
	c := incident{understudy{cluster: startEmpty(t, local.Options{Machines: 3})}, t.TempDir()}
	c.gateway = c.Machines[0].Gateway
	must.Eventually(t, "every machine is up", func() bool { return len(c.status().Machines) == len(c.Machines) })
	c.ok("freeze")
	c.ok(c.deploy(build, `key = "old"`)...)
	return c
}

// deploy returns the command that deploys a build. With no settings for front, it keeps the serving ones.
func (c incident) deploy(build, front string) []string {
	binary := filepath.Join(filepath.Dir(placewell), "incident-"+build)
	link, _ := incidentBuilds.LoadOrStore(build, sync.OnceValue(exec.Command("go", "build", "-ldflags", "-X main.build="+build, "-o", binary, "./incident").Run))
	must.Pass(c.t, link.(func() error)())
	command := []string{"deploy", binary, "--judge-for", "0"}
	if front == "" {
		return command
	}
	file := filepath.Join(c.t.TempDir(), "settings.toml")
	must.Pass(c.t, os.WriteFile(file, fmt.Appendf(nil, "[cache]\ndir = %[1]q\n[front]\ndir = %[1]q\n%s", c.files, front), 0o600))
	return append(command, "--config", file)
}

func (c incident) write(name, text string) {
	must.Pass(c.t, os.WriteFile(filepath.Join(c.files, name), []byte(text), 0o600))
}

// notes returns the processes that have made a note, once for each time.
func (c incident) notes(name string) []string {
	text, _ := os.ReadFile(filepath.Join(c.files, name))
	return strings.Fields(string(text))
}

// serves returns once a build answers.
func (c incident) serves(build string) {
	c.t.Helper()
	began := time.Now()
	must.Eventually(c.t, build+" serves", func() bool { return strings.HasPrefix(c.get("/who"), build+" ") })
	c.t.Logf("%s served after %v", build, time.Since(began).Round(time.Millisecond))
}

func TestAStandbyDoesNothingAndRemembersNothing(t *testing.T) {
	for _, build := range []string{"plain", "warm"} {
		t.Run(build, func(t *testing.T) {
			c := startIncident(t, build)
			expect(t, c.gateway+"/value?set=10", "10")
			c.ok(c.deploy("newer", "")...)
			must.Eventually(t, "every cache has closed, and was allowed to write", func() bool {
				consumers := slices.Compact(slices.Sorted(slices.Values(c.notes("consumed-1"))))
				return len(c.notes("closed-1")) >= len(consumers)
			})
			expect(t, c.gateway+"/value?set=20", "20")
			old, current := len(c.notes("consumed-1")), len(c.notes("consumed-2"))
			must.Eventually(t, "version 2 consumes", func() bool { return len(c.notes("consumed-2")) > current+100 })
			if now := len(c.notes("consumed-1")); now > old+len(c.Machines) { // Each may have been making its last note.
				t.Errorf("version 1 has consumed %d more messages", now-old)
			}

			standby := c.pids(1)
			rolledBack := make(chan string)
			go func() { stdout, _, _ := c.try("rollback"); rolledBack <- stdout }()
			c.serves(build)
			expect(t, c.gateway+"/value", "20")
			t.Log(<-rolledBack)
			must.Eventually(t, "version 3 consumes under its own number", func() bool { return len(c.notes("consumed-3")) > 0 })
			if adopted := len(standby) > 0 && slices.Equal(c.pids(3), standby); adopted != (build == "warm") {
				t.Errorf("the standby was %v, and version 3 is %v", standby, c.pids(3))
			}
			if once := c.notes("once"); len(slices.Compact(slices.Sorted(slices.Values(once)))) != len(once) {
				t.Errorf("background work was repeated in one of the processes %v", once)
			}
		})
	}
}

func TestARollbackKeepsARotatedKeyAndCanBeUndone(t *testing.T) {
	c := startIncident(t, "warm")
	c.ok(c.deploy("newer", `key = "rotated"`)...)
	const says = "settings: does not restore front.key"
	contains(t, c.ok("rollback", "--dry-run"), says)
	said := c.ok("rollback")
	contains(t, said, "version 3 restores the build of version 1", says, "to undo it: placewell rollback 2")
	if t.Log(said); strings.Contains(said+c.ok("history"), "rotated") {
		t.Error("a setting's value is shown")
	}
	contains(t, c.ok("rollback", "1"), "nothing new to do")
	expect(t, c.gateway+"/who", "warm rotated")

	contains(t, c.ok("rollback", "2"), "settings: no change")
	expect(t, c.gateway+"/who", "newer rotated")
	c.ok("rollback", "1")
	c.ok(c.deploy("plain", "")...)
	expect(t, c.gateway+"/who", "plain rotated")
	contains(t, c.ok("rollback", "1", "--with-settings"), "settings: changes front.key")
	expect(t, c.gateway+"/who", "warm old")

	c.ok(c.deploy("newer", "key = \"rotated\"\nfuzzy = true")...)
	contains(t, c.fails("rollback"), "front.key may be a key that you have revoked", "--with-settings")
}

func TestOneModulesOutageDoesNotBlockARollback(t *testing.T) {
	for _, way := range []struct {
		database string
		hotfix   bool
	}{{"down", true}, {"down", false}, {"hangs", true}} {
		t.Run(fmt.Sprint(way), func(t *testing.T) {
			c := startIncident(t, "warm")
			c.ok(c.deploy("newer", "")...)
			c.write("database", way.database)
			if way.hotfix {
				contains(t, c.fails(append(c.deploy("plain", ""), "--patience", "3s")...), "dropped")
			}
			said := c.ok("rollback")
			t.Log(said)
			contains(t, said, "module cache does not open")
			for _, m := range c.Machines {
				expect(t, m.Gateway+"/who", "warm old")
			}
			contains(t, c.ok("status"), "module cache does not open")
			must.Eventually(t, "it has a notice", func() bool { return c.status().noticed("module_down", "cache") })
			c.write("database", "")
			must.Eventually(t, "the module is back", func() bool { return c.get("/value?set=5") == "5" })
			var shown string
			must.Eventually(t, "every notice has gone", func() bool {
				// A host that is short of CPU moves the shard's lead about, and the store rightly says so.
				left := slices.DeleteFunc(c.status().Notices, func(n notice.Notice) bool {
					return n.Kind == "shard_leader_changed" || n.Kind == "store_needs_hosts"
				})
				if text := fmt.Sprintf("%+v", left); text != shown {
					shown = text
					t.Log("the notices are", text)
				}
				return len(left) == 0
			})
		})
	}
}

func TestARollbackAndItsFixWaitForNoOlderRequest(t *testing.T) {
	c := startIncident(t, "plain")
	long := make(chan answer, 1)
	go func() { long <- send(fresh, http.MethodGet, c.gateway+"/who?after=go") }()
	must.Eventually(t, "the long request has begun", func() bool { return len(c.notes("waiting")) > 0 })
	background(t, c.command(t.Context(), c.deploy("newer", "")...))
	c.serves("newer")
	background(t, c.command(t.Context(), c.deploy("warm", "")...))
	must.Eventually(t, "the queued deploy says what it waits for", func() bool {
		return strings.Contains(c.ok("history"), "waiting for version 2, which is draining: version 1 has requests in flight")
	})

	background(t, c.command(t.Context(), "rollback"))
	c.serves("plain")
	background(t, c.command(t.Context(), append(c.deploy("warm", ""), "--again")...))
	c.serves("warm")
	c.write("go", "")
	if a := <-long; a.body != "plain old" || a.version != 1 {
		t.Errorf("the request of version 1 gave %v, from version %d", a, a.version)
	}
	must.Eventually(t, "the older versions are gone", func() bool { return len(c.pids(1))+len(c.pids(2))+len(c.pids(4)) == 0 })
}

func TestARepeatedRollbackDropsADeploy(t *testing.T) {
	c := startIncident(t, "plain")
	c.ok(c.deploy("newer", "")...)
	c.ok("rollback")
	c.write("database", "hangs")
	background(t, c.command(t.Context(), c.deploy("warm", "")...))
	must.Eventually(t, "version 4 is starting", func() bool { return len(c.pids(4)) > 0 })
	contains(t, c.ok("rollback"), "nothing new to do: version 3", "it drops version 4")
	if r := c.history()[3]; r.State != "dropped" {
		t.Errorf("version 4 is %+v", r)
	}
}

// The deploy reads its settings from a pipe, which holds it up as a slow build or upload would.
func TestARollbackDropsADeployThatHasNotArrived(t *testing.T) {
	c := startIncident(t, "plain")
	c.ok(c.deploy("newer", "")...)
	deploy := c.deploy("warm", `key = "old"`)
	file := deploy[len(deploy)-1]
	settings := must.Have(os.ReadFile(file))(t)
	slow := filepath.Join(t.TempDir(), "settings.toml")
	must.Pass(t, syscall.Mkfifo(slow, 0o600))
	said := make(chan string, 1)
	go func() {
		_, stderr, err := c.try(append(slices.Clone(deploy[:len(deploy)-1]), slow)...)
		said <- fmt.Sprint(err, ": ", stderr)
	}()
	var pipe *os.File
	must.Eventually(t, "the deploy reads its settings", func() bool {
		pipe, _ = os.OpenFile(slow, os.O_WRONLY|syscall.O_NONBLOCK, 0) // It fails until there is a reader.
		return pipe != nil
	})

	c.ok("rollback")
	must.Have(pipe.Write(settings))(t)
	must.Pass(t, pipe.Close())
	contains(t, <-said, "exit status 1", "version 4 was dropped: overtaken by a rollback, version 3")
	expect(t, c.gateway+"/who", "plain old")

	c.ok(deploy...)
	expect(t, c.gateway+"/who", "warm old")
}

// The fix's patience is a third of the time that a process has to close.
func TestStuckBackgroundWorkDoesNotHoldUpTheFix(t *testing.T) {
	c := startIncident(t, "plain")
	c.ok(c.deploy("stuck", "")...)
	background(t, c.command(t.Context(), "rollback"))
	c.serves("plain")
	background(t, c.command(t.Context(), append(c.deploy("newer", ""), "--patience", "30s")...))
	c.serves("newer")
	if len(c.pids(2)) == 0 {
		t.Error("version 2 was not stuck, or was not given its time to close")
	}
}
