package admin

import (
	"context"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpGateways tells a load balancer where to send each route.
const OpGateways = rpc.Op[struct{}, *Gateways](120)

// Gateways is the serving version's plan, as a load balancer needs it.
type Gateways struct {
	// Routes holds the patterns of the program's routes.
	Routes []string
	// List includes the machines that are down, since health checks learn of their return sooner.
	List []Gateway
}

// Gateway is one machine's public port.
type Gateway struct {
	Machine, URL string
	// Weights says for each route how many of its requests the machine should get, as a part of the most that any gets.
	Weights []float32
}

// Gateways returns the gateways, and their weights for each route.
func (c *Client) Gateways(ctx context.Context) (*Gateways, error) {
	return call(ctx, c, OpGateways, struct{}{})
}
