package budget

import (
	"testing"
	"time"
)

// Other programs keep the host busy, and the last requests that the machine had met long queues.
func TestAMachineWithNoRequestsIsNotOverloaded(t *testing.T) {
	p := policy{cores: 1, hostCores: 1, usualSpare: 1}
	pass := func(d time.Duration, s Sample) {
		const step = 100 * time.Millisecond
		for range d / step {
			p.observe(s, step, 0)
		}
	}
	if pass(time.Minute, Sample{Requests: 20, Queued: 10 * time.Second}); p.overloadedFor == 0 {
		t.Fatal("it was never overloaded")
	}
	if pass(quietTime+overloadHold, Sample{}); p.overloadedFor > 0 {
		t.Error("it is still overloaded")
	}
}
