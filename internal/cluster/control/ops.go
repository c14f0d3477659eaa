package control

import (
	"context"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// The rpc services that carry these messages.
const (
	// FleetService is a manager's, for nodes. Only the leader takes its calls.
	FleetService = "fleet"
	// NodeService is a node's, for its own processes, on ControlFD.
	NodeService = "node"
)

// None is an empty request or reply.
type None struct{}

// A node's calls to the manager. Codes from 10 up belong to the lease.
var (
	// TellStatus comes first on each connection, and again on each change.
	TellStatus = rpc.Op[Status, None](1)
	// WatchOrders waits for orders newer than the given sequence, 0 at first. They
	// leave out or patch what the previous reply on this connection held.
	WatchOrders = rpc.Op[uint64, Orders](2)
	// SendReport delivers measurements.
	SendReport = rpc.Op[Report, None](3)
)

// NextOrders waits for the orders that follow have, which is the zero value at first, and returns them whole.
func NextOrders(ctx context.Context, leader *rpc.Conn, have Orders) (Orders, error) {
	orders, err := WatchOrders.Call(ctx, leader, have.Sequence)
	if err != nil {
		return orders, err
	}
	return orders.Patched(have)
}

// A process's calls to its node.
var (
	// StartProcess comes first.
	StartProcess = rpc.Op[None, Setup](4)
	// WatchProcess is WatchOrders for a process.
	WatchProcess = rpc.Op[uint64, ProcessOrders](5)
	// TellProcess is sent on each change.
	TellProcess = rpc.Op[ProcessStatus, None](6)
	// SendProfile delivers measurements.
	SendProfile = rpc.Op[Profile, None](7)
	// ResizeHeap says that the process is about to touch some bytes of new memory, or has just freed
	// them if they are negative. The node answers when the process may go on.
	ResizeHeap = rpc.Op[int64, None](45)
	// Admit asks for the version to which the node's gateway would pin a request now. It is 0 if there is none.
	Admit = rpc.Op[None, Version](48)
	// TellOperatorCall has an operator's call of the process logged, before the process serves it.
	TellOperatorCall = rpc.Op[rpc.OperatorCall, None](57)
)
