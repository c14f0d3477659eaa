package schema

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A build of v0.8.0 is unguarded: it marshals a type afresh at every write, and drops what its methods do not read.
// This file keeps such a build from records in which another may have stored more.

// holdsUnguarded reports whether t is from a build of v0.8.0 that stores the named type.
func (t Table) holdsUnguarded(name string) bool {
	return t.ErasesCarried && slices.ContainsFunc(t.Forms, func(f Form) bool { return hasType(f.Fields, name) })
}

// mayGrow reports whether a build with one edition may store what a build with the other drops.
func mayGrow(a, b Edition) bool { return !b.Settled && mayRefuseWrites(a, b) }

// putEdition records the latest edition of a type in a history.
func putEdition(editions *map[string]Edition, name string, edition Edition) {
	if was, known := (*editions)[name]; known && (was.Changed || mayGrow(was, edition)) {
		edition.Changed = true
	}
	put(editions, name, edition)
}

func (c *Catalog) checkUnguarded(t Table, consent Consent) error {
	if t.ErasesCarried {
		return c.checkUnguardedReturn(t)
	}
	if consent.Rollback {
		return nil
	}
	types := slices.DeleteFunc(slices.Sorted(maps.Keys(t.Editions)), func(name string) bool { return !c.endangers(t, name) })
	if len(types) == 0 {
		return nil
	}
	return fmt.Errorf("%w: a build of v0.8.0 stores %s by its own marshalling methods, and would drop whatever this build adds to it, while it drains "+
		"or after a rollback; deploy the type unchanged with --allow-breaking, and change it once that build has exited",
		ErrBreaking, strings.Join(types, " and "))
}

// endangers reports whether t may store something in the named type that an unguarded build would then drop.
func (c *Catalog) endangers(t Table, name string) bool {
	edition := t.Editions[name]
	if edition.Trusted || edition.Settled {
		return false
	}
	// The first edition is one that the operator has vouched for. Until there is one, no rollback could be checked either.
	was, described := c.Histories[t.Name].Editions[name]
	if described && !was.Changed && !mayGrow(was, edition) {
		return false
	}
	return !described && c.Last[t.Name].holdsUnguarded(name) || slices.ContainsFunc(c.Releases, func(r Release) bool {
		other, _ := r.table(t.Name)
		return other.holdsUnguarded(name) && (r.Phase == Writing || !described && r.Phase == Retired)
	})
}

// checkUnguardedReturn refuses a build of v0.8.0, in a rollback too, once a type that it stores has changed.
func (c *Catalog) checkUnguardedReturn(t Table) error {
	last, _ := c.last(t.Name)
	editions := c.Histories[t.Name].Editions
	types := slices.DeleteFunc(slices.Sorted(maps.Keys(editions)), func(name string) bool {
		return !editions[name].Changed || !t.holdsUnguarded(name) || last.holdsUnguarded(name)
	})
	if len(types) == 0 {
		return nil
	}
	return fmt.Errorf("%w: it was built with v0.8.0, so its writes would drop whatever later builds have added to %s; "+
		"build it again with this release, or pass --allow-breaking to lose that", ErrBreaking, strings.Join(types, " and "))
}
