package supervisor

import (
	"testing"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
)

func TestAProcessIsToldOfACutThatItsNodeHasAgreedTo(t *testing.T) {
	const leased = 100 * servingStep
	f, v := newFixture(t), &version{orders: control.VersionOrders{Version: 1, Stage: control.Alone}}
	for admits, want := range map[clock.Time]clock.Time{leased - 1: 0, 5*servingStep + 1: 5 * servingStep} {
		f.SetRights(lease.Rights{Until: leased, Newer: lease.Window{Version: 1, Until: admits}})
		f.mu.Lock()
		if got := f.processOrders(v, &slot{ctx: t.Context()}).ServesUntil; got != want {
			t.Errorf("with a right until %v, it serves until %v", admits, got)
		}
		f.mu.Unlock()
	}
}
