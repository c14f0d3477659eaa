package manage

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/placewell/placewell/internal/store/kv"
)

// A Topology is a store as its own shards describe it. Each shard knows the map that
// it last obeyed, and its own replicas, so any one leads to the rest. Whoever
// keeps a map that may be out of date, as restored managers do, discovers the topology
// before it changes that map.
type Topology struct {
	// Map is the one that was known if that is right, or else follows every map met.
	Map *kv.Map
	// Shards has the account of each shard of Map.
	Shards []kv.Inspection
}

// DiscoverTopology starts from a map that was once right. It calls inspect concurrently.
func DiscoverTopology(known *kv.Map, inspect Inspector) Topology {
	t := Topology{Map: known.Clone()}
	for t.inspectRest(inspect); t.grow(); {
		t.inspectRest(inspect)
	}
	t.noteSettled()
	latest, disputed := t.Map.Epoch, false
	before := slices.Clone(t.Map.Shards)
	for _, i := range t.Map.Present() {
		t.locate(i, inspect)
	}
	t.keepDistinct(before)
	t.noteSettled()
	for _, m := range t.maps() {
		latest = max(latest, m.Epoch)
		disputed = disputed || m.Epoch > known.Epoch || m.Epoch == known.Epoch && !m.SameShape(known)
	}
	if t.Map.Epoch = latest + 1; !disputed && t.Map.SameShape(known) {
		t.Map = known
	}
	for i := range t.Shards {
		// Its account may be older than the others': from before it was set up, or the last giver finished.
		if t.Lost(i) || t.stranded(i) {
			t.Shards[i] = t.validate(i, inspect(t.Map.ID(i), t.Map.Shards[i]))
		}
	}
	return t
}

// noteSettled ends the map's move if any shard knows that it has ended.
func (t *Topology) noteSettled() {
	if slices.ContainsFunc(t.maps(), func(m *kv.Map) bool { return !m.Moving && m.Layout() >= t.Map.Layout() }) {
		t.Map.Settle()
	}
	for i := range t.Shards {
		if t.Map.Removed(i) {
			t.Shards[i] = kv.Inspection{Removed: true}
		}
	}
}

func (t *Topology) inspectRest(inspect Inspector) {
	from := len(t.Shards)
	t.Shards = append(t.Shards, make([]kv.Inspection, t.Map.Size()-from)...)
	var asking sync.WaitGroup
	for i := from; i < len(t.Shards); i++ {
		if !t.Map.Removed(i) {
			asking.Go(func() { t.Shards[i] = inspect(t.Map.ID(i), t.Map.Shards[i]) })
		}
	}
	asking.Wait()
}

// grow takes over a later store, or a later layout, from some shard's map.
func (t *Topology) grow() bool {
	for _, in := range t.Shards {
		switch m := in.Settings.Map; {
		case m == nil:
		case m.Store() > t.Map.Store():
			t.Map, t.Shards = m.Clone(), nil
			return true
		case m.Store() == t.Map.Store() && m.Layout() > t.Map.Layout() && m.Size() >= t.Map.Size():
			later := m.Clone()
			for _, i := range t.Map.Present() {
				if !later.Removed(i) {
					later.Shards[i] = t.Map.Shards[i]
				}
			}
			later.Epoch, t.Map = t.Map.Epoch, later
			return true
		}
	}
	return false
}

// locate finds the present addresses of shard i. If the known ones do not lead to
// its records, those that the other shards know may.
func (t *Topology) locate(i int, inspect Inspector) {
	t.Shards[i] = t.validate(i, t.Shards[i])
	whole := func(in kv.Inspection) bool { return in.Answered() && !in.Lacking }
	tried := [][]string{t.Map.Shards[i]}
	for _, m := range t.maps() {
		if whole(t.Shards[i]) || i >= m.Size() || m.Removed(i) || slices.ContainsFunc(tried, func(s []string) bool { return kv.SameServers(s, m.Shards[i]) }) {
			continue
		}
		tried = append(tried, m.Shards[i])
		if other := t.validate(i, inspect(t.Map.ID(i), m.Shards[i])); whole(other) {
			t.Map.Shards[i], t.Shards[i] = m.Shards[i], other
		}
	}
	// The counts differ only in the middle of a replacement.
	if members := t.Shards[i].Members; len(members) == len(t.Map.Shards[i]) && !kv.SameServers(members, t.Map.Shards[i]) {
		t.Map.Shards[i] = members
	}
}

// keepDistinct gives a shard back its earlier addresses if one of its present ones is also another shard's,
// since no member accepts a map that has an address twice.
func (t *Topology) keepDistinct(before [][]string) {
	for undone := true; undone; {
		undone = false
		for i, servers := range t.Map.Shards {
			others := slices.Concat(slices.Concat(t.Map.Shards[:i], t.Map.Shards[i+1:])...)
			if !kv.SameServers(servers, before[i]) && slices.ContainsFunc(servers, func(a string) bool { return slices.Contains(others, a) }) {
				t.Map.Shards[i], undone = before[i], true
			}
		}
	}
}

// validate discards the account of servers that hold something other than shard i.
func (t *Topology) validate(i int, in kv.Inspection) kv.Inspection {
	switch s := in.Settings; {
	case s.Map == nil:
	case s.Map.Store() != t.Map.Store():
		return kv.Inspection{Problem: "its servers hold a shard of another store"}
	case s.Index != i:
		return kv.Inspection{Problem: fmt.Sprintf("its servers hold shard %d", s.Index+1)}
	}
	return in
}

// maps returns the maps that the shards of this store hold.
func (t *Topology) maps() (maps []*kv.Map) {
	for _, in := range t.Shards {
		if m := in.Settings.Map; m != nil && m.Store() == t.Map.Store() {
			maps = append(maps, m)
		}
	}
	return maps
}

// Lost reports whether shard i is empty, although it has been given records. The
// newest shard is set up before any other is told of it.
func (t *Topology) Lost(i int) bool {
	announced := slices.ContainsFunc(t.maps(), func(m *kv.Map) bool { return m.Size() > i })
	return t.Shards[i].Empty && (announced || !t.Map.Adding(i))
}

// stranded reports whether shard i waits for slots that nobody has, since each of its givers has given up all that it will.
func (t *Topology) stranded(i int) bool {
	in := t.Shards[i]
	return in.Lacking && !in.Held && !slices.ContainsFunc(t.Givers(i), func(giver kv.Inspection) bool {
		told := giver.Settings.Map
		return !giver.Settings.Settled || told.Size() <= i || t.Map.Listed() && told.Layout() < t.Map.Layout()
	})
}

// Givers returns the accounts of the shards that may keep slots which are meant for shard i.
// Without a list, slots move only from older shards.
func (t *Topology) Givers(i int) (givers []kv.Inspection) {
	if !t.Map.Listed() {
		return t.Shards[:i]
	}
	for _, other := range t.Map.Present() {
		if other != i && slices.ContainsFunc(t.Map.Runs, func(run kv.Run) bool { return run.Giver == other && run.Owner == i }) {
			givers = append(givers, t.Shards[other])
		}
	}
	return givers
}

// Damaged lists the shards that have lost records for good, in whole or in part.
func (t *Topology) Damaged() (shards []int) {
	for i := range t.Shards {
		if t.Lost(i) || t.stranded(i) {
			shards = append(shards, i)
		}
	}
	return shards
}

// AfterLoss tells an operator what can be done about records that a shard has lost.
const AfterLoss = "go back to a backup with `placewell restore store` (only a file needs the other shards emptied), " +
	"or go on without those records with `placewell shard reset`"

// Fault says what only an operator can mend, and how, or returns "".
func (t *Topology) Fault() string {
	if slices.ContainsFunc(t.Shards, func(in kv.Inspection) bool { return in.Held }) {
		return "the store serves nothing until its restore ends; if `placewell restore store` has stopped, run it again"
	}
	if fault := t.Outdated(); fault != "" {
		return fault
	}
	if stopped := t.Stopped(); stopped != nil {
		return t.Name(stopped[0]) + " has gone back in time, and has stopped; " + AfterStop
	}
	damaged := t.Damaged()
	switch {
	case damaged == nil:
		return ""
	case t.Lost(damaged[0]):
		return t.Name(damaged[0]) + " has lost its records, since all its servers are empty; " + AfterLoss
	}
	return t.Name(damaged[0]) + " has lost records that were moved to it; " + AfterLoss
}

// Stopped lists the shards that have gone back in time, and serve nothing.
func (t *Topology) Stopped() (shards []int) {
	for i, in := range t.Shards {
		if in.Stopped {
			shards = append(shards, i)
		}
	}
	return shards
}

// Outdated names a shard that cannot be resumed, and what to do about it, or returns "".
func (t *Topology) Outdated() string {
	for _, i := range t.Stopped() {
		if t.Shards[i].Settings.Predates(t.Map) {
			return t.Name(i) + " has gone back to before the last `shard add`, `remove` or `move`, so it cannot serve again; " +
				"give it later rows, or start its servers empty and " + AfterLoss
		}
	}
	return t.divided()
}

// Silence names a shard that is not known to be empty and gave no account, or returns "".
func (t *Topology) Silence() string {
	for i, in := range t.Shards {
		if !in.Answered() && !in.Empty && !in.Removed {
			return fmt.Sprintf("%s does not answer: %s", t.Name(i), in.Problem)
		}
	}
	return ""
}

// Name names shard i as `placewell status` numbers it.
func (t *Topology) Name(i int) string {
	return fmt.Sprintf("shard %d (%s)", i+1, strings.Join(t.Map.Shards[i], ","))
}

// Floor returns the highest version floor of any shard.
func (t *Topology) Floor() (floor uint64) {
	for _, in := range t.Shards {
		floor = max(floor, in.Settings.Floor)
	}
	return floor
}
