package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/placewell/placewell/internal/trial/synth"
)

// The values of Event.Do.
const (
	Rollout    = "rollout"
	BadBuild   = "bad_build"
	BadRelease = "bad_release"
	Rollback   = "rollback"
	Kill       = "kill"
	Pause      = "pause"
	Partition  = "partition"
	Wipe       = "wipe"
	OldDisk    = "old_disk"
	Slow       = "slow"
	Loss       = "loss"
	Sick       = "sick"
)

// The values of Event.Way, as the target sees it.
const (
	Both = "both"
	In   = "in"
	Out  = "out"
)

// All is the value of Event.From that stands for every other member.
const All = "all"

// The values of Event.Schema.
const (
	Same        = "same"
	Convertible = "convertible"
	Breaking    = "breaking"
)

// The values of Target.Kind.
const (
	Leader      = "leader"
	StoreLeader = "store_leader"
	Managers    = "managers"
	Stores      = "stores"
	Machines    = "machines"
	OneModule   = "module"
	Zones       = "zones"
	LeaderZone  = "leader_zone"
)

// Event is a command or a fault.
type Event struct {
	AtS    float64 `json:"at_s"`
	Do     string  `json:"do"`
	Schema string  `json:"schema"`
	// Urgent deploys a rollout even into an overload.
	Urgent bool `json:"urgent"`
	// Target is as in the file, and Who is its meaning.
	Target string `json:"target"`
	Who    Target `json:"-"`
	// ForS is nil if the event is never undone.
	ForS *float64 `json:"for_s"`
	// From is whom a partition cuts the target off from, and Way which of their packets it drops.
	From string `json:"from"`
	Way  string `json:"way"`
	// Factor is how many times slower a slow target is, or how much slower or costlier a bad release.
	Factor float64 `json:"factor"`
	// StallMS is how long a slow target stands still at a time, on average.
	StallMS float64 `json:"stall_ms"`
	// Module falls sick in the way that How names. If it grows, it does so by MiBPerS. Both also describe a bad release.
	Module  string  `json:"module"`
	How     string  `json:"how"`
	MiBPerS float64 `json:"mib_per_s"`
	// A bad release strikes Percent of the requests to Route, or to every route if that is empty.
	// Percent is also the share of packets that are lost, or of calls that are sick.
	Percent *float64 `json:"percent"`
	Route   string   `json:"route"`
	// Seed draws a Random bad release.
	Seed uint64 `json:"seed"`
}

// IsFault reports whether the event strikes a target, rather than gives a command.
func (e Event) IsFault() bool {
	return !slices.Contains([]string{Rollout, BadBuild, BadRelease, Rollback}, e.Do)
}

// Has reports whether any event does that.
func (w *Workload) Has(do string) bool {
	return slices.ContainsFunc(w.Events, func(e Event) bool { return e.Do == do })
}

// DropsPackets reports whether any event needs the packet filter.
func (w *Workload) DropsPackets() bool { return w.Has(Partition) || w.Has(Loss) }

// StrikesZones reports whether any event strikes a whole zone.
func (w *Workload) StrikesZones() bool {
	return slices.ContainsFunc(w.Events, func(e Event) bool { return e.Who.IsZone() })
}

// Target says whom a fault strikes.
type Target struct {
	Kind    string
	Module  string
	count   int
	percent float64
}

// IsZone reports whether the target is every member of some zones.
func (t Target) IsZone() bool { return t.Kind == Zones || t.Kind == LeaderZone }

// Count is how many of that many members the target strikes.
func (t Target) Count(members int) int {
	if t.percent > 0 {
		return int(math.Ceil(t.percent * float64(members) / 100))
	}
	return t.count
}

func (w *Workload) checkEvents() error {
	for i := range w.Events {
		if err := w.checkEvent(&w.Events[i]); err != nil {
			return fmt.Errorf("events[%d]: %w", i, err)
		}
	}
	slices.SortStableFunc(w.Events, func(a, b Event) int { return cmp.Compare(a.AtS, b.AtS) })
	return nil
}

func (w *Workload) checkEvent(e *Event) (err error) {
	e.Schema, e.From, e.Way = cmp.Or(e.Schema, Same), cmp.Or(e.From, All), cmp.Or(e.Way, Both)
	if err := cmp.Or(
		oneOf("do", e.Do, Rollout, BadBuild, BadRelease, Rollback, Kill, Pause, Partition, Wipe, OldDisk, Slow, Loss, Sick),
		oneOf("schema", e.Schema, Same, Convertible, Breaking),
		oneOf("from", e.From, All, Managers, Leader, Machines, Stores),
		oneOf("way", e.Way, Both, In, Out),
		within("at_s", e.AtS, 0, maxSeconds),
	); err != nil {
		return err
	}
	if e.Do == BadRelease {
		return w.checkBadRelease(e)
	}
	if !e.IsFault() {
		return nil
	}
	if e.ForS != nil {
		if err := within("for_s", *e.ForS, 0, maxSeconds); err != nil {
			return err
		}
	}
	if e.Who, err = w.parseTarget(e.Target); err != nil {
		return fmt.Errorf("target %q: %w", e.Target, err)
	}
	switch e.Do {
	case Slow:
		e.Factor = cmp.Or(e.Factor, 3)
		return cmp.Or(within("factor", e.Factor, 1.1, 20), within("stall_ms", e.StallMS, 0, 1000))
	case Loss:
		e.Percent = cmp.Or(e.Percent, new(2.0))
		return within("percent", *e.Percent, 0.01, 100)
	case Sick:
		return w.checkSickness(e)
	}
	return nil
}

func (w *Workload) checkSickness(e *Event) error {
	e.Module, e.Percent, e.MiBPerS = cmp.Or(e.Who.Module, e.Module), cmp.Or(e.Percent, new(100.0)), cmp.Or(e.MiBPerS, 10)
	switch {
	case e.Who.Kind != OneModule && e.Who.Kind != Machines:
		return errors.New("a sickness strikes module:NAME, or machines:N with a module")
	case e.Who.Kind == OneModule && e.ForS == nil:
		return errors.New("a sickness of every replica needs for_s, since no restart cures it")
	case !slices.ContainsFunc(w.Modules, func(m *Module) bool { return m.Name == e.Module }):
		return fmt.Errorf("module %q: there is no such module", e.Module)
	}
	return cmp.Or(oneOf("how", e.How, synth.Blocks, synth.Deadlocks, synth.Spins, synth.Panics, synth.Grows),
		within("percent", *e.Percent, 0.01, 100), within("mib_per_s", e.MiBPerS, 0.01, 1000))
}

// RoutesThrough lists the routes whose requests may run a module.
func (w *Workload) RoutesThrough(module string) (names []string) {
	for _, r := range w.routesThrough(func(m *Method) bool { return m.Module.Name == module }) {
		names = append(names, r.Name)
	}
	return names
}

func (w *Workload) routesThrough(wanted func(*Method) bool) []*Route {
	known := map[*Method]bool{}
	var reaches func(*Method) bool
	reaches = func(m *Method) bool {
		if _, ok := known[m]; !ok {
			known[m] = wanted(m) || slices.ContainsFunc(m.Calls, func(c *Call) bool { return reaches(c.Method) })
		}
		return known[m]
	}
	return slices.DeleteFunc(slices.Clone(w.Routes), func(r *Route) bool { return !reaches(r.Method) })
}

func (w *Workload) parseTarget(text string) (Target, error) {
	kind, rest, _ := strings.Cut(text, ":")
	number, isShare := strings.CutSuffix(rest, "%")
	switch {
	case text == Leader || text == StoreLeader || text == LeaderZone:
		return Target{Kind: kind, count: 1}, nil
	case kind == OneModule:
		if !slices.ContainsFunc(w.Modules, func(m *Module) bool { return m.Name == rest }) {
			return Target{}, errors.New("there is no such module")
		}
		return Target{Kind: kind, Module: rest}, nil
	case kind == Machines && isShare:
		if p, err := strconv.ParseFloat(number, 64); err == nil && p > 0 && p <= 100 {
			return Target{Kind: kind, percent: p}, nil
		}
	case kind == Machines || kind == Managers || kind == Stores || kind == Zones:
		if n, err := strconv.Atoi(rest); err == nil && n > 0 {
			return Target{Kind: kind, count: n}, nil
		}
	}
	return Target{}, errors.New("want leader, store_leader, leader_zone, managers:N, stores:N, machines:N, machines:N%, zones:N or module:NAME")
}
