package manager_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/placewell/placewell/internal/store/backup/backupfile"
	"github.com/placewell/placewell/internal/store/kv"
)

func TestAResetServesNothingOfAnUnfinishedRestore(t *testing.T) {
	var backup bytes.Buffer
	key := kv.Key{Space: "s", Name: "k"}
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		c.addStore()
		_, _, err := c.storeClient().Swap(t.Context(), kv.Write{Key: key})
		c.ok(err)
		c.ok(c.storeClient().Backup(t.Context(), &backup))
	})
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		c.addStore()
		file := bytes.NewReader(backup.Bytes())
		cutShort := func(context.Context) error {
			file.Reset(backup.Bytes()[:backup.Len()-1])
			return nil
		}
		c.mentions(c.storeClient().Restore(t.Context(), file, cutShort), backupfile.ErrBadBackup.Error())
		must(c.ResetShards(t.Context()))(t)
		c.equal(must(c.storeClient().Get(t.Context(), key))(t).Revision, uint64(0))
	})
}
