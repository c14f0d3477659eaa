package kv

import "context"

// Describe asks one server, which need not be in the map, what it is.
func (c *Client) Describe(ctx context.Context, address string) (Description, error) {
	return callServer(ctx, c, address, OpDescribe)
}
