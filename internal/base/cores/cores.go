// Package cores tells how busy the cores are that this process may run on.
package cores

import (
	"bytes"
	"strconv"
)

// Ticks is the time that some cores have had, and how much of it they were idle.
type Ticks struct {
	Cores     int
	Idle, All uint64
	// Stolen is the part of the rest in which they had work, but a hypervisor ran something else.
	Stolen uint64
}

// StolenSince returns the stolen part of the time since before, or 0 if that is not known.
func (t Ticks) StolenSince(before Ticks) float64 {
	if before.All == 0 || t.All <= before.All || t.Stolen < before.Stolen {
		return 0
	}
	return float64(t.Stolen-before.Stolen) / float64(t.All-before.All)
}

// IdleSince returns the idle part of the time since before, or 1 if that is not known.
func (t Ticks) IdleSince(before Ticks) float64 {
	if before.All == 0 || t.All <= before.All || t.Idle < before.Idle {
		return 1
	}
	return float64(t.Idle-before.Idle) / float64(t.All-before.All)
}

// parse adds up the lines of /proc/stat for the cores that are ours.
func parse(stat []byte, ours func(core int) bool) (t Ticks) {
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
		t.Cores++
		column := 0
		for field := range bytes.FieldsSeq(line) {
			if n, err := strconv.ParseUint(string(field), 10, 48); err == nil && column <= steal {
				if t.All += n; column == idle || column == iowait {
					t.Idle += n
				} else if column == steal {
					t.Stolen += n
				}
			}
			column++
		}
	}
	return t
}
