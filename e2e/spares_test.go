package e2e

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestReplaceTakesNoServerOfAnotherShard(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	second := c.spares("store", "a", "b", "c")
	c.ok("shard", "form", "2")
	// With the others down, this one stays as empty as the servers of a shard that is about to be founded.
	second[1].Kill()
	second[2].Kill()
	c.wipe(second[0])
	contains(t, c.fails("replace", c.Shards[0][0].Address, second[0].Address), "has a seat in shard 2")
}

func TestASpareIsKeptForTheReplaceThatNamesIt(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	shard, spare := c.Shards[0], c.spares("store", "a")[0]
	c.awaitState(admin.ServerSpare, spare)
	shard[0].Kill()
	shard[1].Kill()
	replaced := make(chan error, 1)
	go func() {
		_, _, err := c.try("replace", shard[0].Address, spare.Address)
		replaced <- err
	}()
	c.awaitState(admin.ServerUnused, spare)

	must.Pass(t, shard[0].Start())
	must.Pass(t, shard[1].Start())
	must.Pass(t, <-replaced)
	c.awaitState(admin.ServerMember, spare)
}

func TestASpareIsAtWorkOnlyWhileItAnswers(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	for _, role := range []string{"store", "manager"} {
		spare := c.spares(role, "a")[0]
		c.ok("await", spare.Address)
		spare.Kill()
		contains(t, c.fails("await", "--timeout", "0s", spare.Address), spare.Address+" is ")
	}
}
