package judge

import "math"

// sample sums up one number for each of n requests.
type sample struct{ n, sum, squares float64 }

// count returns the sample in which k of the requests count as 1, and the others as 0.
func count(r Requests, k uint64) sample { return sample{float64(r.arrived()), float64(k), float64(k)} }

func (s sample) plus(other sample) sample {
	return sample{s.n + other.n, s.sum + other.sum, s.squares + other.squares}
}

func (s sample) minus(part sample) sample {
	return sample{max(s.n-part.n, 0), max(s.sum-part.sum, 0), max(s.squares-part.squares, 0)}
}

func (s sample) mean() float64 { return ratio(s.sum, s.n) }

func (s sample) deviation() float64 {
	return math.Sqrt(max(ratio(s.squares, s.n)-s.mean()*s.mean(), 0))
}

// uncertainty is the standard error of the mean.
func (s sample) uncertainty() float64 { return s.deviation() / math.Sqrt(max(s.n-1, 1)) }

func ratio(part, whole float64) float64 {
	if whole <= 0 {
		return 0
	}
	return part / whole
}

// binomial bounds the chance that a share of events lies as far from p as the sample's does, on its
// side. It is the Chernoff bound, which is never too low, and is exact if all or none were events.
func binomial(s sample, p float64) float64 {
	seen, divergence := min(s.mean(), 1), 0.0
	if seen > 0 {
		divergence += seen * math.Log(seen/p)
	}
	if seen < 1 {
		divergence += (1 - seen) * math.Log((1-seen)/(1-p))
	}
	return math.Exp(-s.n * divergence)
}

// normal is binomial for a mean of times. A few equal times say little, so no sample counts for more
// than one in which every request fell on the same side of a value that a tenth of them do.
func normal(s sample, mean float64) float64 {
	z := math.Abs(s.mean()-mean) / (s.uncertainty() + 1e-9)
	return max(math.Exp(-z*z/2), math.Pow(0.1, s.n))
}
