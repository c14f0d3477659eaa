package kv

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

// A Chart is a store as its own shards describe it. Each shard knows the map that
// it last obeyed, and its own replicas, so any one leads to the rest. Whoever
// keeps a map that may be out of date, as restored managers do, draws a chart
// before it changes that map.
type Chart struct {
	// Map is the one that was known if that is right, or else follows every map met.
	Map *Map
	// Shards has the account of each shard of Map.
	Shards []Inspection
}

// DrawChart starts from a map that was once right. It calls inspect concurrently.
func DrawChart(known *Map, inspect func(servers []string) Inspection) Chart {
	c := Chart{Map: &Map{Epoch: known.Epoch, Shards: slices.Clone(known.Shards), Moving: known.Moving}}
	for c.inspectRest(inspect); c.grow(); {
		c.inspectRest(inspect)
	}
	latest, disputed := c.Map.Epoch, false
	for i := range c.Shards {
		c.locate(i, inspect)
	}
	for _, m := range c.maps() {
		c.Map.Moving = c.Map.Moving && (m.Moving || m.size() < c.Map.size())
		latest = max(latest, m.Epoch)
		disputed = disputed || m.Epoch > known.Epoch || m.Epoch == known.Epoch && !m.sameShape(known)
	}
	if c.Map.Epoch = latest + 1; !disputed && c.Map.sameShape(known) {
		c.Map = known
	}
	for i := range c.Shards {
		// Its account may be older than the others': from before it was set up, or the last giver finished.
		if c.Lost(i) || c.stranded(i) {
			c.Shards[i] = c.vet(i, inspect(c.Map.Shards[i]))
		}
	}
	return c
}

func (c *Chart) inspectRest(inspect func([]string) Inspection) {
	from := len(c.Shards)
	c.Shards = append(c.Shards, make([]Inspection, c.Map.size()-from)...)
	var asking sync.WaitGroup
	for i := from; i < len(c.Shards); i++ {
		asking.Go(func() { c.Shards[i] = inspect(c.Map.Shards[i]) })
	}
	asking.Wait()
}

// grow takes over a later store, or more shards, from some shard's map.
func (c *Chart) grow() bool {
	for _, in := range c.Shards {
		switch m := in.Settings.Map; {
		case m == nil:
		case m.Generation() > c.Map.Generation():
			c.Map, c.Shards = &Map{Epoch: m.Epoch, Shards: slices.Clone(m.Shards), Moving: m.Moving}, nil
			return true
		case m.Generation() == c.Map.Generation() && m.size() > c.Map.size():
			c.Map.Shards, c.Map.Moving = append(c.Map.Shards, m.Shards[c.Map.size():]...), m.Moving
			return true
		}
	}
	return false
}

// locate finds the present addresses of shard i. If the known ones do not lead to
// its records, those that the other shards know may.
func (c *Chart) locate(i int, inspect func([]string) Inspection) {
	c.Shards[i] = c.vet(i, c.Shards[i])
	whole := func(in Inspection) bool { return in.Answered() && !in.Lacking }
	tried := [][]string{c.Map.Shards[i]}
	for _, m := range c.maps() {
		if whole(c.Shards[i]) || i >= m.size() || slices.ContainsFunc(tried, func(s []string) bool { return SameServers(s, m.Shards[i]) }) {
			continue
		}
		tried = append(tried, m.Shards[i])
		if other := c.vet(i, inspect(m.Shards[i])); whole(other) {
			c.Map.Shards[i], c.Shards[i] = m.Shards[i], other
		}
	}
	// The counts differ only in the middle of a replacement.
	if members := c.Shards[i].Members; len(members) == len(c.Map.Shards[i]) && !SameServers(members, c.Map.Shards[i]) {
		c.Map.Shards[i] = members
	}
}

// vet discards the account of servers that hold something other than shard i.
func (c *Chart) vet(i int, in Inspection) Inspection {
	switch s := in.Settings; {
	case s.Map == nil:
	case s.Map.Generation() != c.Map.Generation():
		return Inspection{Problem: "its servers hold a shard of another store"}
	case s.Index != i:
		return Inspection{Problem: fmt.Sprintf("its servers hold shard %d", s.Index+1)}
	}
	return in
}

// maps returns the maps that the shards of this store hold.
func (c *Chart) maps() (maps []*Map) {
	for _, in := range c.Shards {
		if m := in.Settings.Map; m != nil && m.Generation() == c.Map.Generation() {
			maps = append(maps, m)
		}
	}
	return maps
}

// Lost reports whether shard i is empty, although it has been given records. The
// newest shard is set up before any other is told of it.
func (c *Chart) Lost(i int) bool {
	announced := slices.ContainsFunc(c.maps(), func(m *Map) bool { return m.size() > i })
	return c.Shards[i].Empty && (announced || !c.Map.Moving || i < c.Map.size()-1)
}

// stranded reports whether shard i waits for slots that nobody has. Slots move
// only from older shards, and each of those has given up all that it will.
func (c *Chart) stranded(i int) bool {
	in := c.Shards[i]
	return in.Lacking && !in.Held && !slices.ContainsFunc(c.Shards[:i], func(giver Inspection) bool {
		return !giver.Settings.Settled || giver.Settings.Map.size() <= i
	})
}

// Damaged lists the shards that have lost records for good, in whole or in part.
func (c *Chart) Damaged() (shards []int) {
	for i := range c.Shards {
		if c.Lost(i) || c.stranded(i) {
			shards = append(shards, i)
		}
	}
	return shards
}

// AfterLoss tells an operator what can be done about records that a shard has lost.
const AfterLoss = "go back to a backup with `placewell restore store`, which needs every shard's servers empty, " +
	"or go on without those records with `placewell shard reset`"

// Fault says what only an operator can mend, and how, or returns "".
func (c *Chart) Fault() string {
	if slices.ContainsFunc(c.Shards, func(in Inspection) bool { return in.Held }) {
		return "the store serves nothing until its restore ends; if `placewell restore store` has stopped, run it again"
	}
	damaged := c.Damaged()
	switch {
	case damaged == nil:
		return ""
	case c.Lost(damaged[0]):
		return c.Name(damaged[0]) + " has lost its records, since all its servers are empty; " + AfterLoss
	}
	return c.Name(damaged[0]) + " has lost records that were moved to it; " + AfterLoss
}

// Silence names a shard that is not known to be empty and gave no account, or returns "".
func (c *Chart) Silence() string {
	for i, in := range c.Shards {
		if !in.Answered() && !in.Empty {
			return fmt.Sprintf("%s does not answer: %s", c.Name(i), in.Problem)
		}
	}
	return ""
}

// Name names shard i as `placewell status` numbers it.
func (c *Chart) Name(i int) string {
	return fmt.Sprintf("shard %d (%s)", i+1, strings.Join(c.Map.Shards[i], ","))
}

// Floor returns the highest version floor of any shard.
func (c *Chart) Floor() (floor uint64) {
	for _, in := range c.Shards {
		floor = max(floor, in.Settings.Floor)
	}
	return floor
}
