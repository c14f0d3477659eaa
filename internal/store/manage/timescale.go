package manage

import (
	"context"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpTimescale asks a server to read its timescale.
const OpTimescale = rpc.Op[struct{}, TimescaleReading](74)

// A TimescaleReading is the time on a timescale, which is a clock that is never set. Each server keeps
// one on its monotonic clock. When it needs another time, it begins another timescale with a new name.
type TimescaleReading struct {
	Name string
	Time kv.Instant
	// Slow means that the timescale runs at half speed, to let the time of day catch up with it.
	Slow bool `cbor:",omitempty"`
}

// Timescale asks a server to read its timescale.
func (c *Client) Timescale(ctx context.Context, address string) (TimescaleReading, error) {
	return kv.CallServer(ctx, c.Client, address, OpTimescale, struct{}{})
}

// OpWallClock asks a server for the time on its host.
const OpWallClock = rpc.Op[struct{}, kv.Instant](70)

// WallClock asks a server for the time on its host.
func (c *Client) WallClock(ctx context.Context, address string) (kv.Instant, error) {
	return kv.CallServer(ctx, c.Client, address, OpWallClock, struct{}{})
}
