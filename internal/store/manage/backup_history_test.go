package manage

import (
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
)

func TestAForkIsNotJudgedWhileItsShardIsInDoubt(t *testing.T) {
	t.Parallel()
	m := &kv.Map{Shards: [][]string{{"server"}}}
	progress := kv.BackupProgress{Chain: "second", Joined: true, Fork: kv.Fork{Chain: "first", Instant: 5, Generation: 1}}
	topology := &Topology{Map: m, Shards: []kv.Inspection{{Settings: kv.Settings{Map: m}, Backup: progress, Doubtful: true}}}
	h := BackupHistory{Chains: []string{"first"}}.Follow(topology, 0, 0, 1)
	topology.Shards[0].Stopped = true
	if h = h.Follow(topology, 0, 0, 2); !h.Writes("second") || h.Left("first").Forked != 0 {
		t.Errorf("a shard that stopped and never served has the history %+v", h)
	}
}
