package manage

import (
	"errors"
	"slices"
)

// A restore reads each shard's Provenance from the target, and the managers take it from the shard's own account.
// Both then ask CheckProvenance, so that the backup's age counts no instant that a restore would refuse.

var (
	// ErrTwoClusters refuses an instant that some shard may have reached in a clone of the cluster.
	ErrTwoClusters = errors.New("the backup may have the shards of two clusters, since no one leader of the managers saw to them all")
	// ErrUnordered refuses an instant at which a restore might keep a client's later request and lose an earlier one.
	ErrUnordered = errors.New("the shards could not compare their clocks then, or those disagreed, so a restore might keep a later request and lose an earlier one")
)

// A Provenance says how one shard's backup came to an instant.
type Provenance struct {
	// Leaderships are those of the managers under which the shard had its log up to then.
	Leaderships Names
	// Timescales are those on which its commits around then were dated.
	Timescales Names
}

// Names counts only if Said is set, since earlier releases gave none.
type Names struct {
	List []string
	Said bool
}

// CheckProvenance returns an error if some shards must not be restored together.
func CheckProvenance(shards []Provenance) error {
	share := func(namesOf func(Provenance) Names) bool {
		var lists [][]string
		for _, shard := range shards {
			if names := namesOf(shard); names.Said {
				lists = append(lists, names.List)
			}
		}
		return ShareAName(lists)
	}
	switch {
	case len(shards) < 2:
	case !share(func(p Provenance) Names { return p.Leaderships }):
		return ErrTwoClusters
	case !share(func(p Provenance) Names { return p.Timescales }):
		return ErrUnordered
	}
	return nil
}

// ShareAName reports whether some name is in all of the lists. It does if there are none.
func ShareAName(lists [][]string) bool {
	inAll := func(name string) bool {
		return !slices.ContainsFunc(lists, func(list []string) bool { return !slices.Contains(list, name) })
	}
	return len(lists) == 0 || slices.ContainsFunc(lists[0], inAll)
}
