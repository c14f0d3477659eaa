package overload

import (
	"testing"
	"time"
)

// The rate and the queue both grow so gently that the line takes them for usual.
func TestAThrottledLineRemembersWhatWasUsual(t *testing.T) {
	var (
		now     = origin
		gate    Gate
		limiter Limiter
	)
	run := func(span time.Duration, rate int, queued time.Duration, throttled bool) (tooMany, tooFew bool) {
		for end := now.Add(span); now < end; now = now.Add(time.Second / time.Duration(rate)) {
			ticket := &Ticket{Priority: Sheddable}
			if !limiter.Enter(now, ticket, &gate) {
				t.Fatal("a request had to wait")
			}
			if throttled {
				tooMany, tooFew = limiter.Throttled(now)
			}
			limiter.Observe(now, ticket, queued, timeout)
			limiter.Leave(now, ticket)
		}
		return tooMany, tooFew
	}
	run(10*time.Second, 100, time.Millisecond, false)
	for _, step := range []struct {
		rate            int
		queued          time.Duration
		tooMany, tooFew bool
	}{
		{300, time.Millisecond, false, false},
		{300, 4 * time.Millisecond, true, false},
		{100, 4 * time.Millisecond, false, false}, // or a throttle could outlast its crowd
		{50, time.Millisecond, false, true},
	} {
		if tooMany, tooFew := run(10*time.Second, step.rate, step.queued, true); tooMany != step.tooMany || tooFew != step.tooFew {
			t.Errorf("%d a second that queue for %v are too many: %v, and too few: %v", step.rate, step.queued, tooMany, tooFew)
		}
	}
}
