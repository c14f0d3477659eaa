package control

import (
	"math"
	"math/bits"
	"time"
)

const (
	latencyBase        = 100 * time.Microsecond
	bucketsPerDoubling = 3
	// LatencyBuckets is the number of buckets. The last has no upper bound.
	LatencyBuckets = 60
)

// LatencyBucket returns the bucket in which a request that took d is counted.
func LatencyBucket(d time.Duration) int {
	doublings := bits.Len64(uint64(max(d, latencyBase)/latencyBase)) - 1
	bucket := min(doublings*bucketsPerDoubling, LatencyBuckets-1)
	for bucket < LatencyBuckets-1 && d > latencyBounds[bucket] {
		bucket++
	}
	return bucket
}

var latencyBounds = func() (bounds [LatencyBuckets]time.Duration) {
	for bucket := range bounds {
		bounds[bucket] = LatencyBound(bucket)
	}
	return bounds
}()

// LatencyBound returns the longest latency that falls in a bucket.
func LatencyBound(bucket int) time.Duration {
	return time.Duration(float64(latencyBase) * math.Exp2(float64(bucket)/bucketsPerDoubling))
}

// LatencyQuantile returns the bound of the bucket that holds a quantile, or 0 if nothing was counted.
func LatencyQuantile(buckets []uint64, q float64) time.Duration {
	var total, seen uint64
	for _, n := range buckets {
		total += n
	}
	for bucket, n := range buckets {
		if seen += n; n > 0 && float64(seen) >= math.Ceil(q*float64(total)) {
			return LatencyBound(bucket)
		}
	}
	return 0
}
