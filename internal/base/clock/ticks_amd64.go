package clock

import (
	"os"
	"slices"
	"strings"
)

// The kernel offers the time-stamp counter as a clock only while the counter is
// steady and agrees across cores. A virtual machine may prefer another all the same.
var steadyCounter = func() bool {
	sources, _ := os.ReadFile("/sys/devices/system/clocksource/clocksource0/available_clocksource")
	return slices.Contains(strings.Fields(string(sources)), "tsc")
}()

// ticks reads the counter if it is steady, and otherwise is monotonic.
func ticks() uint64

func monotonic() uint64 { return uint64(nanotime()) }
