package presence

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/replica"
)

func TestAStateIsKeptUntilItIsOldOrItsRoomIsNeeded(t *testing.T) {
	t.Parallel()
	roomy, short := vfs.DiskUsage{AvailBytes: 2 << 30, TotalBytes: 1 << 40}, vfs.DiskUsage{AvailBytes: 1 << 29, TotalBytes: 1 << 40}
	for name, c := range map[string]struct {
		applied uint64
		then    replica.Status
		age     time.Duration
		usage   vfs.DiskUsage
		kept    int
	}{
		"a new seat with room":          {1, replica.Status{Bootstrapped: true}, keepFor - time.Hour, roomy, 1},
		"a spare with a full disk":      {1, replica.Status{}, 0, short, 1},
		"a new seat with a full disk":   {1, replica.Status{Bootstrapped: true}, 0, short, 0},
		"a copy that fills the disk":    {1, replica.Status{Fetched: 1}, 0, short, 0},
		"a state whose time is up":      {1, replica.Status{}, keepFor + time.Hour, roomy, 0},
		"a replica that never held any": {0, replica.Status{}, 0, roomy, 0},
	} {
		dir, status := t.TempDir(), replica.Status{Applied: c.applied}
		a := Agent{Member: enrol.Member{Dir: dir}, status: func() replica.Status { return status }}
		must.Pass(t, os.MkdirAll(dir+"/shard/log", 0o700))
		must.Pass(t, a.SetAside(dir+"/shard"))
		status = c.then
		must.Pass(t, a.tidy(time.Now().Add(c.age), c.usage))
		if logs := must.Get(filepath.Glob(dir + "/*/log")); len(logs) > 0 {
			t.Errorf("with %s, %v is left", name, logs)
		}
		if logs := must.Get(filepath.Glob(dir + "/replaced/*/log")); len(logs) != c.kept {
			t.Errorf("with %s, %v is kept", name, logs)
		}
	}
}
