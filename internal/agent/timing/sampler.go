package timing

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
)

// samplesPerReport is about how many of a route's requests a process times between two reports.
const samplesPerReport = 2

// Sampler picks the requests of one route that are timed, and adds up their times. It picks
// every request of a rare route, and ever fewer of a busy one, so its cost does not grow with
// the load. Each sample counts for the requests that it was drawn from. The zero value is ready.
type Sampler struct {
	// mask is one less than the number of requests for each sample, which is a power of two.
	mask atomic.Uint32

	mu     sync.Mutex
	picked int // since the mask last changed
	sum    control.RouteTime
}

// Pick returns the weight of the next request, or 0 if it is not to be timed.
func (s *Sampler) Pick() (weight uint64) {
	mask := s.mask.Load()
	if rand.Uint32()&mask != 0 {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.picked++; s.picked > samplesPerReport {
		s.picked = 1
		s.mask.Store(mask<<1 | 1)
	}
	return uint64(mask) + 1
}

// Add counts a request that was picked.
func (s *Sampler) Add(parts []control.TimePart, weight uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sum.Samples++
	s.sum.Requests += weight
	for _, part := range parts {
		s.sum.Parts = control.AddTime(s.sum.Parts, part.Place, part.Time*time.Duration(weight))
	}
}

// Take returns what has been added since it was last called.
func (s *Sampler) Take() (sum control.RouteTime) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.picked == 0 {
		s.mask.Store(s.mask.Load() >> 1)
	}
	sum, s.sum, s.picked = s.sum, sum, 0
	return sum
}
