package control

import (
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Remind tells the leader what restored managers may have forgotten. A node sends it before its first
// status. The reply says that the managers have decided on their store, so that the node should forget any other.
var Remind = rpc.Op[Memory, bool](8)

// Memory is what a node has kept on its disk.
type Memory struct {
	Stores  *kv.Map
	Revoked *pki.Revocations
}
