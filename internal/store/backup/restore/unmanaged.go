package restore

import (
	"context"

	"github.com/placewell/placewell/internal/store/manage"
)

// Unmanaged stands in for the Managers of a store that has none, as in a benchmark. It lets every run go on.
type Unmanaged struct {
	Client          *manage.Client
	BeginGeneration func(context.Context) error
}

// OrderRestore implements Managers.
func (u Unmanaged) OrderRestore(ctx context.Context, order manage.RestoreOrder) error {
	if order.Phase != manage.Stopping {
		return nil
	}
	for i, in := range manage.DiscoverTopology(u.Client.Map(), u.Client.Inspector(ctx)).Shards {
		if in.Serves() {
			if err := u.Client.Stop(ctx, i); err != nil {
				return err
			}
		}
	}
	return nil
}

// Restoring implements Managers.
func (Unmanaged) Restoring(context.Context) (bool, error) { return true, nil }

// FinishRestore implements Managers.
func (u Unmanaged) FinishRestore(ctx context.Context, _ uint64, _ []byte) error {
	return u.BeginGeneration(ctx)
}
