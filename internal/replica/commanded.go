package replica

import "github.com/placewell/placewell/internal/replica/consensus"

// Commanded is that of consensus.Core.
func (g *Group) Commanded() (commanded bool, err error) {
	err = g.with(func(c *consensus.Core) { commanded = c.Commanded() })
	return commanded, err
}
