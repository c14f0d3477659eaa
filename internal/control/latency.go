package control

import (
	"math"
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
	doublings := math.Log2(float64(max(d, latencyBase)) / float64(latencyBase))
	return min(int(math.Ceil(doublings*bucketsPerDoubling)), LatencyBuckets-1)
}

// LatencyBound returns the longest latency that falls in a bucket.
func LatencyBound(bucket int) time.Duration {
	return time.Duration(float64(latencyBase) * math.Exp2(float64(bucket)/bucketsPerDoubling))
}
