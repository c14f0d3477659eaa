package main

import (
	"context"

	"github.com/spf13/cobra"
)

func vouchCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "vouch",
		Short: "Let restarted shards serve without waiting for silent machines",
		Long: `Let restarted shards serve without waiting for silent machines.

A shard that has restarted cannot tell whether it has its latest writes, so it waits
for every machine that may have been told of them. This is your word that the waiting
shards have their latest disks. A shard still stops if a machine knows better, now or
when it returns.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, o operator) error {
		if err := o.Vouch(ctx); err != nil {
			return err
		}
		return o.reportStore(ctx, "the shards no longer wait for silent machines")
	})
}
