package e2e

import (
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestARestartedShardGoesOnWithoutASilentMachine(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Machines: 2})
	far := c.Machines[1]
	restartWhile := func(silence func()) {
		c.awaitWrite()
		for _, m := range c.Shards[0] {
			m.Kill()
		}
		silence()
		for _, m := range c.Shards[0] {
			must.Pass(t, m.Start())
		}
		c.awaitWrite()
	}
	contains(t, c.fails("shard", "vouch"), "no shard is waiting")
	restartWhile(far.Pause)
	far.Resume()
	restartWhile(far.Kill)
}
