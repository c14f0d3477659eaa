package manage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/placewell/placewell/internal/store/backup/backupfile"
	"github.com/placewell/placewell/internal/store/kv"
)

// Backup writes the records of all the shards as they were at one instant during
// the call, while the store serves. It fails if a server that it reads from stops.
func (c *Client) Backup(ctx context.Context, w io.Writer) error {
	return c.BackupSealed(ctx, w, func(seal []byte) ([]byte, error) { return seal, nil })
}

// BackupSealed is Backup with the seal that complete makes of the first shard's.
func (c *Client) BackupSealed(ctx context.Context, w io.Writer, complete func(seal []byte) ([]byte, error)) error {
	sameGeneration, err := c.KeepToGeneration(ctx)
	if err != nil {
		return fmt.Errorf("a backup needs every shard to serve: %w", err)
	}
	all, err := c.snapshots(ctx)
	if err != nil {
		return err
	}
	defer all.close()
	m := c.Map()
	first := c.inspect(ctx, m.ID(m.Present()[0]), m.Shards[m.Present()[0]])
	if !first.Answered() {
		return errors.New("the first shard stopped answering, so the backup must be taken again")
	}
	if first.Seal, err = complete(first.Seal); err != nil {
		return err
	}
	// The seal of another generation may deny that the snapshots hold fields which they do.
	if err := sameGeneration(ctx); err != nil {
		return err
	}
	return backupfile.Write(w, all.format(), first.Seal, all.pages)
}

// Spaces lists the spaces that have records.
// Records reach their new shard before they leave the old, so two rounds within one layout miss none.
func (c *Client) Spaces(ctx context.Context) ([]string, error) {
	if c.Map() == nil {
		return nil, kv.ErrNoShards
	}
	names := map[string]bool{}
	for asked := new(kv.Map); asked.Layout() != c.Map().Layout(); {
		var present []kv.Shard
		asked, present = c.Shards()
		for _, shard := range slices.Repeat(present, 2) {
			reply, err := kv.Call(ctx, shard, kv.OpSpaces, struct{}{})
			if err != nil {
				return nil, err
			}
			c.SetMap(reply.Map)
			for _, name := range reply.Names {
				names[string(name)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(names)), nil
}
