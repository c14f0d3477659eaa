package judge

import (
	"fmt"
	"math"
)

// atLeast bounds the chance of k or more events in n trials, each of which has chance p.
// It is the Chernoff bound, which is never too low, and is exact if k is n.
func atLeast(k, n uint64, p float64) float64 {
	seen := min(share(k, n), 1)
	if seen <= p {
		return 1
	}
	divergence := seen * math.Log(seen/p)
	if seen < 1 {
		divergence += (1 - seen) * math.Log((1-seen)/(1-p))
	}
	return math.Exp(-float64(n) * divergence)
}

func share(part, whole uint64) float64 { return float64(part) / float64(max(whole, 1)) }

func percent(share float64) string { return fmt.Sprintf("%.3g%%", 100*share) }
