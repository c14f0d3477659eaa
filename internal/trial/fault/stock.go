package fault

import (
	"time"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/local"
)

// state is what the faults now in force have done to one member. Faults can
// overlap, so each kind is counted, and undone when its count returns to 0.
type state struct {
	down, paused, cut int
	// impaired counts the faults that leave it able to do its part.
	impaired int
	// lost is set by a fault that never heals.
	lost bool
	// cutOff is the machine's open entry in the timeline, plus 1.
	cutOff int
}

func (s *state) faults() int { return s.down + s.paused + s.cut }

func (in *Injector) count(members []*local.Member, is func(*state) bool) (n int) {
	for _, m := range members {
		if is(in.states[m]) {
			n++
		}
	}
	return n
}

// takeStock works out what the faults in force mean for the cluster. It must be
// called after a fault has struck and before one is healed, so that a cut-off is
// never taken to be longer than it was.
func (in *Injector) takeStock() {
	now, c := time.Since(in.origin), in.Cluster
	noManagers := 2*in.count(c.Managers, func(s *state) bool { return s.faults() == 0 }) <= len(c.Managers)
	for _, m := range c.Machines {
		s := in.states[m]
		switch cutOff := noManagers || s.cut > 0; {
		case cutOff && s.cutOff == 0:
			in.cutOffs = append(in.cutOffs, history.CutOff{Gateway: m.Gateway, PID: m.PID(), Start: now, End: history.Never})
			s.cutOff = len(in.cutOffs)
		case !cutOff && s.cutOff != 0:
			in.cutOffs[s.cutOff-1].End, s.cutOff = now, 0
		}
	}
	if in.beyond == "" {
		if in.beyond = in.hopeless(); in.beyond != "" {
			in.faults = append(in.faults, history.Fault{Do: "lasting loss", Target: in.beyond, Start: now, End: history.Never})
		}
	}
}

// hopeless says why no cluster could serve again by itself, or is empty.
func (in *Injector) hopeless() string {
	isLost := func(s *state) bool { return s.lost }
	for _, group := range in.groups() {
		lost := in.count(group, isLost)
		if 2*lost >= len(group) {
			return "the group of " + group[0].Name + " lost its majority for good"
		}
		// Restarted replicas cannot tell that their disks are whole, so they wait for all the others.
		if lost > 0 && 2*in.count(group, func(s *state) bool { return s.lost || s.down > 0 }) >= len(group) {
			return "the group of " + group[0].Name + " has a dead replica and no majority that kept running"
		}
	}
	left := len(in.Cluster.Machines) - in.count(in.Cluster.Machines, isLost)
	if left == 0 || float64(left)*in.Workload.Machine.ModuleMemoryMiB < in.Workload.MemoryMiB() {
		return "the modules do not fit the machines that are left"
	}
	return ""
}

// Record adds the faults to a timeline, and returns the gateways lost for good.
func (in *Injector) Record(t *history.Timeline) (lost []string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, b := range in.struck {
		in.faults[b.fault].Tolerated = in.faults[b.fault].Tolerated || in.tolerated(b)
	}
	t.Faults, t.CutOffs, t.Beyond = in.faults, in.cutOffs, in.beyond
	for _, m := range in.Cluster.Machines {
		if in.states[m].lost {
			lost = append(lost, m.Gateway)
		}
	}
	return lost
}
