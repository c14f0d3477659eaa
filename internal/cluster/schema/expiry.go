package schema

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrExpires marks a binary that would delete records which are being kept.
var ErrExpires = errors.New("records would be deleted")

// longer returns the longer of two expiries, where 0 is for ever.
func longer(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}

// expiry returns the one that would be in force under t. It is shorter than before only if the
// operator says so or the table is new, so a rollback deletes nothing that was being kept.
func (c *Catalog) expiry(t Table, consent Consent) time.Duration {
	if len(c.Held[t.Name]) == 0 || slices.Contains(consent.Expire, t.Name) {
		return t.KeepFor
	}
	return longer(t.KeepFor, c.Histories[t.Name].KeepFor)
}

func (c *Catalog) checkExpiries(tables []Table, consent Consent) error {
	for _, name := range consent.Expire {
		if t, _ := (Release{Tables: tables}).table(name); t.KeepFor == 0 {
			return fmt.Errorf("the build has no table %q with state.KeepFor, so --expire would do nothing", name)
		}
	}
	return eachTable(tables, func(t Table) error {
		if consent.Rollback || c.expiry(t, consent) == t.KeepFor || c.declaresAlike(t) {
			return nil
		}
		before := "ever"
		if keepFor := c.Histories[t.Name].KeepFor; keepFor > 0 {
			before = keepFor.String()
		}
		return fmt.Errorf("%w: the build keeps them for %v after their last write, and they are now kept for %s; to delete the older ones, pass --expire %s",
			ErrExpires, t.KeepFor, before, t.Name)
	})
}

// declaresAlike reports whether the serving version asks for the same expiry as t. If a rollback or a restore has left a
// longer one in force, that stays, so a fix or a new setting does not have to wait for consent to delete records.
func (c *Catalog) declaresAlike(t Table) bool {
	for _, r := range slices.Backward(c.Releases) {
		if r.Phase != Admitted {
			serving, _ := r.table(t.Name)
			return serving.KeepFor == t.KeepFor
		}
	}
	return false
}

func (c *Catalog) noteExpiries(r Release) {
	for table, h := range c.Histories {
		h.KeepFor = r.Expiries[table]
		c.Histories[table] = h
	}
}

// Expiries returns how long the records of each table that has an expiry are kept. Versions that drain count too.
func (c *Catalog) Expiries() (expiries map[string]time.Duration) {
	for table, h := range c.Histories {
		for _, r := range c.Releases {
			if _, declares := r.table(table); declares && r.Phase == Writing {
				h.KeepFor = longer(h.KeepFor, r.Expiries[table])
			}
		}
		if h.KeepFor > 0 {
			put(&expiries, table, h.KeepFor)
		}
	}
	return expiries
}
