package dashboard

import (
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
)

func TestThePageTellsAGoodBackupFromABadOneAndFromNone(t *testing.T) {
	for want, backup := range map[[2]string]*admin.BackupHealth{
		{"none", "quiet"}:     nil,
		{"1 s old", "good"}:   {AgeSeconds: 1},
		{"not whole", "warn"}: {Copying: true},
		{"42 s old", "bad"}:   {AgeSeconds: 42, Problem: "shard 2 has shipped nothing"},
	} {
		var p page
		p.Store.Backup = backup
		if got := p.BackupAge(); [2]string{got.Value, got.Tone} != want {
			t.Errorf("the page has %v, want %v", got, want)
		}
	}
}
