package control

import "github.com/placewell/placewell/internal/transport/rpc"

// Witnesses asks the manager for a few other nodes, which can show whether the caller can be reached.
var Witnesses = rpc.Op[None, []Contact](9)

// A Contact says where one run of a node should answer.
type Contact struct {
	Name, Address string
	Incarnation   Incarnation
	// Unreachable is set if the node's own status says so.
	Unreachable bool `cbor:",omitempty"`
}
