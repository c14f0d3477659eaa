package admin

import (
	"context"
	"errors"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpTables describes the program's tables.
const OpTables = rpc.Op[struct{}, []schema.Summary](90)

// ErrNoTables is the answer of a leader that does not have OpTables.
var ErrNoTables = errors.New("the managers run v0.6.0, which cannot describe the tables")

// Tables describes each table that a version has declared or that has records.
func (c *Client) Tables(ctx context.Context) ([]schema.Summary, error) {
	tables, err := call(ctx, c, OpTables, struct{}{})
	if OpTables.LackedBy(err) {
		return nil, ErrNoTables
	}
	return tables, err
}
