package traffic

import "golang.org/x/sys/unix"

func threadID() int64 { return int64(unix.Gettid()) }

// threadWaits counts the times that the calling thread has slept.
func threadWaits() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &usage) // fails only for a bad argument
	return int64(usage.Nvcsw)                      //nolint:unconvert // it has 32 bits on some processors
}
