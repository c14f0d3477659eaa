// Package blame finds the modules that keep crashing the processes that they share.
//
// A module is convicted once several crash reports have named it. Some crashes name
// nobody, such as os.Exit, or a panic in code that several modules use. The modules that
// those crashes have in common are then tried a few at a time, each in a process of its
// own, until the crashes follow one of them.
package blame

import (
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/layout"
)

const (
	// window is how long a crash counts, and how long a trial waits for one.
	window = 2 * time.Minute
	// mostKept bounds the crashes that are remembered.
	mostKept = 2000
	// Nothing is done for fewer than leastCrashes in the window. Isolating a module makes its
	// calls remote on every machine, so a large fleet also needs one crash for every
	// replicasPerReport replicas. A trial isolates innocent modules, and so needs more.
	leastCrashes, replicasPerReport, replicasPerTrial = 3, 20, 2
	// trialCrashes is how many crashes decide a trial, and trialSize the most modules in one.
	trialCrashes, trialSize = 2, 6
	// mostConvicted bounds the convictions. If more modules crash, the fault is not theirs.
	mostConvicted = 8
	// leftoverTime is how long into a trial a shared process may still end because of what a suspect left in it, such as a timer.
	leftoverTime = 20 * time.Second
	// rest is the pause after trials that found nothing.
	rest = 10 * time.Minute
)

// Crash is one exit of a process that no signal caused.
type Crash struct {
	control.Exit
	At      clock.Time
	Machine string
	// Modules is those that the process was to run.
	Modules layout.Set
}

// Inquiry follows the crashes of one version. The zero value is ready.
type Inquiry struct {
	convicted map[int]string
	crashes   []Crash
	// onTrial is the suspects that run alone now, since triedAt, and untried is the others.
	onTrial, untried layout.Set
	triedAt          clock.Time
	// renewed holds the machines whose shared process has ended since the trial began.
	renewed map[string]bool
	// failedAt is when the last suspect was cleared with the crashes going on, or 0.
	failedAt clock.Time
}

// Observe takes note of a crash. Early in a trial, the first of each machine's shared process clears no suspect.
func (q *Inquiry) Observe(c Crash) {
	if q.renewed != nil && !q.onTrial.Empty() && c.Modules.Len() > 1 && !q.renewed[c.Machine] && c.At.Sub(q.triedAt) < leftoverTime {
		q.renewed[c.Machine] = true
		return
	}
	q.crashes = append(q.crashes[max(0, len(q.crashes)+1-mostKept):], c)
}

// Convict gives a module a process of its own for good.
func (q *Inquiry) Convict(module int, reason string) {
	if q.convicted == nil {
		q.convicted = map[int]string{}
	}
	q.convicted[module] = reason
	q.onTrial, q.untried = layout.Set{}, layout.Set{}
	q.crashes = slices.DeleteFunc(q.crashes, func(c Crash) bool { return c.Modules.Has(module) })
}

// Reason returns why a module was convicted, or "".
func (q *Inquiry) Reason(module int) string { return q.convicted[module] }

// OnTrial returns the modules that run alone only to see whether the crashes follow them.
func (q *Inquiry) OnTrial() layout.Set { return q.onTrial }

// Baffled reports whether trials have lately cleared every suspect.
func (q *Inquiry) Baffled(now clock.Time) bool { return q.failedAt != 0 && now.Sub(q.failedAt) < rest }

// Isolated returns the modules that should each have a process of their own.
func (q *Inquiry) Isolated() layout.Set {
	modules := q.onTrial
	for module := range q.convicted {
		modules.Add(module)
	}
	return modules
}

// Restart discounts the crashes so far in the present trial. Call it once the trial's modules do run alone.
func (q *Inquiry) Restart(now clock.Time) {
	if !q.onTrial.Empty() {
		q.crashes, q.triedAt, q.renewed = nil, now, map[string]bool{}
	}
}

// Decide may change Isolated, which it keeps within room modules. It calls replicas, which
// gives each module's count of them, only if there have been crashes.
func (q *Inquiry) Decide(now clock.Time, room int, replicas func() []int) {
	q.crashes = slices.DeleteFunc(q.crashes, func(c Crash) bool { return now.Sub(c.At) > window })
	if !q.onTrial.Empty() && now.Sub(q.triedAt) > window {
		q.onTrial, q.untried = layout.Set{}, layout.Set{}
	}
	room -= len(q.convicted)
	if len(q.crashes) < trialCrashes || room <= 0 || len(q.convicted) >= mostConvicted {
		return
	}
	counts := replicas()
	named, alone := make([]int, len(counts)), make([]int, len(counts))
	var unexplained []Crash
	for _, c := range q.crashes {
		switch {
		case c.Modules.Len() == 1:
			module := c.Modules.List()[0]
			if alone[module]++; q.onTrial.Has(module) && alone[module] >= trialCrashes {
				q.Convict(module, fmt.Sprintf("the crashes followed it into a process of its own (%s)", c.Cause))
				return
			}
		case c.Module >= 0 && c.Module < len(counts) && c.Modules.Has(c.Module):
			if named[c.Module]++; named[c.Module] >= max(leastCrashes, counts[c.Module]/replicasPerReport) {
				q.Convict(c.Module, fmt.Sprintf("its code crashed %d processes that it shared (%s)", named[c.Module], c.Cause))
				return
			}
		default:
			unexplained = append(unexplained, c)
		}
	}
	switch {
	case q.onTrial.Empty() && !q.Baffled(now):
		q.untried = suspects(unexplained, counts)
	case q.onTrial.Empty() || len(unexplained) < trialCrashes:
		return
	case q.untried.Empty():
		q.failedAt = now
	}
	q.onTrial, q.triedAt = layout.Set{}, now
	for _, module := range q.untried.List()[:min(q.untried.Len(), trialSize, room)] {
		q.onTrial.Add(module)
		q.untried.Remove(module)
	}
}

// suspects returns the modules that were in nearly all of the crashes, if those are many.
// Crashes on one machine may be its own fault, unless the module runs nowhere else.
func suspects(crashes []Crash, replicas []int) (modules layout.Set) {
	counts, machines := make([]int, len(replicas)), make([]string, len(replicas))
	var spread layout.Set
	for _, c := range crashes {
		for module := range c.Modules.All() {
			if counts[module] > 0 && machines[module] != c.Machine || replicas[module] == 1 {
				spread.Add(module)
			}
			counts[module], machines[module] = counts[module]+1, c.Machine
		}
	}
	most := slices.Max(counts)
	for module := range spread.All() {
		if counts[module] >= max(leastCrashes, replicas[module]/replicasPerTrial) && 5*counts[module] >= 4*most {
			modules.Add(module)
		}
	}
	return modules
}
