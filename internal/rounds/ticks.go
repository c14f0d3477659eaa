package rounds

import (
	"bytes"
	"strconv"
)

// ticks is the time that some cores have had, and how much of it they were idle.
type ticks struct {
	cores     int
	idle, all uint64
}

// idleSince returns the idle part of the time since before, or 1 if that is not known.
func (t ticks) idleSince(before ticks) float64 {
	if before.all == 0 || t.all <= before.all || t.idle < before.idle {
		return 1
	}
	return float64(t.idle-before.idle) / float64(t.all-before.all)
}

// parseTicks adds up the lines of /proc/stat for the cores that are ours.
func parseTicks(stat []byte, ours func(core int) bool) (t ticks) {
	// The columns after steal repeat earlier ones.
	const idle, iowait, steal = 4, 5, 8
	for line := range bytes.Lines(stat) {
		name, ok := bytes.CutPrefix(line, []byte("cpu"))
		if !ok {
			break
		}
		name, _, _ = bytes.Cut(name, []byte(" "))
		if core, err := strconv.ParseUint(string(name), 10, 16); err != nil || !ours(int(core)) {
			continue
		}
		t.cores++
		column := 0
		for field := range bytes.FieldsSeq(line) {
			if n, err := strconv.ParseUint(string(field), 10, 48); err == nil && column <= steal {
				if t.all += n; column == idle || column == iowait {
					t.idle += n
				}
			}
			column++
		}
	}
	return t
}
