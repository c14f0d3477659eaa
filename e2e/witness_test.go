package e2e

import (
	"net/http"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestARestartedShardGoesOnWithoutASilentMachine(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Machines: 2})
	serves := func() bool {
		return send(fresh, http.MethodPost, c.Machines[0].Gateway+"/count/one").status == http.StatusOK
	}
	far := c.Machines[1]
	restartWhile := func(silence func()) {
		must.Eventually(t, "the shard serves", serves)
		for _, m := range c.Shards[0] {
			m.Kill()
		}
		silence()
		for _, m := range c.Shards[0] {
			must.Pass(t, m.Start())
		}
		must.Eventually(t, "the shard serves again", serves)
	}
	contains(t, c.fails("shard", "vouch"), "no shard is waiting")
	restartWhile(far.Pause)
	far.Resume()
	restartWhile(far.Kill)
}
