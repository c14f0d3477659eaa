package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// reapIfInit returns at once unless this is process 1, as in a container. That inherits every orphan, and must reap
// them all, which would take from a node the exits of its own children. So it runs the command as a child, and only reaps.
func reapIfInit(*cobra.Command, []string) error {
	if os.Getpid() != 1 {
		return nil
	}
	binary, err := os.Executable()
	if err != nil {
		return fmt.Errorf("as process 1, it must start itself again: %w", err)
	}
	signals := make(chan os.Signal, 4)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT)
	// In a session of its own, the child gets a terminal's Ctrl-C only from here. A second signal would end it at once.
	child := &exec.Cmd{Path: binary, Args: os.Args, Stdout: os.Stdout, Stderr: os.Stderr, SysProcAttr: &syscall.SysProcAttr{Setsid: true}}
	if err := child.Start(); err != nil {
		return fmt.Errorf("as process 1, it must start itself again: %w", err)
	}
	go func() {
		for s := range signals {
			_ = child.Process.Signal(s) // It may have exited.
		}
	}()
	for {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, 0, nil); {
		case err != nil && !errors.Is(err, syscall.EINTR):
			return fmt.Errorf("waiting for its children: %w", err)
		case pid != child.Process.Pid:
		case status.Signaled():
			exitBySignal("the server was killed", status.Signal())
		default:
			os.Exit(status.ExitStatus())
		}
	}
}
