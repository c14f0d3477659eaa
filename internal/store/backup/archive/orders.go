package archive

import (
	"context"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// The managers and the store may both go back to before an order, so the target keeps each order's retention too.
const (
	ordersFolder = "orders/"
	orderForm    = ordersFolder + "%d-%d"
)

// NoteOrder records a plan's date and retention.
func (a *Archive) NoteOrder(ctx context.Context, plan manage.BackupPlan) error {
	return a.putPacked(ctx, fmt.Sprintf(orderForm, plan.Given, plan.Retention), nil)
}

// LastRetention returns that of the latest order which a shard has carried out here, or 0 if none was given after a date.
func (a *Archive) LastRetention(ctx context.Context, after kv.Instant) (time.Duration, error) {
	names, err := a.list(ctx, ordersFolder, "")
	last := manage.BackupPlan{Given: after}
	for _, name := range names {
		var order manage.BackupPlan
		if scans(name, orderForm, &order.Given, &order.Retention) && order.Given > last.Given {
			last = order
		}
	}
	return last.Retention, err
}
