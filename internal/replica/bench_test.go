package replica

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"
)

var (
	benchRate     = flag.Int("rate", 50_000, "writes a second")
	benchPipeline = flag.Int("pipeline", 0, "uncommitted batches at once, if not the default")
	benchEvery    = flag.Duration("round-every", 0, "time between rounds, if not the default")
)

func onRealDisk(b *testing.B) func(*Config) {
	root := b.TempDir()
	return func(c *Config) {
		c.Dir, c.FS, c.LogBytes, c.MemtableBytes = root+"/"+c.Address, nil, 0, 64<<20
		c.pipeline, c.roundEvery = *benchPipeline, *benchEvery
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSteadyLoad offers 200-byte writes to random keys, each as its own
// command, at a fixed rate, to three replicas in this process. Latency runs from
// when a write was due. Give the number of writes as in -benchtime 500000x.
func BenchmarkSteadyLoad(b *testing.B) {
	leader := newGroup(b, 3, onRealDisk(b)).leader()
	type sent struct {
		*Pending
		due time.Time
	}
	queue, latencies := make(chan sent, b.N), make([]time.Duration, 0, b.N)
	start, cpu := time.Now(), cpuTime()
	b.ResetTimer()
	go func() {
		defer close(queue)
		command := make([]byte, 217)
		for i := range b.N {
			due := start.Add(time.Duration(i) * time.Second / time.Duration(*benchRate))
			if wait := syscall.NsecToTimespec(int64(time.Until(due))); wait.Nano() > 0 {
				_ = syscall.Nanosleep(&wait, nil) // Go's own timers would send in bursts a millisecond apart
			}
			for at := 0; at+8 <= len(command); at += 8 {
				binary.LittleEndian.PutUint64(command[at:], rand.Uint64())
			}
			command[0], command[16] = 'k', '='
			p, err := leader.Submit(Proposal{Command: command})
			if err != nil {
				b.Error(err)
				return
			}
			queue <- sent{p, due}
		}
	}()
	for s := range queue {
		if _, err := s.Wait(b.Context()); err != nil && !b.Failed() {
			b.Error(err)
		}
		latencies = append(latencies, time.Since(s.due))
	}
	b.ReportMetric(float64(cpuTime()-cpu)/float64(time.Since(start)), "cores")
	slices.Sort(latencies)
	for name, q := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(latencies[int(q*float64(len(latencies)-1))].Seconds()*1000, name)
	}
}
