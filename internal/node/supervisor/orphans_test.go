package supervisor

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
)

func TestANodeWaitsForTheLastNodesLimitedModules(t *testing.T) {
	f, dir := newFixture(t), t.TempDir()
	f.config.Lock = must.Have(OutlastOrphans(dir))(t)
	limited, free := f.version(1, control.Draining, 0), f.version(2, control.Serving, 0)
	limited.Release.Program.Modules = []control.Module{{MaxReplicas: 1}}
	f.order(limited, free)
	f.await(1, running(1))
	f.await(2, running(1))
	must.Pass(t, f.config.Lock.Close()) // Only the process has the lock now, as if its node had died.

	const limit = 100 * time.Millisecond
	began := time.Now()
	must.Pass(t, must.Have(outlast(dir, limit))(t).Close())
	if time.Since(began) < limit {
		t.Error("the next node did not wait")
	}
	f.order(free)
	must.Pass(t, must.Have(outlast(dir, time.Hour))(t).Close()) // This hangs if the other version has the lock.
}
