package lease

import (
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Renew carries a Request on a node's connection to the leading manager.
const Renew = rpc.Op[Request, Grant](100)

// Count asks for the Countdown to a version's cut. Any manager answers it, outside any session.
const Count = rpc.Op[control.Version, Countdown](103)
