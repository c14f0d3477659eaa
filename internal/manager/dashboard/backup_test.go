package dashboard

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
)

func TestThePageTellsAGoodBackupFromABadOneAndFromNone(t *testing.T) {
	for want, backup := range map[[2]string]*admin.BackupHealth{
		{"none", "quiet"}:     nil,
		{"1 s old", "good"}:   {AgeSeconds: 1},
		{"not whole", "warn"}: {Copying: true},
		{"42 s old", "bad"}:   {AgeSeconds: 42, Problem: "shard 2 has shipped nothing"},
		{"1 s old, restores back to 1970-01-01T00:00:03Z", "bad"}: {AgeSeconds: 1, Oldest: time.UnixMilli(2500), Lost: "it has lost instants"},
	} {
		var p page
		p.Store.Backup = backup
		if got := p.BackupAge(); [2]string{got.Value, got.Tone} != want {
			t.Errorf("the page has %v, want %v", got, want)
		}
	}
}
