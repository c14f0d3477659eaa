package supervisor

import (
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
)

// servingStep is how finely processes are told of a coming cut. Its bound moves with each of the many grants just before it.
const servingStep = clock.Time(100 * time.Millisecond)

// servesUntil returns ProcessOrders.ServesUntil. A node that has agreed to a cut may be cut off before it hears the outcome, with most of its lease left.
func servesUntil(rights lease.Rights, orders control.VersionOrders) clock.Time {
	serves := orders.Stage == control.Serving || orders.Stage == control.Alone
	for _, right := range []lease.Window{rights.Older, rights.Newer} {
		if serves && right.Version == orders.Version && right.Until < rights.Until-servingStep {
			return max(right.Until-right.Until%servingStep, 1)
		}
	}
	return 0
}
