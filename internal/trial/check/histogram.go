package check

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Histogram counts durations in buckets that are half a percent wide.
type Histogram map[int16]int64

const (
	bucketsPerE = 200
	// notDone is the bucket of requests that count as infinitely slow.
	notDone = math.MaxInt16
)

// Add counts a duration.
func (h Histogram) Add(d time.Duration) {
	h[int16(math.Round(math.Log(max(1, float64(d)/1e3))*bucketsPerE))]++
}

// Merge adds other's counts.
func (h Histogram) Merge(other Histogram) {
	for bucket, n := range other {
		h[bucket] += n
	}
}

// Count is the number of durations, the infinite ones included.
func (h Histogram) Count() (total int64) {
	for _, n := range h {
		total += n
	}
	return total
}

// NotDone is the number of infinite durations.
func (h Histogram) NotDone() int64 { return h[notDone] }

// Quantile returns the least duration, in milliseconds, that covers a share q of
// them. It may be infinite, and is NaN if there are none.
func (h Histogram) Quantile(q float64) float64 {
	left := int64(math.Ceil(q * float64(h.Count())))
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if left -= h[bucket]; left <= 0 {
			if bucket == notDone {
				return math.Inf(1)
			}
			return math.Exp(float64(bucket)/bucketsPerE) / 1e3
		}
	}
	return math.NaN()
}
