package agent

import (
	"context"
	"time"
)

// SampleFirstRuns makes the first run of each method its first sample.
func (a *Agent) SampleFirstRuns() { a.graph.FirstWithin = 1 }

// AwaitsWork returns the count of the tasks, calls and writes that a drain would wait for.
func (a *Agent) AwaitsWork() int64 { return a.workload.count.Load() }

// MostRoom is mostRoom, and BufferSizeAfter the size of a method's buffers after some messages.
const MostRoom = mostRoom

func BufferSizeAfter(messages ...[]byte) int {
	var hint bufferSizeHint
	for _, message := range messages {
		hint.note(message)
	}
	return int(hint.size.Load())
}

// Tick takes one census, as if elapsed had passed since the last.
func (w *Watchdog) Tick(ctx context.Context, elapsed time.Duration) { w.tick(ctx, elapsed) }
