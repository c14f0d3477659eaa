package admin

import (
	"context"

	"github.com/placewell/placewell/internal/rpc"
)

// OpSettings returns the settings that a deploy which was queued now would keep.
const OpSettings = rpc.Op[struct{}, Settings](30)

// Settings is the settings file of a version. The zero value means that no version
// serves or is on its way.
type Settings struct {
	Version uint64
	// Pending says that the version has not been cut to, so it may yet be dropped.
	Pending bool
	Text    []byte
}

// Settings returns the settings that will serve once every queued rollout is done.
func (c *Client) Settings(ctx context.Context) (Settings, error) {
	return call(ctx, c, OpSettings, struct{}{})
}
