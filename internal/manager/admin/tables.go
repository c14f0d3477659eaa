package admin

import (
	"context"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpTables describes the program's tables.
const OpTables = rpc.Op[struct{}, []schema.Summary](90)

// Tables describes each table that a version has declared or that has records.
func (c *Client) Tables(ctx context.Context) ([]schema.Summary, error) {
	return call(ctx, c, OpTables, struct{}{})
}
