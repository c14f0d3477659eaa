package admin

import (
	"context"

	"github.com/placewell/placewell/internal/manager/planner/profile"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// OpTraffic returns the traffic that the serving version has seen.
	OpTraffic = rpc.Op[struct{}, *profile.File](41)
	// OpExpectTraffic comes before a deploy. It replaces any that was given for another.
	OpExpectTraffic = rpc.Op[ExpectedTraffic, struct{}](42)
)

// ExpectedTraffic is what the deploy with that ID makes its first layout for.
type ExpectedTraffic struct {
	ID      string
	Traffic *profile.File
}

// Traffic returns the traffic that the serving version has seen.
func (c *Client) Traffic(ctx context.Context) (*profile.File, error) {
	return call(ctx, c, OpTraffic, struct{}{})
}

// ExpectTraffic has a deploy, which must not have begun, placed for traffic that was saved earlier.
func (c *Client) ExpectTraffic(ctx context.Context, expected ExpectedTraffic) error {
	return send(ctx, c, OpExpectTraffic, expected)
}
