//go:build cgo

package main

import (
	"os"
	"syscall"
)

// arenaLimit is the variable that bounds the arenas of glibc's allocator. Pebble keeps its cache there,
// and with an arena for each thread the allocator holds up to three times the cache's size.
const arenaLimit = "MALLOC_ARENA_MAX"

// glibc reads the variable only as a process starts, so a store server that lacks it starts again with it.
// An init function runs on the first thread, which alone has the signal that the parent's death is to send.
func init() {
	if len(os.Args) < 2 || os.Args[1] != "store" {
		return
	}
	if _, given := os.LookupEnv(arenaLimit); given {
		return
	}
	if binary, err := os.Executable(); err == nil {
		_ = syscall.Exec(binary, os.Args, append(os.Environ(), arenaLimit+"=1")) // The server works without, on more memory.
	}
}
