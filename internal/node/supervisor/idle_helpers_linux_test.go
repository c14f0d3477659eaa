package supervisor

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/need"
)

// unmarkedHelper resets the mark's limit, as su does, and prints its process ID.
const unmarkedHelper = `prlimit --locks=unlimited sh -c 'echo $$; exec sleep 100 >/dev/null'`

// startIdleHelper has a process in the idle class run a script, which must print the ID of a helper.
func startIdleHelper(t *testing.T, script string) (p *process, helper int) {
	p = &process{incarnation: rand.Uint64(), cmd: exec.Command("sh", "-c", "read go\n"+script+"\nread end")}
	input, output := must.Get(p.cmd.StdinPipe()), must.Get(p.cmd.StdoutPipe())
	must.Pass(t, p.cmd.Start())
	p.mark()
	p.setIdle(true)
	must.Get(fmt.Fprintln(input))
	must.Get(fmt.Fscan(output, &helper))
	t.Cleanup(func() {
		must.Pass(t, syscall.Kill(helper, syscall.SIGKILL))
		must.Get(fmt.Fprintln(input))
		must.Pass(t, p.cmd.Wait())
	})
	if !inClass(helper, unix.SCHED_IDLE) {
		t.Fatal("the helper has not inherited the idle class")
	}
	return p, helper
}

func TestAHelperWhoseLimitsWereResetLeavesTheIdleClass(t *testing.T) {
	needIdleClass(t)
	t.Parallel()
	p, helper := startIdleHelper(t, "(setsid "+unmarkedHelper+"; true) &")
	p.setIdle(false)
	if !inClass(helper, unix.SCHED_NORMAL) {
		t.Error("the helper of a version that serves is still in the idle class")
	}
}

func TestADaemonWhoseLimitsWereResetLeavesTheIdleClass(t *testing.T) {
	needIdleClass(t)
	t.Parallel()
	const script = "echo $(setsid " + unmarkedHelper + " &)"
	p, daemon := startIdleHelper(t, script)
	_, hostsOwn := startIdleHelper(t, script)
	setSlack(t, hostsOwn, fmt.Sprint(usualSlack))
	p.setIdle(false)
	if !inClass(daemon, unix.SCHED_NORMAL) {
		t.Error("the daemon of a version that serves is still in the idle class")
	}
	if !inClass(hostsOwn, unix.SCHED_IDLE) {
		t.Error("a job with no mark was taken out of the idle class")
	}
}

func TestANewNodeReleasesWhatOnlyADeadOneLeftInTheIdleClass(t *testing.T) {
	needIdleClass(t)
	t.Parallel()
	const script = "sleep 100 & echo $!"
	const deadNode = math.MaxInt32 // Linux gives no process so high an ID.
	_, ofLiving := startIdleHelper(t, script)
	_, orphan := startIdleHelper(t, script)
	must.Pass(t, unix.Prlimit(orphan, markLimit, &unix.Rlimit{Cur: deadNode << 32, Max: unix.RLIM_INFINITY}, nil))
	must.Get(OpenLocks(t.TempDir(), t.Name())).Close()
	if !inClass(orphan, unix.SCHED_NORMAL) {
		t.Error("a dead node's program is still in the idle class")
	}
	if !inClass(ofLiving, unix.SCHED_IDLE) {
		t.Error("a living node's program was taken out of the idle class")
	}
}

func setSlack(t *testing.T, pid int, slack string) {
	if err := os.WriteFile(slackFile(pid), []byte(slack), 0); err != nil {
		need.Missing(t, "marking such a daemon takes CAP_SYS_NICE:", err)
	}
}

// It runs alone, since another test's process may have the same short mark.
func TestANewNodeReleasesADeadOnesDaemonWhoseLimitsWereReset(t *testing.T) {
	needIdleClass(t)
	p, daemon := startIdleHelper(t, "echo $(setsid "+unmarkedHelper+" &)")
	setSlack(t, daemon, (p.classMark() + 1).slack()) // as if the process that marked it had gone
	must.Get(OpenLocks(t.TempDir(), t.Name())).Close()
	must.Eventually(t, "the daemon has left the idle class", func() bool { return inClass(daemon, unix.SCHED_NORMAL) })
}

func TestANodeThatCouldLoseADaemonDoesNotUseTheIdleClass(t *testing.T) {
	t.Parallel()
	runtime.LockOSThread() // The thread gives up its capabilities, and ends with the test.
	var none [2]unix.CapUserData
	must.Pass(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]))
	if must.Get(unix.PrctlRetInt(unix.PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0)) == 0 && reachesDescendants() {
		t.Error("it would use the class, though its programs can run su")
	}
	must.Pass(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if !reachesDescendants() {
		t.Error("it would not use the class under the shipped unit")
	}
}
