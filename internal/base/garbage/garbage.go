// Package garbage keeps a process's garbage in a small part of its memory.
//
// Go lets garbage grow as large as the live heap, since a collection is taken to
// cost in proportion to that. But it costs in proportion to what holds pointers,
// and modules often hold large tables that have none. Room beyond that buys nothing,
// and each of its pages is a fault in some request when it is first used.
package garbage

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/placewell/placewell/internal/base/processor"
	"github.com/placewell/placewell/internal/base/sleep"
)

const (
	// roomPerCore is the least room that is left for garbage, unless Go would leave less.
	roomPerCore = 32 << 20
	// storeCores is how many cores' room a store server gets at most.
	storeCores = 2
	// mostTouched bounds Touch where the operator has allowed very much garbage.
	mostTouched    = 256 << 20
	defaultPercent = 100
	// Touch makes touchStep bytes at a time, and then rests restPerWork times as long as that took.
	touchStep, restPerWork = 512 << 10, 20
	longestRest            = 100 * time.Millisecond
)

// A Pacer is told of each step by which the heap is about to grow, or has just shrunk if the bytes
// are negative. It returns when the process may go on, or ctx ends.
type Pacer func(ctx context.Context, bytes int64)

func read(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// Limit adjusts GOGC after each collection, unless the operator or the program sets it.
func Limit() { limit(math.MaxInt) }

// LimitStore is Limit for a store server, whose memory is sized without regard to its cores.
func LimitStore() { limit(storeCores) }

func limit(mostCores int) {
	if os.Getenv("GOGC") == "" {
		adjust(defaultPercent, mostCores)
	}
}

func adjust(current uint64, mostCores int) {
	if read("/gc/gogc:percent") != current {
		return
	}
	// A change stops the world, so small ones are not made.
	wanted := percent(read("/gc/heap/live:bytes"), read("/gc/scan/total:bytes"), min(processor.Allowed(), mostCores))
	if wanted > current || 3*wanted < 2*current {
		current = withMargin(wanted)
		debug.SetGCPercent(int(current))
	}
	// A pointer keeps the object from sharing a block with others that live on.
	runtime.AddCleanup(new(*byte), func(current uint64) { adjust(current, mostCores) }, current)
}

func withMargin(percent uint64) uint64 { return min(percent+percent/4, defaultPercent) }

// percent leaves room for twice what must be scanned, so that the collector's
// share of the CPU stays below what Go accepts for a heap of pointers.
func percent(live, scanned uint64, cores int) uint64 {
	room := max(uint64(cores)*roomPerCore, 2*scanned)
	return min(1+100*room/max(live, 1), defaultPercent)
}

// Touch makes garbage until it has been collected once, so that the first requests
// find pages that the kernel, and any hypervisor, have already supplied. It takes
// small steps, since no priority hides a page fault from the requests of others.
func Touch(ctx context.Context) {
	const cycles = "/gc/cycles/total:gc-cycles"
	runtime.GC()
	before := read(cycles)
	for made := 0; made < mostTouched && read(cycles) == before; made += touchStep {
		began := time.Now()
		memory := make([]byte, touchStep)
		for i := 0; i < len(memory); i += os.Getpagesize() {
			memory[i] = 1
		}
		if !sleep.For(ctx, min(restPerWork*time.Since(began), longestRest)) {
			return
		}
	}
}
