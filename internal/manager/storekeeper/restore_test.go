package storekeeper

import (
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// The managers may have been restored from before the store's restore began.
func TestTheShardsOwnMarksKeepAResetFromServingTwoInstants(t *testing.T) {
	settings, mark := kv.Settings{Map: &kv.Map{}}, kv.RestoreMark{Attempt: 7, Stage: kv.Loading}
	replaced := kv.Inspection{Settings: settings, Held: true, Restore: mark}
	for name, c := range map[string]struct {
		other   kv.Inspection
		refused bool
	}{
		"is stopped":                      {kv.Inspection{Settings: settings, Stopped: true}, true},
		"was replaced by another attempt": {kv.Inspection{Settings: settings, Held: true, Restore: kv.RestoreMark{Attempt: 9}}, true},
		"was replaced too":                {replaced, false},
		"has been opened":                 {kv.Inspection{Settings: settings, Restore: mark}, false},
		"is empty":                        {kv.Inspection{Empty: true}, false},
	} {
		err := loggedRestore{}.checkCancel(&manage.Topology{Shards: []kv.Inspection{replaced, c.other}})
		if (err != nil) != c.refused {
			t.Errorf("with a second shard that %s, a reset gave %v", name, err)
		}
	}
}
