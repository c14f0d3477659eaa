package control

import (
	"math"
	"testing"
)

func TestABucketEndsAtItsBound(t *testing.T) {
	for bucket := range LatencyBuckets - 1 {
		bound := LatencyBound(bucket)
		if at, after := LatencyBucket(bound), LatencyBucket(bound+1); at != bucket || after != bucket+1 {
			t.Errorf("%v ends bucket %d, but is in %d, and is followed by %d", bound, bucket, at, after)
		}
	}
	if LatencyBucket(-1) != 0 || LatencyBucket(math.MaxInt64) != LatencyBuckets-1 {
		t.Error("the first and last buckets are bounded")
	}
}
