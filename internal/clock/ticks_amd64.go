package clock

import "os"

// The kernel picks the time-stamp counter as its clock only if the counter is
// steady and agrees across cores.
var steadyCounter = func() bool {
	source, _ := os.ReadFile("/sys/devices/system/clocksource/clocksource0/current_clocksource")
	return string(source) == "tsc\n"
}()

func ticks() uint64 {
	if steadyCounter {
		return rdtsc()
	}
	return uint64(nanotime())
}

func rdtsc() uint64
