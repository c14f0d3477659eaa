package judge

import (
	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
)

// Notes is what a leader logs during a rollout, so that its successor can go on judging.
type Notes struct {
	Blue, Green control.Version
	Usual       Baseline
	// Up counts the machines that were up during the watch, of the Size that the fleet had at first.
	Up   Range `cbor:",omitzero"`
	Size int   `cbor:",omitempty"`
	// Blue's processes may be gone when a successor begins. Failing names their tasks that had failed lately,
	// Exits counts those of them that ended with an error, and Grown is the bytes that they had kept.
	Failing []string `cbor:",omitempty"`
	Exits   int      `cbor:",omitempty"`
	Grown   int64    `cbor:",omitempty"`
}

// Notes returns what a successor would need in order to go on with the watch.
func (j *Judge) Notes(now clock.Time) Notes {
	t := &j.troubles
	return Notes{
		Blue: j.watch.Blue, Green: j.watch.Green, Usual: j.baseline(now),
		Up: t.up, Size: t.size, Failing: t.usualTasks(), Exits: t.crashes.older, Grown: t.growth.older,
	}
}

// NotesAtCut is Notes for a version that is about to serve, which may have started too quickly to be followed.
func (j *Judge) NotesAtCut(now clock.Time, blue, green control.Version) Notes {
	ahead := *j
	if j.watch.Green != green {
		ahead.watch, ahead.began, ahead.troubles = Watch{Blue: blue, Green: green}, 0, troubles{events: j.troubles.events, machines: j.troubles.machines}
	}
	return ahead.Notes(now)
}

// inherit starts from what an earlier leader saw.
func (t *troubles) inherit(n Notes) {
	t.up, t.size, t.crashes.older, t.growth.older, t.tasks = n.Up, n.Size, n.Exits, n.Grown, map[string]task{}
	for _, name := range n.Failing {
		t.tasks[name] = task{Task: Task{Name: name, Usual: true}}
	}
}
