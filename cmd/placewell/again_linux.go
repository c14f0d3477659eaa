package main

import (
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// parentDeathSignal is what the parent has asked its death to send, or 0. Only the first thread has it, and that one runs init.
var parentDeathSignal int32

func init() {
	_ = unix.Prctl(unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&parentDeathSignal)), 0, 0, 0) // fails only for a bad address
}

// startAgain replaces the process with a new run of its command. Only the calling thread outlives that, so it takes over the signal.
func startAgain() error {
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(parentDeathSignal), 0, 0, 0); err != nil {
		return err
	}
	// The link leads to this release even if the binary on the disk has been upgraded since.
	return unix.Exec("/proc/self/exe", os.Args, os.Environ())
}
