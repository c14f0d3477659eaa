//go:build !linux

package supervisor

import (
	"os"
	"syscall"
	"time"
)

// A node runs only on Linux. These let the command be built for an operator's Mac.

func continueIfOrphaned(*syscall.SysProcAttr) {}

func (*process) setExpendable(bool) {}

func (*process) mark() {}

func (*process) setIdle(bool) {}

func releaseOrphans() {}

func canLeaveIdle() bool { return false }

func setAlarm(int, time.Duration) (stop func()) { return nil }

func awaitExit(int) {}

func cpuOf(int) time.Duration { return 0 }

func privateMemory(*os.File) int64 { return 0 }
