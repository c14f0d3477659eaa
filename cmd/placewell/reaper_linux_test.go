package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/need"
)

func TestProcessOneReapsOrphansAndPassesOnSignals(t *testing.T) {
	const inside, status = "PLACEWELL_TEST_AS_INIT", 7
	if os.Getenv(inside) != "" {
		must.Pass(t, reapIfInit(nil, nil))
		stop := make(chan os.Signal, 1)
		signal.Notify(stop, syscall.SIGTERM)
		printed := must.Get(exec.Command("sh", "-c", "sleep 0.1 & echo $!").Output())
		orphan := must.Get(strconv.Atoi(strings.TrimSpace(string(printed))))
		must.Eventually(t, "the orphan is reaped", func() bool { return syscall.Kill(orphan, 0) != nil })
		fmt.Println("reaped")
		<-stop
		os.Exit(status)
	}
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), must.Get(os.Executable()), "-test.run", t.Name())
	cmd.Env = append(os.Environ(), inside+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWPID,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
	}
	output := must.Get(cmd.StdoutPipe())
	if err := cmd.Start(); err != nil {
		need.Missing(t, "this test needs user namespaces:", err)
	}
	if line, err := bufio.NewReader(output).ReadString('\n'); line != "reaped\n" {
		t.Errorf("it said %q, %v", line, err)
	}
	must.Pass(t, cmd.Process.Signal(syscall.SIGTERM))
	if err := cmd.Wait(); cmd.ProcessState.ExitCode() != status {
		t.Errorf("it ended with %v", err)
	}
}
