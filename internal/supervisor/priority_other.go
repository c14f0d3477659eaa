//go:build !linux

package supervisor

import "syscall"

// A node runs only on Linux. These let the command be built for an operator's Mac.

func continueIfOrphaned(*syscall.SysProcAttr) {}

func (*process) setExpendable(bool) {}

func (*process) yield() {}
