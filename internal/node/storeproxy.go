package node

import (
	"fmt"
	"net"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// serveStoreProxy lets the machine's processes use the node's links to the store, until stop is called.
func (n *node) serveStoreProxy() (address string, stop func(), err error) {
	address = fmt.Sprintf("@placewell-store-%016x", n.config.Machine.Incarnation)
	listener, err := net.Listen("unix", address)
	if err != nil {
		return "", nil, fmt.Errorf("listening for the processes' store operations: %w", err)
	}
	server := new(rpc.Server)
	n.store.ServeProxy(server)
	go func() { _ = server.Serve(listener) }() // It returns only once the listener is closed.
	return address, func() { server.Close() }, nil
}
