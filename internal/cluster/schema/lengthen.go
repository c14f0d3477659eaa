package schema

import (
	"maps"
	"time"
)

// Lengthen keeps the records of a table that has a history for at least keepFor, where 0 is for ever.
// That holds beyond the cut of the version that has been admitted.
func (c *Catalog) Lengthen(table string, keepFor time.Duration) {
	h := c.Histories[table]
	if !h.ExpiresBefore(keepFor) {
		return
	}
	h.KeepFor = keepFor
	c.Histories[table] = h
	for i, r := range c.Releases {
		if own, expires := r.Expiries[table]; expires && r.Phase == Admitted {
			c.Releases[i].Expiries = maps.Clone(r.Expiries)
			c.Releases[i].Expiries[table] = longer(own, keepFor)
		}
	}
}

// ExpiresBefore reports whether h has a shorter expiry than keepFor.
func (h History) ExpiresBefore(keepFor time.Duration) bool {
	return longer(h.KeepFor, keepFor) != h.KeepFor
}
