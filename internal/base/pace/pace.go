// Package pace spaces batches of work. A batch costs as much as dozens of its
// items, most of it in packets, syncs and wake-ups, so under load it pays to wait
// for more. A quiet system should not wait at all.
package pace

import "time"

// A Bucket allows one batch for each interval in the long run, and Burst at once
// after a quiet spell, so that a lone request's steps do not wait.
//
// A batch that did not wait empties the bucket but leaves no debt, so that a replica's
// writes, which skip its bucket, cannot hold up its reads for longer than one interval.
// The limiter of golang.org/x/time/rate cannot do that: Reserve runs up a debt without
// bound, and Allow takes nothing from a bucket with less than a whole token.
type Bucket struct {
	Every time.Duration
	Burst int

	full time.Time // when the whole burst will be allowed again
	lone int       // how many batches in a row have had no company
}

// Wait returns how long it is until the next batch may start, or else at most 0.
func (b *Bucket) Wait(now time.Time) time.Duration {
	return max(b.full.Sub(now), 0) - time.Duration(b.Burst-1)*b.Every
}

// Spend counts a batch. Those that did not wait never make the next wait for
// longer than one interval.
func (b *Bucket) Spend(now time.Time) {
	b.full = now.Add(min(max(b.full.Sub(now), 0)+b.Every, time.Duration(b.Burst)*b.Every))
}

// SpendUnlessLone is Spend, but a caller who is alone does not wait for company that will not come.
// Once Burst batches in a row have been lone, those that follow are free until one is not.
func (b *Bucket) SpendUnlessLone(now time.Time, lone bool) {
	if !lone {
		b.lone = 0
	} else if b.lone++; b.lone >= b.Burst {
		return
	}
	b.Spend(now)
}
