package schema

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A restart is a version that runs the serving build again with other secrets. It uses the tables just as the serving
// version does, so it shuts nobody out and needs no consent, but for one thing: marshalling methods may use a secret.
// An index that depends on them would then miss its records, unless it is filled again.

// serving returns the release of the latest cut.
func (c *Catalog) serving() (Release, bool) {
	for _, r := range slices.Backward(c.Releases) {
		if r.Phase == Writing {
			return r, true
		}
	}
	return Release{}, false
}

// CheckRestart is Check for a restart. Of the consent, only Breaking counts.
func (c *Catalog) CheckRestart(consent Consent) error {
	serving, found := c.serving()
	if !found {
		return errors.New("no build serves")
	}
	return eachTable(serving.Tables, func(t Table) error {
		if err := c.checkReads(t); err != nil || consent.Breaking || len(t.Refilled) == 0 {
			return err
		}
		groups := make([]string, len(t.Refilled))
		for i, index := range t.Refilled {
			groups[i] = groupOfIndex(index)
		}
		return fmt.Errorf("%w: the index by %s would refuse every read until it had been filled again, since one of its fields marshals itself, "+
			"and may do so with a secret; deploy it with state.StableMethods if it does not, or pass --allow-breaking", ErrBreaking, strings.Join(groups, " and "))
	})
}

// AdmitRestart is Admit for a restart.
func (c *Catalog) AdmitRestart(version uint64, consent Consent) error {
	if c.find(version) != nil {
		return nil
	}
	if err := c.CheckRestart(consent); err != nil {
		return err
	}
	c.remove(func(r Release) bool { return r.Phase == Admitted })
	r, _ := c.serving()
	r.Version, r.Phase, r.Uses, r.Expiries = version, Admitted, maps.Clone(r.Uses), nil
	for _, t := range r.Tables {
		use, fresh := r.Uses[t.Name], c.epochs(version, t, consent)
		use.Numbers, use.Indexes = c.Histories[t.Name].Numbers, maps.Clone(use.Indexes)
		for _, index := range t.Refilled {
			put(&use.Indexes, index, fresh[index])
		}
		use.Ends = c.ends(t, use.Indexes)
		put(&r.Uses, t.Name, use)
		if keepFor := c.expiry(t, Consent{}); keepFor > 0 {
			put(&r.Expiries, t.Name, keepFor)
		}
	}
	c.Releases = append(c.Releases, r)
	return nil
}
