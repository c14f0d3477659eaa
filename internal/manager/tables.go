package manager

import (
	"context"

	"github.com/placewell/placewell/internal/cluster/schema"
)

func (r *leaderState) tables(context.Context, struct{}) ([]schema.Summary, error) {
	state := r.state()
	return state.Data.Summaries(state.Serving.Version), nil
}
