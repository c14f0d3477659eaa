package control

import (
	"fmt"
	"math/bits"
	"time"
)

const (
	// Ages is the number of periods in which a version's runs are counted.
	Ages = 8
	// firstAge is the length of the first period. Each later one ends twice as late, and the last never.
	firstAge = 250 * time.Millisecond
)

// Age returns the period of a request that was admitted d after its gateway's first of the version.
func Age(d time.Duration) int { return min(bits.Len64(uint64(max(d, 0)/firstAge)), Ages-1) }

// Runs counts, by Age, the requests that say something about a version's code. That leaves
// out refusals, replays, and requests whose client left.
type Runs struct {
	All [Ages]uint64
	// Errors counts those that had a 5xx answer, or whose outcome was failed or unknown.
	Errors [Ages]uint64
}

// Statuses counts responses by the first digit of their status, from 1 to 5.
type Statuses [5]uint64

// Count adds a response. A status above 599 counts as 5xx.
func (s *Statuses) Count(status int) {
	if status >= 100 {
		s[min(status/100, len(s))-1]++
	}
}

// Add adds other's counts.
func (s *Statuses) Add(other Statuses) {
	for i, n := range other {
		s[i] += n
	}
}

// ByClass returns the counts that are not 0, under names such as "5xx".
func (s Statuses) ByClass() map[string]uint64 {
	classes := map[string]uint64{}
	for i, n := range s {
		if n > 0 {
			classes[fmt.Sprintf("%dxx", i+1)] = n
		}
	}
	return classes
}
