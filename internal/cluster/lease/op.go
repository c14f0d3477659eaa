package lease

import "github.com/placewell/placewell/internal/transport/rpc"

// Renew carries a Request on a node's connection to the leading manager.
const Renew = rpc.Op[Request, Grant](100)
