package store_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestARestoredGiverShowsNoMovedRecordBeforeItsFirstBatch(t *testing.T) {
	t.Parallel()
	// The constraint holds the shard in the moment before its first batch.
	const (
		noBatches = "ALTER TABLE placewell_rows ADD CONSTRAINT no_batches CHECK (false) NOT VALID"
		batches   = "ALTER TABLE placewell_rows DROP CONSTRAINT no_batches"
	)
	for name, restarts := range map[string]bool{"older files": true, "a dump": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, c := startPostgres(t), newCluster(t)
			giver := c.addShard(1, database.URL(database.Address))[0]
			fill(t, c.store(), "s", 20)
			must.Pass(t, database.Exec("CREATE TABLE dump AS TABLE placewell_rows"))
			c.addShard(1, "")
			key := kv.Key{Space: "s", Name: "0"}
			for i := 1; c.shards.Owner(kv.Slot(key.Name)) == 0; i++ {
				key.Name = fmt.Sprint(i)
			}
			rows := "TRUE"
			if restarts {
				rows = "key <> 'o'"
			}
			must.Pass(t, database.Exec(fmt.Sprintf(
				"%s DELETE FROM placewell_rows WHERE %s; INSERT INTO placewell_rows SELECT * FROM dump WHERE %[2]s; %s", lockShard, rows, noBatches)))
			if restarts {
				database.Crash()
				must.Pass(t, database.Start())
			}
			_, _, err := c.store().Swap(t.Context(), kv.Write{Key: key, Always: true, Value: []byte("later")})
			must.Pass(t, err)

			pool := kv.NewPool(c.dialer(pki.Process, clientHost))
			defer pool.Close()
			ask := func(op uint16, request []byte) error {
				conn, err := pool.Get(t.Context(), giver.config.Address)
				if err == nil {
					_, err = conn.Call(t.Context(), op, request, nil)
				}
				return err
			}
			read := kv.Request{Write: kv.Write{Key: key}}
			c.serving([]*server{giver})
			listing := kv.Listing{Epoch: read.Epoch, From: kv.Key{Space: key.Space}, Slot: kv.Slot(key.Name)}
			for op, request := range map[uint16][]byte{kv.OpGet: read.Append(nil), kv.OpList: listing.Append(nil)} {
				if err := ask(op, request); !errors.Is(err, outcome.ErrRefused) {
					t.Errorf("operation %d gave %v", op, err)
				}
			}
			must.Pass(t, database.Exec(batches))
			must.Eventually(t, "the shard has stopped", func() bool { return c.stopped(0) })
			if c.beginGeneration(t.Context()) == nil {
				t.Error("it serves again from rows that are older than the second shard")
			}
		})
	}
}
