package control

import "fmt"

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
