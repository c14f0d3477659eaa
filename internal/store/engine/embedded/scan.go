package embedded

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/placewell/placewell/internal/store/engine"
)

// A generation keeps its versions in no order of key, so that writes pay nothing for scans. Scans come in
// long series, as in a move or a sweep, and each sorts some more runs of the versions for those that follow.
const (
	runLength = 1024
	// A scan sorts runsPerScan, and 1 in sortShare of the rest, which costs about as much as its search of that rest.
	runsPerScan, sortShare = 2, 4
)

// A sortedRun has the newest version of each key among runLength consecutive ones of a lane, in order of key.
type sortedRun []int32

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

func (l layer) scanLane(into *lowestRows, rows rowLog, lane []int32, runs []sortedRun) {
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
		rests[i] = run.narrow(into, rows)
	}
	for _, number := range slices.Backward(lane[len(runs)*runLength:]) {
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

// sortedRuns returns those that cover the start of a lane. Scans that meet may sort a run twice, which is harmless.
func (g *generation) sortedRuns(first int, rows rowLog, lane []int32) (runs []sortedRun) {
	if known := g.sorted[first].Load(); known != nil {
		runs = *known
	}
	whole := len(lane) / runLength
	if len(runs) >= whole {
		return runs[:whole]
	}
	more := slices.Clip(runs)
	for len(more) < min(whole, len(runs)+runsPerScan+(whole-len(runs))/sortShare) {
		more = append(more, sortRun(rows, lane[len(more)*runLength:][:runLength], func() {}))
	}
	g.sorted[first].Store(&more)
	return more
}

// sortRun calls pause now and then.
func sortRun(rows rowLog, numbers []int32, pause func()) sortedRun {
	type keyed struct {
		key    []byte
		number int32
	}
	all := make([]keyed, len(numbers))
	for i, number := range numbers {
		key, _ := rows.row(number)
		all[i] = keyed{key, number}
	}
	compared := 0
	slices.SortFunc(all, func(a, b keyed) int {
		compared++
		if compared%runLength == 0 {
			pause()
		}
		return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(b.number, a.number))
	})
	all = slices.CompactFunc(all, func(a, b keyed) bool { return bytes.Equal(a.key, b.key) })
	run := make(sortedRun, len(all))
	for i, k := range all {
		run[i] = k.number
	}
	return run
}
