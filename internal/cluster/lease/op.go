package lease

import (
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Renew carries a Request on a node's connection to the leading manager.
const Renew = rpc.Op[Request, Grant](100)

// RenewApart is Renew on a connection that carries nothing else, outside any session. The leader refuses it
// unless it has lately had a session with the holder, and a manager of v0.9.0 always does.
const RenewApart = rpc.Op[NamedRequest, Grant](104)

// NamedRequest is a Request with the name of its holder's machine.
type NamedRequest struct {
	Machine string
	Request Request
}

// Count asks for the Countdown to a version's cut. Any manager answers it, outside any session.
const Count = rpc.Op[control.Version, Countdown](103)
