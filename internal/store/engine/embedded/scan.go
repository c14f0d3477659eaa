package embedded

import (
	"slices"
	"sort"

	"github.com/placewell/placewell/internal/store/engine"
)

// scan adds the rows of a range that is not empty, newest first.
func (at memorySnapshot) scan(into *lowestRows) {
	for _, l := range at.layers {
		for first := int((into.from + "\x00")[0]); first <= int(into.to[0]); first++ {
			// What is below their present lengths never changes, so needs no lock.
			at.machine.mu.RLock()
			lane, rows := l.lanes[first], l.rowLog
			at.machine.mu.RUnlock()
			visible, _ := slices.BinarySearch(lane, l.limit)
			l.scanLane(into, rows, lane[:visible], l.sortedRuns(first, rows, lane[:visible]))
		}
		for _, d := range l.drops {
			into.dropped = append(into.dropped, d.keyRange)
		}
	}
}

func (l layer) scanLane(into *lowestRows, rows rowLog, lane []int32, runs []coveringRun) {
	add := func(number int32) (more bool) {
		if rows.undone(number, l.limit) {
			return true
		}
		key, value := rows.row(number)
		more = string(key) < into.to
		if more && string(key) >= into.from && !hides(l.drops, key, number) {
			into.add(engine.Row{Key: string(key), Value: value})
		}
		return more
	}
	rests := make([]sortedRun, len(runs))
	for i, run := range runs {
		rests[i] = run.sorted.narrow(into, rows)
	}
	for _, number := range slices.Backward(lane[covered(runs):]) {
		add(number)
	}
	for _, rest := range slices.Backward(rests) {
		for len(rest) > 0 && add(rest[0]) {
			rest = rest[1:]
		}
	}
}

// narrow returns the run from the start of a range on, and ends the range where this run alone would fill it.
// Where keys rise with time, as in a queue, each run would otherwise add rows only for the next older one to displace them.
func (run sortedRun) narrow(into *lowestRows, rows rowLog) sortedRun {
	run = run[sort.Search(len(run), func(i int) bool {
		key, _ := rows.row(run[i])
		return string(key) >= into.from
	}):]
	if len(run) > into.limit {
		if key, _ := rows.row(run[into.limit]); string(key) < into.to {
			into.to = string(key)
		}
	}
	return run
}
