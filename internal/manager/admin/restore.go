package admin

import (
	"context"
	"io"
	"slices"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// OpOrderRestore lets a restore from a continuous backup enter a phase, unless it has been displaced or cancelled.
	OpOrderRestore = rpc.Op[manage.RestoreOrder, struct{}](155)
	// OpBeginCopy logs what a table is about to be given, and returns the version as which that may be written.
	OpBeginCopy = rpc.Op[TableCopy, uint64](156)
	// OpCompleteSeal returns a shard's seal with all that the managers have logged, and may not have copied to it yet.
	OpCompleteSeal = rpc.Op[[]byte, []byte](157)
	// OpErasures returns what a copy must leave out of its table's records.
	OpErasures = rpc.Op[CopiedTable, schema.Use](158)
)

// A TableCopy is a CopiedTable whose records have yet to be written. Holds has each set of forms that they have.
type TableCopy struct {
	CopiedTable
	Holds [][]schema.Form
}

// OrderRestore implements restore.Managers.
func (c *Client) OrderRestore(ctx context.Context, order manage.RestoreOrder) error {
	return sendUpgraded(ctx, c, "a restore from a continuous backup", OpOrderRestore, order)
}

// Restoring implements restore.Managers.
func (c *Client) Restoring(ctx context.Context) (bool, error) {
	health, err := call(ctx, c, OpCheckStore, struct{}{})
	return health.Restoring, err
}

// BackupHistory is an archive.Choice's Own.
func (c *Client) BackupHistory(ctx context.Context) (manage.BackupHistory, error) {
	health, err := call(ctx, c, OpCheckStore, struct{}{})
	return health.History, err
}

// FinishRestore begins the generation of a store whose shards are all held by one attempt to restore a backup with the given seal.
func (c *Client) FinishRestore(ctx context.Context, attempt uint64, seal []byte) error {
	return c.beginGeneration(ctx, Generation{Cause: Restored, Seal: seal, Attempt: attempt})
}

// BeginCopy returns the version as which records may now be copied into a table. From
// then on, a deploy is checked against all of them, however far the copy comes.
func (c *Client) BeginCopy(ctx context.Context, table TableCopy) (version uint64, err error) {
	return callForCopy(ctx, c, OpBeginCopy, table)
}

// Erasures returns the use that takes a table's erased fields out of the records that are to be copied.
func (c *Client) Erasures(ctx context.Context, table CopiedTable) (schema.Use, error) {
	return callForCopy(ctx, c, OpErasures, table)
}

func callForCopy[In, Out any](ctx context.Context, c *Client, op rpc.Op[In, Out], table In) (out Out, err error) {
	err = c.withLeader(ctx, func(conn *rpc.Conn, leader string) error {
		if err = requireUpgraded("restoring a table", leader, conn.Release()); err == nil {
			out, err = op.Call(ctx, conn, table)
		}
		return err
	})
	return out, err
}

// BackUpStore writes a backup of the store, with the tables' fields and expiries as the managers have them.
func (c *Client) BackUpStore(ctx context.Context, store *manage.Client, w io.Writer) error {
	return store.BackupSealed(ctx, w, func(seal []byte) ([]byte, error) {
		complete, err := call(ctx, c, OpCompleteSeal, seal)
		if OpCompleteSeal.LackedBy(err) {
			return seal, nil
		}
		return complete, err
	})
}

// FoundEmptiedShards founds each shard anew whose servers all hold nothing, and wait in vain for a replaced replica's group.
func (c *Client) FoundEmptiedShards(ctx context.Context, m *kv.Map) error {
	for _, servers := range m.Shards {
		group := c.group(pki.Store, servers)
		statuses := group.Statuses(ctx)
		seated := slices.ContainsFunc(statuses, func(s replica.Status) bool { return s.Bootstrapped })
		if seated && !slices.ContainsFunc(statuses, func(s replica.Status) bool { return s.Unreachable || !s.Unclaimed() }) {
			if err := group.FormFrom(ctx, nil); err != nil {
				return err
			}
		}
	}
	return nil
}
