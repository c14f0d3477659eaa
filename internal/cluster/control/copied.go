package control

import "slices"

// CopiedTables is what the manager wants of one node's copied tables. The nodes form a tree, whose root follows the store.
type CopiedTables struct {
	// Tables begins with those of the serving version, then has those of any other, and last those
	// that only a rollback would need. Serving counts the first kind, and InUse the first two.
	Tables         []string
	Serving, InUse int
	// Sources has the addresses of the nodes to follow, best first. TheStore may be among them.
	Sources []string
	// Fallbacks is how often in a second a process may read from the store in place of a copy.
	Fallbacks int64
}

// TheStore is a source of copied tables that is no node.
const TheStore = ""

// Equal reports whether two orders say the same.
func (c CopiedTables) Equal(other CopiedTables) bool {
	return slices.Equal(c.Tables, other.Tables) && slices.Equal(c.Sources, other.Sources) &&
		c.Serving == other.Serving && c.InUse == other.InUse && c.Fallbacks == other.Fallbacks
}
