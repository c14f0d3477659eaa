package replica

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestSparesFormAGroupAndTakeSeats(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, func(config *Config) { config.Members = nil })
	wantError(t, c.bootstrap(), "was started with the members []")
	must.Pass(t, c.operator().Form(c.ctx))
	c.write(0, 10)

	before, dead, spare := c.operator(), c.members[0], c.newMember()
	c.stop(dead)
	c.members[0] = spare
	c.start(spare)
	must.Pass(t, before.Replace(c.ctx, dead.address, spare.address))
	c.expect(10)
}
