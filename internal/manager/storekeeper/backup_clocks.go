package storekeeper

import (
	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/store/kv"
)

// A clockReading is a time that a shard's clock had reached when it was heard.
type clockReading struct {
	time  kv.Instant
	heard clock.Time
}

// shardClocks returns kv.BackupPlan.Clocks. It counts on from the last reading of a shard that is silent.
func (b *backupState) shardClocks(topology *kv.Topology, now clock.Time) map[int]kv.Instant {
	b.measuring.Lock()
	defer b.measuring.Unlock()
	readings, clocks := map[kv.ShardID]clockReading{}, map[int]kv.Instant{}
	for _, i := range topology.Map.Present() {
		id := topology.Map.ID(i)
		last := b.clocks[id]
		if in := topology.Shards[i]; in.Time != 0 {
			last = clockReading{in.Time, in.Heard}
		}
		if last.time != 0 {
			readings[id], clocks[i] = last, kv.InstantOf(last.time.Time().Add(now.Sub(last.heard)))
		}
	}
	b.clocks = readings
	return clocks
}
