package supervisor

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
)

func TestANodeKnowsOfEarlierProcessesAtItsAddressWithoutTheirDirectory(t *testing.T) {
	for name, lose := range map[string]func(dir string) error{
		"deleted": os.RemoveAll,
		"moved":   func(dir string) error { return os.Rename(dir, dir+".old") },
		"unused":  func(string) error { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			f, address := newFixture(t), t.TempDir()
			dir := filepath.Join(t.TempDir(), "node")
			must.Pass(t, os.Mkdir(dir, 0o700))
			f.config.Locks = must.Have(OpenLocks(dir, address))(t)
			limited := f.version(1, control.Serving, 0)
			limited.Release.Program.Modules = []control.Module{{MaxReplicas: 1}}
			f.order(limited)
			f.await(1, running(1))
			f.config.Locks.abandon(t)
			must.Pass(t, lose(dir))

			neighbour := must.Have(openLocks(t.TempDir(), address+"0", 0))(t)
			defer neighbour.Close()
			if neighbour.Orphans() {
				t.Error("a node at another address takes the process for its own")
			}
			next := must.Have(openLocks(t.TempDir(), address, 0))(t)
			defer next.Close()
			if !next.Orphans() || !next.held(limitedSuffix) {
				t.Error("the next node knows nothing of the process, or of its limit")
			}
			f.order()
			for next.Orphans() { // This hangs if the exit goes unnoticed.
				time.Sleep(orphanPoll)
			}
		})
	}
}
