// Package trial runs a workload against a cluster of real processes, and says
// whether any promise was broken. It uses the product only as a user can: through
// the public API, the placewell command and HTTP.
//
// Local does everything on one host. On real machines the same parts run apart:
// Build once, Conduct on one host, Load on each client host, and Recheck later.
package trial

import (
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/load"
	"github.com/placewell/placewell/internal/trial/workload"
)

// Settings fixes a run's program and traffic.
type Settings struct {
	// File is the text of the workload.
	File     []byte
	Machines int
	// Rate is the total requests a second at load 1, or 0 for the workload's own.
	Rate                   float64
	MemoryScale, TimeScale float64
	Seed                   uint64
	Audit, NoState         bool
	// Contained declares every module so.
	Contained bool
	// Strict is as in history.Timeline.
	Strict bool
}

// Workload returns the workload as scaled, and fills in the default rate.
func (s *Settings) Workload() (*workload.Workload, error) {
	for flag, v := range map[string]float64{"--memory-scale": s.MemoryScale, "--time-scale": s.TimeScale} {
		if !(v > 0 && v <= 1000) {
			return nil, fmt.Errorf("%s is %v, but must be above 0 and at most 1000", flag, v)
		}
	}
	if !(s.Rate >= 0) || math.IsInf(s.Rate, 0) {
		return nil, fmt.Errorf("--rate is %v, but must be a number of requests a second", s.Rate)
	}
	if s.Machines < 1 {
		return nil, errors.New("--machines must be at least 1")
	}
	w, err := workload.Parse(s.File)
	if err != nil {
		return nil, err
	}
	w.ScaleMemory(s.MemoryScale)
	w.ScaleTime(s.TimeScale)
	for _, m := range w.Modules {
		m.Contained = m.Contained || s.Contained
	}
	if s.NoState {
		w.DropState()
	}
	if s.Rate == 0 {
		s.Rate = float64(s.Machines) * w.Traffic.PeakPerMachine
	}
	if s.Rate == 0 {
		return nil, errors.New("the workload has no traffic.peak_per_machine, so --rate is needed")
	}
	return w, nil
}

// collector keeps about as many records by ID as can be read back.
func (s *Settings) collector(w *workload.Workload) *check.Collector {
	return check.NewCollector(s.Audit, maxReadBack/load.Due(w, s.Rate))
}

func (s *Settings) traffic(run string) load.Traffic {
	return load.Traffic{Rate: s.Rate, Seed: s.Seed, Run: run, Probe: s.Audit, Inquire: true}
}

// console prints progress. Once the traffic has a start, lines carry its clock.
type console struct {
	out io.Writer

	mu     sync.Mutex
	origin time.Time
}

func (c *console) say(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.origin.IsZero() {
		fmt.Fprintf(c.out, "%6.1fs  ", time.Since(c.origin).Seconds())
	}
	fmt.Fprintf(c.out, format+"\n", args...)
}

func (c *console) startClock(origin time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.origin = origin
}
