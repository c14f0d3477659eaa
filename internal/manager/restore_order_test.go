package manager_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/backup/backupfile"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// enter asks for the phases of one attempt in turn.
func (c *cluster) enter(attempt uint64, phases ...manage.RestorePhase) error {
	for _, phase := range phases {
		if err := c.OrderRestore(c.Context(), manage.RestoreOrder{Attempt: attempt, Phase: phase}); err != nil {
			return err
		}
	}
	return nil
}

func TestARestoreGoesOnOnlyWhileItIsTheLoggedOne(t *testing.T) {
	for name, meanwhile := range map[string]func(c *cluster) error{
		"another restore": func(c *cluster) error { return c.enter(2, manage.Fetching) },
		"a resume":        func(c *cluster) error { return c.BeginGeneration(c.Context(), admin.Resumed) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				c := startCluster(t, 1, 1, shortLease)
				c.addStore()
				c.ok(c.enter(1, manage.Fetching, manage.Stopping))
				c.equal(len(must(c.AwaitStore(t.Context()))(t).Stopped), 1)
				c.ok(meanwhile(c))
				c.mentions(c.enter(1, manage.Stopping), "this restore is void")
				c.mentions(c.enter(1, manage.Replacing), "this restore is void")
				c.mentions(c.FinishRestore(t.Context(), 1, nil), "this restore is void")
			})
		})
	}
}

func TestNoShardIsResumedThatARestoreMayYetEmpty(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		c.addStore()
		emptied, stop := c.addStore()
		c.ok(c.enter(1, manage.Fetching, manage.Stopping, manage.Replacing))
		c.mentions(c.BeginGeneration(t.Context(), admin.Resumed), "has begun to replace the shards")
		stop()
		c.startStore(emptied)
		c.ok(c.enter(2, manage.Fetching))
		_, err := c.ResetShards(t.Context())
		c.mentions(err, "has begun to replace the shards")
	})
}

func TestARestoreOfAFileThatWasDisplacedBeginsNoGeneration(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		c.addStore()
		var file bytes.Buffer
		c.ok(c.storeClient().Backup(t.Context(), &file))
		var unchanged func(context.Context) error
		err := c.storeClient().RestoreAs(t.Context(), 1, bytes.NewReader(file.Bytes()), func(ctx context.Context) error {
			c.ok(c.RestoreStore(ctx, c.storeClient(), bytes.NewReader(file.Bytes())))
			unchanged = must(c.storeClient().KeepToGeneration(ctx))(t)
			return c.FinishRestore(ctx, 1, nil)
		})
		c.mentions(err, "this restore is void")
		c.ok(unchanged(t.Context()))
	})
}

func TestWorkOfSeveralStepsFailsInAnotherGeneration(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, shortLease)
		c.addStore()
		c.addStore()
		store := c.storeClient()
		for i := range 20 {
			_, _, err := store.Swap(t.Context(), kv.Write{Key: kv.Key{Space: "notes", Name: fmt.Sprint(i)}, Always: true})
			c.ok(err)
		}
		begin := func() error { return c.BeginGeneration(t.Context(), admin.Resumed) }
		scanErr := store.Scan(t.Context(), "notes", func(string, kv.Record) error { return begin() })
		backupErr := store.BackupSealed(t.Context(), new(bytes.Buffer), func(seal []byte) ([]byte, error) { return seal, begin() })
		if !errors.Is(scanErr, kv.ErrOtherGeneration) || !errors.Is(backupErr, kv.ErrOtherGeneration) {
			t.Errorf("the scan gave %v, and the backup %v", scanErr, backupErr)
		}
		c.addStore()
		c.ok(c.storeClient().Scan(t.Context(), "notes", func(string, kv.Record) error { return nil }))
	})
}

// sealed is what a shard's seal says.
type sealed struct {
	Known     bool
	Holds     schema.Holdings
	Survey    uint64
	Histories map[string]schema.History
}

func (c *cluster) sealOfBackup() []byte {
	var file bytes.Buffer
	c.ok(c.BackUpStore(c.Context(), c.storeClient(), &file))
	return must(backupfile.Seal(bytes.NewReader(file.Bytes())))(c.T)
}

func TestAFileHasTheHistoriesThatTheShardsHaveYetToHearOf(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithUser(t, withCard("string"))
		store := c.storeClient()
		// The managers copy the histories again only at their next look.
		c.ok(store.Reseal(t.Context(), 0, store.Inspect(t.Context(), store.Map().Shards[0]).Seal, must(records.Encode(sealed{}))(t)))
		c.equal(len(must(records.Decode[sealed](c.sealOfBackup()))(t).Histories), 1)
	})
}

func TestADeployIsCheckedAgainstACopyThatHasNotEnded(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithUser(t, withCard("string"))
		table := admin.CopiedTable{Name: "before", From: "users", Seal: c.sealOfBackup()}
		must(c.BeginCopy(t.Context(), admin.TableCopy{CopiedTable: table, Holds: [][]schema.Form{{schema.Numbered(0)}}}))(t)
		time.Sleep(10 * time.Second) // The managers read the table, and find no record yet.
		declaring := func(typ string) admin.Deploy {
			d, copied := withCard("string"), withCard(typ).Release.Program.Tables[0]
			copied.Name = table.Name
			d.Release.Program.Tables = append(d.Release.Program.Tables, copied)
			return d
		}
		c.mentions(c.tryDeploy(declaring("int")), "the field Card is stored as string")
		renumbered := declaring("string")
		renumbered.Release.Program.Tables[1].Forms[0].Number = 1
		c.mentions(c.tryDeploy(renumbered), "which it cannot read")
		c.ok(c.tryDeploy(declaring("string")))
	})
}

func TestACopyTakesTheLaterErasuresOfItsTable(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startWithUser(t, withCard("string"))
		table := admin.CopiedTable{Name: "before", From: "users", Seal: c.sealOfBackup()}
		c.deployAll(withCard(""), erasingCard())
		must(c.BeginCopy(t.Context(), admin.TableCopy{CopiedTable: table, Holds: [][]schema.Form{{schema.Numbered(0)}}}))(t)
		c.ok(c.NoteTable(t.Context(), table))
		histories := must(records.Decode[sealed](c.sealOfBackup()))(t).Histories
		c.equal(len(histories["before"].Erasures), 1)
		c.equal(histories["before"].Erasures[0], histories["users"].Erasures[0])
	})
}

func TestAFileWithOnlyTheRuntimesNotesCountsAsEmpty(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 0, shortLease)
		c.addStore()
		store := c.storeClient()
		for records, space := range []string{kv.IndexStateSpace, "notes"} {
			_, _, err := store.Swap(t.Context(), kv.Write{Key: kv.Key{Space: space, Name: "a"}, Always: true})
			c.ok(err)
			var file bytes.Buffer
			c.ok(store.Backup(t.Context(), &file))
			c.equal(must(backupfile.CountRecords(&file))(t), records)
		}
	})
}
