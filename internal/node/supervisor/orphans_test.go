package supervisor

import (
	"os"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
)

// abandon leaves a node's locks to its processes alone, as if it had died.
func (l *Locks) abandon(t *testing.T) {
	must.Pass(t, l.limited.Close())
	must.Pass(t, l.other.Close())
}

func TestANodeWaitsForTheLastNodesLimitedModules(t *testing.T) {
	f, dir := newFixture(t), t.TempDir()
	f.config.Locks = must.Have(OpenLocks(dir, dir))(t)
	limited, free := f.version(1, control.Draining, 0), f.version(2, control.Serving, 0)
	limited.Release.Program.Modules = []control.Module{{MaxReplicas: 1}}
	f.order(limited, free)
	f.await(1, running(1))
	f.await(2, running(1))
	f.config.Locks.abandon(t)

	const limit = 100 * time.Millisecond
	began := time.Now()
	must.Have(openLocks(dir, dir, limit))(t).Close()
	if time.Since(began) < limit {
		t.Error("the next node did not wait")
	}
	f.order(free)
	must.Have(openLocks(dir, dir, time.Hour))(t).Close() // This hangs if it waits for the other version.
}

func TestANodeKnowsOfEarlierNodesProcessesUntilTheyExit(t *testing.T) {
	f, dir := newFixture(t), t.TempDir()
	f.config.Locks = must.Have(OpenLocks(dir, dir))(t)
	f.order(f.version(1, control.Serving, 0))
	f.await(1, running(1))
	if f.config.Locks.Orphans() {
		t.Error("a node takes its own process for an orphan")
	}
	f.config.Locks.abandon(t)

	must.Have(OpenLocks(dir, dir))(t).Close() // A node in between must not lose the trace.
	next := must.Have(OpenLocks(dir, dir))(t)
	if !next.Orphans() {
		t.Error("the next node knows nothing of the process")
	}
	f.order()
	for next.Orphans() { // This hangs if the exit goes unnoticed.
		time.Sleep(orphanPoll)
	}
	next.Close()
	if left := must.Have(os.ReadDir(dir))(t); len(left) > 0 {
		t.Errorf("the nodes left %v", left)
	}
}
