package main

import (
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/need"
)

const asServer = "PLACEWELL_TEST_AS_SERVER"

// expectLastWords runs the test again as a process of its own, which must end by that signal and say so.
func expectLastWords(t *testing.T, attributes *syscall.SysProcAttr, s syscall.Signal, words string) {
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), must.Get(os.Executable()), "-test.run", t.Name(), "-test.timeout", "1m")
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), asServer+"=1"), attributes
	said, err := cmd.CombinedOutput()
	if cmd.Process == nil && attributes != nil {
		need.Missing(t, "this test needs user namespaces:", err)
	}
	if cmd.ProcessState.ExitCode() != 128+int(s) || !strings.Contains(string(said), words+" signal="+s.String()) {
		t.Errorf("it ended with %v, and said %q", err, said)
	}
}

func TestAServerSaysThatASecondSignalEndsIt(t *testing.T) {
	if os.Getenv(asServer) != "" {
		ctx, stop := signal.NotifyContext(t.Context(), syscall.SIGTERM)
		cmd := new(cobra.Command)
		cmd.SetContext(ctx)
		defer explainStop(cmd)()
		must.Pass(t, syscall.Kill(os.Getpid(), syscall.SIGTERM))
		<-ctx.Done()
		stop()
		must.Pass(t, syscall.Kill(os.Getpid(), syscall.SIGTERM))
		<-t.Context().Done()
	}
	expectLastWords(t, nil, syscall.SIGTERM, "exiting at once, on a second signal")
}

func TestProcessOneSaysWhatKilledItsServer(t *testing.T) {
	if os.Getenv(asServer) != "" {
		must.Pass(t, reapIfInit(nil, nil))
		must.Pass(t, syscall.Kill(os.Getpid(), syscall.SIGKILL))
	}
	asInit := &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWPID, UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
	}
	expectLastWords(t, asInit, syscall.SIGKILL, "the server was killed")
}
