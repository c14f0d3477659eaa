package control

import "slices"

// A Fitness says how fit a process is to run a table's conversions and marshalling methods outside the program's own operations.
type Fitness int

const (
	// HasNoUser is also the Fitness of every process for a table that has no such code, and of one whose build is of v0.9.0 or older.
	HasNoUser Fitness = iota
	// HasReader is that of a process with a module which has read the table in a check. Any other read counts for nothing.
	// It is also the Fitness of a process that lacks only modules which set nothing up.
	HasReader
	// HasWriter is also the Fitness of a process that has all the modules.
	HasWriter
)

// Fitness returns that of p for a table.
func (p *ProcessStatus) Fitness(table string) Fitness {
	switch {
	case slices.Contains(p.Writes, table):
		return HasWriter
	case slices.Contains(p.Reads, table):
		return HasReader
	}
	return HasNoUser
}
