package sleep

import "time"

// A Backoff gives the pauses between attempts: First, and then twice the pause
// before, up to Longest. The caller sleeps, and adds jitter if it has rivals.
type Backoff struct {
	First, Longest time.Duration

	next time.Duration // any value below First stands for First
}

// Next returns the pause before the next attempt.
func (b *Backoff) Next() time.Duration {
	pause := max(b.next, b.First)
	b.next = min(2*pause, b.Longest)
	return pause
}

// Shorten makes the next pause at most limit, or First if that is longer. Later pauses double from there.
func (b *Backoff) Shorten(limit time.Duration) { b.next = min(b.next, limit) }

// Reset makes the next pause First again.
func (b *Backoff) Reset() { b.Shorten(0) }
