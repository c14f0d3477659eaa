package consensus

import "sort"

// Commanded reports whether the log's RecoveryEpoch began with an entry of the leader whom Recover elected.
// Replicas that have only heard of that leader's term begin theirs in a later one.
func (c *Core) Commanded() bool {
	termAt := func(i int) uint64 {
		term, _ := c.log.Term(uint64(i)) // It is 0 for an entry that has been dropped.
		return term
	}
	applied := c.log.applied
	first := termAt(sort.Search(int(applied.Index), func(i int) bool { return RecoveryEpoch(termAt(i)) == RecoveryEpoch(applied.Term) }))
	return first > termsPerRecovery && first%termsPerRecovery <= 2
}
