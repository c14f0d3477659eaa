package growth

import (
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
)

// raceDetected reports whether the race detector is on. Its records are several times the heap's size.
var raceDetected = sync.OnceValue(func() bool {
	build, known := debug.ReadBuildInfo()
	return known && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
})

// foreignBytes returns the resident private memory that Go's runtime does not account for,
// such as that of C libraries. It is 0 on a system without Linux's /proc.
func foreignBytes() int64 {
	if raceDetected() {
		return 0
	}
	statm, _ := os.ReadFile("/proc/self/statm") // without it the scan finds nothing
	var size, resident, shared int64
	_, _ = fmt.Sscan(string(statm), &size, &resident, &shared)
	// What Go has released is not taken off, since a huge page may keep it resident.
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	metrics.Read(samples)
	return max(0, (resident-shared)*int64(os.Getpagesize())-int64(samples[0].Value.Uint64()))
}
