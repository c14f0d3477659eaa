package cores

import (
	"os"

	"golang.org/x/sys/unix"
)

// Read returns the ticks so far, or none if the system does not tell.
func Read() Ticks {
	var ours unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &ours) != nil {
		return Ticks{}
	}
	return parse(stat, ours.IsSet)
}
