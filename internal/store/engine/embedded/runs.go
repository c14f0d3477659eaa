package embedded

import (
	"bytes"
	"cmp"
	"slices"
)

// A generation keeps its versions in no order of key, so that writes pay nothing for scans. Each scan sorts the versions that
// have come since the last, and merges runs of like length. So it searches a few runs, and passes a few versions one by one.
const (
	// A scan sorts from shortestRun to runLength versions at once.
	shortestRun, runLength = 16, 1024
	// longestRun bounds the versions that a run covers, and so the time that a merge takes from one scan.
	longestRun = 16 * runLength
	// A scan sorts runsPerScan runs, and 1 in sortShare of the rest, which costs about as much as its search of that rest.
	runsPerScan, sortShare = 2, 4
)

// A sortedRun has versions in order of key, and at most one of each key.
type sortedRun []int32

// A coveringRun stands for the versions lane[from:to]. It has the newest of each key, unless the row came and went by then.
type coveringRun struct {
	sorted   sortedRun
	from, to int
}

// covered returns how many of a lane's first versions its runs stand for.
func covered(runs []coveringRun) int {
	if len(runs) == 0 {
		return 0
	}
	return runs[len(runs)-1].to
}

// sortedRuns returns runs that cover the start of a lane. Scans that meet may sort a run twice, which is harmless.
func (g *generation) sortedRuns(first int, rows rowLog, lane []int32) (runs []coveringRun) {
	known := g.sorted[first].Load()
	if known != nil {
		runs = *known
	}
	if covered(runs)+shortestRun > len(lane) {
		for covered(runs) > len(lane) { // A later reader has merged these with versions that this one must not see.
			runs = runs[:len(runs)-1]
		}
		return runs
	}
	more := append(make([]coveringRun, 0, len(runs)+1), runs...)
	end := min(len(lane), covered(runs)+runsPerScan*runLength+(len(lane)-covered(runs))/sortShare)
	for from := covered(more); from < end; from = covered(more) {
		to := min(from+runLength, end)
		last := coveringRun{sortRun(rows, lane[from:to], func() {}), from, to}
		for ; len(more) > 0 && more[len(more)-1].mergesWith(last); more = more[:len(more)-1] {
			older := more[len(more)-1]
			last = coveringRun{merge(rows, older.sorted, last.sorted, lane[to-1]+1), older.from, to}
		}
		more = append(more, last)
	}
	g.sorted[first].CompareAndSwap(known, &more)
	return more
}

func (r coveringRun) mergesWith(next coveringRun) bool {
	return r.to-r.from < 2*(next.to-next.from) && next.to-r.from <= longestRun
}

// merge joins two runs for readers of the state below limit, or of a later one.
func merge(rows rowLog, older, newer sortedRun, limit int32) sortedRun {
	merged := make(sortedRun, 0, len(older)+len(newer))
	keep := func(number int32) {
		if !rows.undone(number, limit) {
			merged = append(merged, number)
		}
	}
	for _, number := range newer {
		key, _ := rows.row(number)
		for ; len(older) > 0; older = older[1:] {
			olderKey, _ := rows.row(older[0])
			if order := bytes.Compare(olderKey, key); order > 0 {
				break
			} else if order < 0 {
				keep(older[0])
			}
		}
		keep(number)
	}
	for _, number := range older {
		keep(number)
	}
	return merged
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
