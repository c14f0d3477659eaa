package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

func TestSlotsMoveAndAShardLeavesWhileLeadersFail(t *testing.T) {
	fullOnly(t)
	r := start(t, "a", 2)
	stop := r.keepReleasing()
	during := func(how string, group int, command ...string) {
		leader := r.byRole(append(slices.Clone(r.Shards), r.Managers)[group])[0]
		r.fault(Fault{Name: how + " " + leader.Name + " in a move", Harmless: true}, func(f *Fault) {
			ended := make(chan error)
			go func() { ended <- r.try(command...) }()
			time.Sleep(300 * time.Millisecond)
			r.strike(how, leader, 3*time.Second, f)
			must.Pass(t, <-ended)
		})
	}
	for i, how := range []string{"kill", "pause", "cut off", "pause", "cut off", "kill"} {
		during(how, i/3, "shard", "move", "1-65534", []string{"1", "2"}[i%2])
	}
	during("kill", len(r.Shards), "shard", "move", "1-65534", "1")
	during("pause", 0, "shard", "remove", "1")
	kill(r.Shards[0]...)
	r.Shards = r.Shards[1:]
	time.Sleep(5 * time.Second)
	stop()
	r.finish()
}
