package storekeeper

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/rollout"
)

func TestRestoredRecordsAreKeptAsLongAsTheirBackupKeptThem(t *testing.T) {
	t.Parallel()
	holds := schema.Holdings{"kept": {{{ID: 1}}}}
	for name, test := range map[string]struct {
		backup seal
		want   time.Duration
	}{
		"no seal":         {seal{}, 0},
		"no history":      {seal{Known: true, Holds: holds}, 0},
		"no such table":   {seal{Known: true}, time.Minute},
		"a longer expiry": {seal{Known: true, Holds: holds, Histories: rollout.Histories{"kept": {KeepFor: time.Hour}}}, time.Hour},
	} {
		catalog := schema.Catalog{Histories: rollout.Histories{"kept": {KeepFor: time.Minute}}}
		catalog.Recall(historiesOfBackup(test.backup, catalog.Histories))
		if got := catalog.Expiries()["kept"]; got != test.want {
			t.Errorf("after a backup with %s, the expiry is %v, want %v", name, got, test.want)
		}
	}
}

func TestNewManagersTakeTheLongestExpiryThatTheShardsKnow(t *testing.T) {
	t.Parallel()
	for second, want := range map[time.Duration]time.Duration{time.Second: time.Minute, time.Hour: time.Hour, 0: 0} {
		var catalog schema.Catalog
		catalog.Recall(rollout.Histories{"kept": {KeepFor: time.Minute}})
		catalog.Recall(rollout.Histories{"kept": {KeepFor: second}})
		if got := catalog.Expiries()["kept"]; got != want {
			t.Errorf("with a minute and %v, the expiry is %v", second, got)
		}
	}
}
