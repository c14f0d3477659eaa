package dashboard

import (
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
)

func TestTheHeaderTellsAGoodBackupFromABadOneAndFromNone(t *testing.T) {
	for want, backup := range map[[2]string]*admin.BackupHealth{
		{"none", "quiet"}:     nil,
		{"1 s old", "good"}:   {AgeSeconds: 1},
		{"not whole", "warn"}: {Copying: true},
		{"42 s old", "bad"}:   {AgeSeconds: 42, Problem: "shard 2 has shipped nothing"},
	} {
		var p page
		p.Store.Backup = backup
		if !slices.Contains(p.figures(), figure{Label: "Continuous backup", Value: want[0], Tone: want[1]}) {
			t.Errorf("the header has %v, and lacks %v", p.figures(), want)
		}
	}
}
