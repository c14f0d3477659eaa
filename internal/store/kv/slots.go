package kv

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"unsafe"
)

// Slot returns the slot of the records with the given name, in every space.
// It is part of the stored format.
func Slot(name string) int {
	// The multiplication breaks up the CRC's linearity, which would otherwise
	// crowd names that differ in a few digits.
	unchanged := unsafe.Slice(unsafe.StringData(name), len(name)) // A copy would be on the heap.
	return int(crc32.ChecksumIEEE(unchanged) * 0x9e3779b1 >> 16)
}

// A Run is the slots from the end of the run before it up to To. Giver is the shard that owned them in the last layout.
type Run struct{ To, Owner, Giver int }

// Listed reports whether m lists its slots.
func (m *Map) Listed() bool { return m != nil && m.Rearranged > 0 }

// Layout numbers the ways in which a store has shared out its slots. One begins only when every shard has settled in the last.
func (m *Map) Layout() int {
	if m == nil {
		return 0
	}
	return len(m.Shards) + m.Rearranged
}

// Adding reports whether the given shard is being set up and filled.
func (m *Map) Adding(shard int) bool {
	had := func(run Run) bool { return run.Giver == shard }
	return m.Moving && shard == m.Size()-1 && !m.Removed(shard) && (shard == 0 || !slices.ContainsFunc(m.runs(), had))
}

// Owner returns the shard that holds slot once m has settled.
func (m *Map) Owner(slot int) int { return m.RunOf(slot).Owner }

// RunOf returns the run with slot.
func (m *Map) RunOf(slot int) Run {
	runs := m.runs()
	at, _ := slices.BinarySearchFunc(runs, slot+1, func(run Run, end int) int { return cmp.Compare(run.To, end) })
	return runs[at]
}

// Spans returns, in order, the slots that a shard holds once m has settled.
func (m *Map) Spans(shard int) (spans []Span) {
	from := 0
	for _, run := range m.runs() {
		switch last := len(spans) - 1; {
		case run.Owner != shard:
		case last >= 0 && spans[last].To == from:
			spans[last].To = run.To
		default:
			spans = append(spans, Span{from, run.To})
		}
		from = run.To
	}
	return spans
}

// Unlisted returns a map with the slots of any that has so many shards, and no list.
func Unlisted(shards int) *Map { return &Map{Shards: make([][]string, shards)} }

// A slotTable holds each slot's shard.
type slotTable [Slots]uint8

// tables returns each slot's shard once m has settled, and before that.
func (m *Map) tables() (owner, giver *slotTable) {
	owner, giver = new(slotTable), new(slotTable)
	slot := 0
	for _, run := range m.runs() {
		for ; slot < run.To; slot++ {
			owner[slot], giver[slot] = uint8(run.Owner), uint8(run.Giver)
		}
	}
	if !m.Moving {
		giver = owner
	}
	return owner, giver
}

func runsOf(owner, giver *slotTable) (runs []Run) {
	for slot := range Slots {
		if slot == Slots-1 || owner[slot] != owner[slot+1] || giver[slot] != giver[slot+1] {
			runs = append(runs, Run{To: slot + 1, Owner: int(owner[slot]), Giver: int(giver[slot])})
		}
	}
	return runs
}

var unlistedRuns sync.Map // by number of shards

// runs gives a map with no list the slots that it always has, which is part of the stored format.
// Each new shard took an equal share from the top of every other.
func (m *Map) runs() []Run {
	if m.Listed() {
		return m.Runs
	}
	if runs, ok := unlistedRuns.Load(m.Size()); ok {
		return runs.([]Run)
	}
	var owner, giver slotTable
	for n := 2; n <= m.Size(); n++ {
		var kept [MaxShards]int
		giver = owner
		for slot, shard := range &giver {
			kept[shard]++
			if kept[shard] > Slots/n {
				owner[slot] = uint8(n - 1)
			}
		}
	}
	runs := runsOf(&owner, &giver)
	unlistedRuns.Store(m.Size(), runs)
	return runs
}

func (m *Map) validateRuns() error {
	if m.Rearranged == 0 && len(m.Runs) == 0 {
		return nil
	}
	end := 0
	for _, run := range m.Runs {
		if run.To <= end || min(run.Owner, run.Giver) < 0 || max(run.Owner, run.Giver) >= m.Size() ||
			m.Removed(run.Owner) || m.Moving && m.Removed(run.Giver) {
			break
		}
		end = run.To
	}
	if !m.Listed() || end != Slots || m.Runs[len(m.Runs)-1].To != Slots {
		return fmt.Errorf("%w: it gives slot %d to no shard that has servers", ErrBadMap, end)
	}
	return nil
}
