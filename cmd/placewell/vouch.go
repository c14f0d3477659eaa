package main

import (
	"context"

	"github.com/spf13/cobra"
)

func vouchCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "vouch",
		Short: "Give your word that the shards which wait for it have their latest writes",
		Long: `Give your word that the shards which wait for it have their latest writes.

Restored managers do not know how far the shards had come, so they cannot check one
that has restarted too. Nor can they check a PostgreSQL standby that has been promoted,
unless it was recorded as synchronous. "placewell status" names each shard that waits.

This command voids no answer and restarts nothing. A shard still stops if a machine knows
of a write that it lacks. If it may lack writes, run "placewell shard resume" instead.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, o operator) error {
		if err := o.Vouch(ctx); err != nil {
			return err
		}
		return o.reportStore(ctx, "the shards go on with their present rows")
	})
}
