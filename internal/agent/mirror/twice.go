package mirror

import (
	"slices"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/scratch"
)

// A copy is told its own write only if the real record has just those bytes. That favours the version that wrote the record,
// so a stop of one copy alone shows no difference. The calls that the copies have made do.

// inNew words a cause that has stopped the new copy, and not the old one.
func inNew(cause scratch.Cause, old result) scratch.Cause {
	if old.store.HasAlso(cause) {
		return cause
	}
	return cause + ", which the old version does not"
}

// compareTwice is for a round in which some copy has changed a record twice, and cannot be compared in anything else.
// That a copy reads its own write says nothing, since a good release may. A second change that the old version does not make is a difference.
func (t *Trial) compareTwice(results [3]result, cause scratch.Cause) (Round, scratch.Cause) {
	first, second, third := len(results[0].twice) > 0, len(results[1].twice) > 0, len(results[2].twice) > 0
	switch {
	case first && !second && !third:
		return Round{noise: t.twiceAlone(results, 0)}, cause
	case !first && !second:
		return Round{noise: t.twiceAlone(results, 2)}, cause
	case first || third:
		return Round{}, cause
	case !results[0].asRequest || !results[2].asRequest:
		return Round{}, unlikeRequest
	}
	cause = inNew(cause, results[0])
	if differed := t.twiceAlone(results, 1); len(differed) > 0 {
		return Round{id: results[1].id, differed: differed, partly: cause}, ""
	}
	return Round{}, cause
}

// twiceAlone names a field for each table with a record that the copy at i has changed again, in more calls than either other copy made.
// It leaves out those that are expected.
func (t *Trial) twiceAlone(results [3]result, i int) (names []string) {
	own, a, b := results[i].store.WriteCalls(), results[(i+1)%3].store.WriteCalls(), results[(i+2)%3].store.WriteCalls()
	for _, key := range results[i].twice {
		if name := nameOf(key) + control.Within + ".(twice)"; own[key] > max(callsLike(key, a, own), callsLike(key, b, own)) && !t.expects(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// callsLike returns how many calls another copy made for one of a copy's own keys. If it made none,
// it may name the record otherwise, so the most for a key of that table which only it has are returned.
func callsLike(key kv.Key, other, own map[kv.Key]int) (most int) {
	if calls := other[key]; calls > 0 {
		return calls
	}
	for k, calls := range other {
		if k.Space == key.Space && own[k] == 0 {
			most = max(most, calls)
		}
	}
	return most
}
