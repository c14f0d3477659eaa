package schema

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
)

// checkRefills refuses a table that puts an unfilled index in the place of one that serves. Every read of it would fail
// from the cut until it had been filled, and again after a rollback. An index that is only added has no readers yet.
func (c *Catalog) checkRefills(t Table, consent Consent) error {
	if consent.Rollback {
		return nil
	}
	serving, next := c.Histories[t.Name].Indexes, c.epochs(0, t, Consent{})
	goesOn := func(index string) bool {
		epoch, serves := serving[index]
		return serves && next[index] == epoch && !epoch.Single
	}
	for _, was := range slices.Sorted(maps.Keys(serving)) {
		replaces := func(index string) bool { return !goesOn(index) && groupOfIndex(index) == groupOfIndex(was) }
		if i := slices.IndexFunc(t.Indexes, replaces); i >= 0 && !goesOn(was) {
			return fmt.Errorf("%w: the index by %s would refuse every read until it had been filled again, since %s; or pass --allow-breaking",
				ErrBreaking, groupOfIndex(was), c.whyRefilled(t, was, t.Indexes[i]))
		}
	}
	return nil
}

func (c *Catalog) whyRefilled(t Table, was, index string) string {
	number := numberOfIndex(index)
	switch {
	case slices.Contains(t.Refilled, index):
		return "one of its fields marshals itself; give it state.StableMethods, after which only one more deploy fills it"
	case number > numberOfIndex(was):
		return fmt.Sprintf("the table has a new number; give the index state.SameSince(%d) if no conversion changes its fields", numberOfIndex(was))
	case c.convertsBelow(t, number):
		return "some records are still converted as they are read; each deploy fills it until they have been swept"
	case index == was:
		return "the serving version did not give it state.StableMethods"
	}
	return "its definition has changed; add the new index beside the old one, and read it in a later deploy"
}

// groupOfIndex returns the field with which an index's name begins, in its quotes.
func groupOfIndex(name string) string {
	group, _ := strconv.QuotedPrefix(name) // A name without one has the group "".
	return group
}
