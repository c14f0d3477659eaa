package cores

import "time"

// spareEvery is how often Spare measures. The kernel counts a machine's time in ticks of up to 10 ms.
const spareEvery = 250 * time.Millisecond

// Spare tells some background work how much CPU the rest of the machine leaves.
type Spare struct {
	Cores float64
	// Busy returns the CPU time that the machine has used so far.
	Busy func() time.Duration

	measured time.Time
	// accounted is what Busy returned then, plus what the work has used since.
	accounted time.Duration
	spare     float64
}

// After notes that the work has used some more CPU, and returns the cores that lately
// were left for it. That is 0 until there have been two measurements.
func (s *Spare) After(now time.Time, used time.Duration) float64 {
	s.accounted += used
	if elapsed := now.Sub(s.measured); elapsed >= spareEvery {
		busy := s.Busy()
		if !s.measured.IsZero() {
			s.spare = min(s.Cores-(busy-s.accounted).Seconds()/elapsed.Seconds(), s.Cores)
		}
		s.measured, s.accounted = now, busy
	}
	return s.spare
}
