package admin

import (
	"context"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpGateways tells a load balancer where to send each route.
const OpGateways = rpc.Op[struct{}, *Gateways](120)

// Gateways is the serving version's plan, as a load balancer needs it.
type Gateways struct {
	// Routes holds the patterns of the program's routes.
	Routes []string
	// Keys says where each route's requests carry their key.
	Keys []RouteKey
	// CallerHeader and CredentialHeaders are the program's.
	CallerHeader      string
	CredentialHeaders []string
	// Owners holds what route.Directory.Owners returns for each module that Keys names.
	Owners map[string]map[string]float32
	// List includes the machines that are down, since health checks learn of their return sooner.
	List []Gateway
}

// RouteKey is a route's key, if it has one.
type RouteKey struct {
	// Param is a wildcard of the route's pattern, or else a query parameter.
	Param string
	// Module is the module at whose owners the requests should enter. It is empty while the plan does not allow that.
	Module string
}

// Gateway is one machine's public port.
type Gateway struct {
	Machine, URL, Zone string
	// Incarnation changes when its node restarts. A manager of v0.9.0 sends neither this nor the Zone.
	Incarnation control.Incarnation
	// Weights says for each route how many of its requests the machine should get, as a part of the most that any gets.
	Weights []float32
}

// Gateways returns the gateways, and their weights for each route.
func (c *Client) Gateways(ctx context.Context) (*Gateways, error) {
	return call(ctx, c, OpGateways, struct{}{})
}
