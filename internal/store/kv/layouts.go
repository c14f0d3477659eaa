package kv

import (
	"fmt"
	"slices"
)

// Each function here returns the map of the next layout. The caller makes it durable,
// passes it to Client.Install until that succeeds, and then replaces it by Settled.

// Add returns the map with one more shard, which takes an equal share of each other's slots.
func (m *Map) Add(servers []string) (*Map, error) {
	next, err := m.follower()
	if err != nil {
		return nil, err
	}
	next.Shards = append(next.Shards, slices.Clone(servers))
	if m.Listed() {
		var left, share [MaxShards]int
		for slot := range Slots {
			left[m.Owner(slot)]++
		}
		for _, shard := range m.Present() {
			share[shard] = left[shard] / (len(m.Present()) + 1)
		}
		next.Runs = m.reassign(func(_, owner int) int {
			left[owner]--
			if left[owner] < share[owner] {
				return m.Size()
			}
			return owner
		})
	}
	if err := next.Validate(); err != nil {
		return nil, err
	}
	return next, nil
}

// Remove returns the map in which each other shard takes an equal share of one's slots. That is m if it has none.
func (m *Map) Remove(shard int) (*Map, error) {
	if 0 <= shard && shard < m.Size() && m.Spans(shard) == nil {
		return m, nil
	}
	if err := m.checkPresent(shard); err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(m.Present(), func(i int) bool { return i == shard })
	if len(others) == 0 {
		return nil, fmt.Errorf("%w: shard %d is the store's last", ErrBadMap, shard+1)
	}
	var slots, given int
	for _, span := range m.Spans(shard) {
		slots += span.To - span.From
	}
	return m.rearrange(func(_, owner int) int {
		if owner == shard {
			owner = others[given*len(others)/slots]
			given++
		}
		return owner
	})
}

// Move returns the map in which a shard owns the given slots too. That is m if it does already.
func (m *Map) Move(span Span, to int) (*Map, error) {
	if err := m.checkPresent(to); err != nil {
		return nil, err
	}
	if span.From < 0 || span.From >= span.To || span.To > Slots {
		return nil, fmt.Errorf("%w: slots are numbered from 0 to %d", ErrBadMap, Slots-1)
	}
	if slices.ContainsFunc(m.Spans(to), func(own Span) bool { return own.From <= span.From && span.To <= own.To }) {
		return m, nil
	}
	next, err := m.rearrange(func(slot, owner int) int {
		if span.Has(slot) {
			return to
		}
		return owner
	})
	if err != nil {
		return nil, err
	}
	for _, shard := range m.Present() {
		if next.Spans(shard) == nil {
			return nil, fmt.Errorf("%w: shard %d would have no slot left; use `placewell shard remove`", ErrBadMap, shard+1)
		}
	}
	return next, nil
}

func (m *Map) checkPresent(shard int) error {
	if !slices.Contains(m.Present(), shard) {
		return fmt.Errorf("%w: it has no shard %d", ErrBadMap, shard+1)
	}
	return nil
}

func (m *Map) follower() (*Map, error) {
	if m == nil {
		m = new(Map)
	}
	if m.Moving {
		return nil, fmt.Errorf("%w: %s", ErrBadMap, m.Change())
	}
	next := m.Clone()
	next.Epoch, next.Moving = m.Epoch+1, true
	return next, nil
}

// Change says what a moving map waits for.
func (m *Map) Change() string {
	for _, shard := range m.Present() {
		if m.Adding(shard) {
			return fmt.Sprintf("shard %d is still being added", shard+1)
		}
		if m.Spans(shard) == nil {
			return fmt.Sprintf("shard %d is still being removed", shard+1)
		}
	}
	return "slots are still moving"
}

func (m *Map) rearrange(choose func(slot, owner int) int) (*Map, error) {
	next, err := m.follower()
	if err != nil {
		return nil, err
	}
	next.Rearranged, next.Runs = m.Rearranged+1, m.reassign(choose)
	return next, nil
}

// reassign asks for each slot's next shard, in order.
func (m *Map) reassign(choose func(slot, owner int) int) []Run {
	before, _ := m.tables()
	var after slotTable
	for slot, owner := range before {
		after[slot] = uint8(choose(slot, int(owner)))
	}
	return runsOf(&after, before)
}
