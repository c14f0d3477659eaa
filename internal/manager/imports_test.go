package manager_test

import (
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

func TestTheManagersDismissAKilledImportAndNoJob(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		c.addStore()
		store := c.storeClient()
		write := func(w kv.Write) error {
			w.Always = true
			_, _, err := store.Swap(t.Context(), w)
			return err
		}
		job, killed, record := kv.NewHolder("job"), kv.NewHolder("lanes"), kv.Key{Space: "lanes"}
		c.ok(write(kv.Write{Key: kv.Permit(job)}))
		c.ok(write(kv.Write{Key: kv.Permit(killed), Value: manage.ImportPermit("lanes")}))
		c.ok(write(kv.Write{Key: record, Holder: killed}))
		c.eventually("the import is dismissed", func() bool { return errors.Is(write(kv.Write{Key: record, Holder: killed}), kv.ErrDismissed) })
		c.ok(write(kv.Write{Key: record, Holder: job}))
	})
}
