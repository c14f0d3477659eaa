// Package phases records where the time goes while a version starts: when each machine finished
// each phase, and what it spent on it. It is pure, and decides nothing.
package phases

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/fleet"
)

// The phases, in order. A machine has finished the first once it has its orders.
const (
	orders = iota
	fetch
	open
	connect
	count
)

var names = [count]string{"orders", "fetch", "open", "connect"}

// Phase describes one phase over the whole fleet.
type Phase struct {
	Name string `json:"name"`
	// Machines counts those that have finished it.
	Machines int `json:"machines"`
	// Half, Most and All are the seconds from the version's start until 50%, 90% and 100% of those had finished.
	Half float64 `json:"half_s"`
	Most float64 `json:"p90_s"`
	All  float64 `json:"all_s"`
	// Typical is the mean of the first 90%, and Last is that of the machine LastMachine.
	Typical     Time   `json:"typical"`
	Last        Time   `json:"last"`
	LastMachine string `json:"last_machine"`
}

// Time divides a machine's seconds in one phase.
type Time struct {
	// Working is its CPU, and Paused the time in which it gave way to requests.
	Working float64 `json:"working_s"`
	Paused  float64 `json:"paused_s"`
	// Waiting is the rest: for a source of the binary, for open functions, or for other machines.
	Waiting float64 `json:"waiting_s"`
}

// A mark is the moment at which a machine finished a phase.
type mark struct {
	at time.Duration
	control.Background
}

// Recorder follows one version. It is not safe for concurrent use.
type Recorder struct {
	version control.Version
	began   time.Time
	// marks has one for each phase that a machine has finished.
	marks map[string][]mark
}

// NewRecorder returns a recorder for a version that starts now.
func NewRecorder(version control.Version, now time.Time) *Recorder {
	return &Recorder{version: version, began: now, marks: map[string][]mark{}}
}

// Observe takes in the fleet. A machine that is given more modules goes back to opening them.
func (r *Recorder) Observe(snapshot fleet.Snapshot, plan control.Plan) {
	for _, n := range snapshot.Nodes {
		if !n.Up {
			continue
		}
		name := n.Machine.Name
		marks, done := r.marks[name], finished(n.Find(r.version), plan.Slots[name])
		for len(marks) < done {
			marks = append(marks, mark{snapshot.At.Sub(r.began), n.Background})
		}
		r.marks[name] = marks[:done]
	}
}

// finished counts the phases that lie behind a machine.
func finished(status control.VersionStatus, slots []control.Slot) int {
	wanted, running, connected := 0, 0, status.Connected
	for _, slot := range slots {
		wanted += len(slot.Modules)
	}
	for _, p := range status.Processes {
		running, connected = running+len(p.Running), connected && p.Connected
	}
	switch {
	case status.Version == 0:
		return orders
	case !status.HasBinary:
		return fetch
	case running < wanted:
		return open
	case !connected:
		return connect
	}
	return count
}

// Phases returns those that some machine has finished.
func (r *Recorder) Phases() (phases []Phase) {
	machines := slices.Sorted(maps.Keys(r.marks))
	for phase := fetch; phase < count; phase++ {
		machines = slices.DeleteFunc(machines, func(name string) bool { return len(r.marks[name]) <= phase })
		if len(machines) == 0 {
			break
		}
		slices.SortStableFunc(machines, func(a, b string) int { return cmp.Compare(r.marks[a][phase].at, r.marks[b][phase].at) })
		first := func(part float64) []string { return machines[:int(math.Ceil(part*float64(len(machines))))] }
		end := func(machines []string) float64 {
			return rounded(r.marks[machines[len(machines)-1]][phase].at.Seconds())
		}
		last := machines[len(machines)-1:]
		phases = append(phases, Phase{
			Name: names[phase], Machines: len(machines), Half: end(first(0.5)), Most: end(first(0.9)), All: end(machines),
			Typical: r.meanTime(first(0.9), phase), Last: r.meanTime(last, phase), LastMachine: last[0],
		})
	}
	return phases
}

func (r *Recorder) meanTime(machines []string, phase int) Time {
	var elapsed, working, paused time.Duration
	for _, name := range machines {
		from, to := r.marks[name][phase-1], r.marks[name][phase]
		// A node that has restarted counts from 0.
		elapsed, working, paused = elapsed+to.at-from.at, working+max(to.CPU-from.CPU, 0), paused+max(to.Paused-from.Paused, 0)
	}
	mean := func(sum time.Duration) float64 { return rounded(sum.Seconds() / float64(len(machines))) }
	return Time{Working: mean(working), Paused: mean(paused), Waiting: mean(max(elapsed-working-paused, 0))}
}

func rounded(seconds float64) float64 { return math.Round(seconds*1000) / 1000 }
