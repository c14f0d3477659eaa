package route

import (
	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// maxOthers is how many replicas Others returns.
const maxOthers = 4

// Others returns connections to a few of a module's replicas in other processes, and
// dials more for the next time if there are too few. It reports whether there is any such
// replica among the peers, answering or not.
func (r *Router) Others(module int) (conns []*rpc.Conn, exist bool) {
	links := r.table.Load().holders[module].links
	first, wanted := xxhash.Sum64String(r.config.Machine), maxOthers
	for i := 0; i < len(links) && wanted > 0; i++ {
		l := links[(first+uint64(i))%uint64(len(links))]
		if l.peer.Incarnation == r.config.Self {
			continue
		}
		exist = true
		if l.openInTurn() || !l.dialled.Load() {
			wanted--
		} else if conn := l.usable(); conn != nil {
			conns, wanted = append(conns, conn), wanted-1
		}
	}
	return conns, exist
}
