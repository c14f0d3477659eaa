package sleep

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

func TestAPauseDoesNotUseUpTimeAwake(t *testing.T) {
	const limit, role = 4 * awakeStep, "SLEEP_TEST_CHILD"
	if os.Getenv(role) != "" {
		time.AfterFunc(awakeStep/5, func() { _ = syscall.Kill(os.Getpid(), syscall.SIGSTOP) })
		<-AfterAwake(t.Context(), limit)
		syscall.Exit(0) // The race detector would add a second to any other exit.
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), role+"=1")
	must.Pass(t, child.Start())
	var status syscall.WaitStatus
	if must.Have(syscall.Wait4(child.Process.Pid, &status, syscall.WUNTRACED, nil))(t); !status.Stopped() {
		t.Fatalf("the child was not paused: %v", status)
	}
	time.Sleep(limit)
	resumed := time.Now()
	must.Pass(t, child.Process.Signal(syscall.SIGCONT))
	must.Pass(t, child.Wait())
	if left := time.Since(resumed); left < awakeStep {
		t.Errorf("after the pause it waited only %v", left)
	}
}
