package judge

import (
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	// A fault fails requests from up to noticeTime before it is seen until settleTime after.
	noticeTime = 2 * time.Second
	settleTime = 3 * time.Second
	// reach is how many times its share of the fleet's requests one machine can fail, since a
	// request visits several.
	reach = 10
)

// Fleet is the state of the machines, as it concerns the newest version.
type Fleet struct {
	Version  control.Version
	Machines []Machine
	// Outage says that the store is in trouble.
	Outage bool
	// Missing says that some module runs on no machine that answers.
	Missing bool
}

// Machine is one of a Fleet.
type Machine struct {
	Name string
	Up   bool
	// Suspected says that another machine finds it silent.
	Suspected bool
	// Exits counts the crashes of the newest version that it caused itself, and Kills the others.
	Exits, Kills int
	// OlderExits is Exits for the version before.
	OlderExits int
	// Problem is the cause of the latest crash, if that is known.
	Problem string
}

// troubles remembers what befell the fleet, apart from the program's own doing. A machine
// that stays down is no trouble, since it gets no work.
type troubles struct {
	version  control.Version
	machines map[string]Machine
	events   []trouble
	// exits counts the newest version's crashes on each machine, and olderExits the version before's on all.
	exits      map[string]int
	olderExits int
	lastExit   clock.Time
	lastWords  string
}

// trouble lasted from one time to another. With no machine, it concerned them all.
type trouble struct {
	machine  string
	from, to clock.Time
}

func (t *troubles) observe(now clock.Time, fleet Fleet) {
	if t.version != fleet.Version {
		*t = troubles{version: fleet.Version, exits: map[string]int{}}
	}
	machines, older := make(map[string]Machine, len(fleet.Machines)), 0
	for _, m := range fleet.Machines {
		was, known := t.machines[m.Name]
		if m.Up && m.Suspected || t.machines != nil && (m.Up != was.Up || m.Kills > was.Kills) {
			t.note(now, m.Name)
		}
		if known && m.Exits > was.Exits {
			t.exits[m.Name], t.lastExit = t.exits[m.Name]+m.Exits-was.Exits, now
		}
		if t.exits[m.Name] > 0 && m.Problem != "" {
			t.lastWords = m.Problem
		}
		machines[m.Name], older = m, older+m.OlderExits
	}
	t.machines, t.olderExits = machines, max(t.olderExits, older)
	if fleet.Outage || fleet.Missing && len(t.exits) == 0 {
		t.note(now, "")
	}
}

func (t *troubles) note(now clock.Time, machine string) {
	for i, e := range slices.Backward(t.events) {
		if e.machine == machine && now.Sub(e.to) < settleTime {
			t.events[i].to = now
			return
		}
	}
	t.events = append(t.events, trouble{machine, now, now})
}

// excuse returns the share of requests that faults may have failed in the second that began at start.
func (t *troubles) excuse(start clock.Time) float64 {
	struck := 0
	for _, e := range t.events {
		switch {
		case start.Add(time.Second+noticeTime) < e.from || start > e.to.Add(settleTime):
		case e.machine == "":
			return 1
		default:
			struck++
		}
	}
	return min(nearlyAll, reach*share(uint64(struck), uint64(len(t.machines))))
}
