package heal

import (
	"slices"
	"time"
)

// unused lists the servers that have been up for the whole delay, and neither had a seat nor been a spare.
func (h *Healer) unused(v View, elapsed time.Duration) (unused []string) {
	unusedFor, spares := map[string]time.Duration{}, slices.Concat(v.Spares(true), v.Spares(false))
	for address, s := range v.Servers {
		if s.Up && v.GroupOf(address) == "" && !slices.Contains(spares, address) {
			if unusedFor[address] = h.unusedFor[address] + elapsed; unusedFor[address] >= h.Delay {
				unused = append(unused, address)
			}
		}
	}
	h.unusedFor = unusedFor
	slices.Sort(unused)
	return unused
}
