package placewell

import (
	"context"

	"github.com/placewell/placewell/internal/agent"
)

// Count records one good event of the program's own, such as a booking made, under a fixed name.
// A new version that counts a signal under half as often as the one before is judged bad, even if
// all its answers look right. Count costs one atomic addition, and a program may use 100 names.
func Count(ctx context.Context, signal string) { agent.Count(ctx, signal) }
