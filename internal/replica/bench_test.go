package replica

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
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

// BenchmarkFailover times from a fault of the leader to the next commit.
func BenchmarkFailover(b *testing.B) {
	for name, fault := range map[string]func(*cluster, *member) (undo func()){
		"shutdown": func(c *cluster, m *member) func() {
			closed := make(chan error)
			go func() { closed <- m.Close() }()
			return func() { must.Pass(c, <-closed) }
		},
		"killed": func(_ *cluster, m *member) func() { m.stop(errClosed); return func() {} },
		"frozen": func(_ *cluster, m *member) func() { m.mu.Lock(); return m.mu.Unlock },
		"stalled": func(_ *cluster, m *member) func() {
			m.stall.Lock()
			_, _ = m.Submit(Proposal{Command: command(0)})
			return m.stall.Unlock
		},
	} {
		b.Run(name, func(b *testing.B) {
			var times []time.Duration
			for range b.N {
				c := newGroup(b, 3, nil)
				c.write(0, 100)
				leader, all := c.leader(), c.members
				c.members = c.others(leader)
				start := time.Now()
				undo := fault(c, leader)
				c.write(100, 101)
				times = append(times, time.Since(start))
				undo()
				c.crash(all...)
			}
			slices.Sort(times)
			b.ReportMetric(times[len(times)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(times[len(times)-1].Seconds()*1000, "max-ms")
		})
	}
}

// BenchmarkCatchUp times how long an empty replica takes to be trusted, when the
// state is 256 MiB of random bytes.
func BenchmarkCatchUp(b *testing.B) {
	const size, value = 256 << 20, 1 << 10
	c := newGroup(b, 3, onRealDisk(b))
	random := rand.NewChaCha8([32]byte{})
	for i := range size / value {
		command := append(fmt.Appendf(nil, "%08d=", i), make([]byte, value)...)
		_, _ = random.Read(command[9:])
		p, err := c.leader().Submit(Proposal{Command: command})
		if must.Pass(b, err); i%1024 == 1023 {
			_, err = p.Wait(c.ctx)
			must.Pass(b, err)
		}
	}
	b.SetBytes(size)
	for b.Loop() {
		m := c.others(c.leader())[0]
		dir := m.config.Dir
		c.stop(m)
		must.Pass(b, os.RemoveAll(dir))
		c.start(m)
		c.awaitTrust()
	}
}
