//go:build scenarios

package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

// Only the nodes' disks know what happened after the backup.
func TestRestartedNodesRemindRestoredManagers(t *testing.T) {
	r := newRestoreRig(t, 1)
	r.backUp("managers", "managers")
	second := r.newShard("second")
	r.ok("shard", "add", addressesOf(second))
	r.says(r.try("revoke", "viewer", "mallory"), "revoked all the same")
	r.count(1, 2)
	listsMallory := func(dir string) bool {
		text, _ := os.ReadFile(filepath.Join(dir, "revoked.json")) // It may be absent.
		return strings.Contains(string(text), "mallory")
	}
	for _, node := range r.Machines {
		must.Eventually(t, "the node has the revocation", func() bool { return listsMallory(node.Dir) })
		node.Kill()
	}
	for _, server := range second {
		server.Kill()
	}
	r.empty(r.Shards[0]...)
	r.empty(r.Managers...)
	must.Pass(t, r.restore("managers", "managers"))
	r.start(r.Machines...)
	must.Eventually(t, "the managers know both shards", func() bool { return len(r.status().Stores.Shards) == 2 })
	must.Eventually(t, "the managers have the revocation", func() bool { return listsMallory(r.Managers[0].Dir) })

	r.start(second...)
	r.vouch()
	must.Eventually(t, "the first shard is reset", func() bool { return r.try("shard", "reset", "--accept-data-loss") == nil })
	r.awaitRollout()
	for key := range restoredKeys {
		want := "1"
		if strings.Contains(r.ok("shard", "locate", fmt.Sprint(key)), second[0].Address) {
			want = "3"
		}
		if got := r.send(fmt.Sprintf("/add/%d/1", key)); got.body != want {
			t.Fatalf("counter %d should be %s: %+v", key, want, got)
		}
	}
}
