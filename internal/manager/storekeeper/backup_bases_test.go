package storekeeper

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestAGenerationWaitsOnlyForABaseThatIsComing(t *testing.T) {
	for name, c := range map[string]struct {
		progress       kv.BackupProgress
		atFirst, later bool
	}{
		"is copying":            {kv.BackupProgress{Generation: 8}, true, true},
		"is mending damage":     {kv.BackupProgress{Generation: 8, Damage: "lost", Problem: "lost"}, true, true},
		"has a base":            {kv.BackupProgress{Generation: 8, Base: 1}, false, false},
		"has an earlier base":   {kv.BackupProgress{Generation: 1, Base: 1}, true, false},
		"cannot use the target": {kv.BackupProgress{Generation: 8, Problem: "no space"}, false, false},
	} {
		bubble.Test(t, func(t *testing.T) {
			k, in := new(Keeper), kv.Inspection{Settings: kv.Settings{Map: new(kv.Map), Generation: 7}, Backup: c.progress}
			atFirst := k.baseIsComing(in)
			time.Sleep(backupLate)
			if later := k.baseIsComing(in); atFirst != c.atFirst || later != c.later {
				t.Errorf("a shard that %s is awaited at first: %v, and later: %v", name, atFirst, later)
			}
		})
	}
}
