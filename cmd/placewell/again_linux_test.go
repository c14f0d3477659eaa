package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

const whichRun = "PLACEWELL_TEST_RUN"

// This runs after the command's own init. It keeps the first thread, so its goroutine has another.
func init() {
	switch os.Getenv(whichRun) {
	case "first":
		os.Setenv(whichRun, "second")
		go func() { panic(startAgain()) }()
		select {}
	case "second":
		fmt.Print(syscall.Signal(parentDeathSignal))
		os.Exit(0)
	}
}

func TestAServerThatStartsAgainStillEndsWithItsParent(t *testing.T) {
	t.Parallel()
	var said strings.Builder
	server := exec.CommandContext(t.Context(), must.Get(os.Executable()))
	server.Env, server.Stdout, server.Stderr = []string{whichRun + "=first"}, &said, &said
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must.Pass(t, local.Spawn(server))
	if err := server.Wait(); err != nil || said.String() != syscall.SIGKILL.String() {
		t.Errorf("its parent's death would send %q: %v", &said, err)
	}
}
