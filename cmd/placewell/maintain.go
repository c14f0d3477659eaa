package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/enrol"
	"github.com/placewell/placewell/internal/kv"
)

func shardCommand() *cobra.Command {
	shard := &cobra.Command{Use: "shard", Short: "Add a store shard, or find a key's"}
	shard.AddCommand(operate(&cobra.Command{
		Use:   "add ADDRESS,...",
		Short: "Make running, empty store servers a shard, and wait until it has its share of the data",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, o operator) error {
		servers := strings.Split(o.args[0], ",")
		if err := enrol.CheckAddresses(servers); err != nil {
			return err
		}
		return o.AddShard(ctx, servers)
	}), query(&cobra.Command{
		Use:   "locate TABLE KEY",
		Short: "Print the servers of the shard that holds a key",
		Args:  cobra.ExactArgs(2),
	}, func(ctx context.Context, o operator) ([]string, error) {
		stores, err := o.stores(ctx)
		if err != nil {
			return nil, err
		}
		return stores.Shards[stores.Owner(kv.Slot(o.args[1]))], nil
	}, func(out io.Writer, servers []string) { fmt.Fprintln(out, strings.Join(servers, ",")) }))
	return shard
}

func (o operator) stores(ctx context.Context) (*kv.Map, error) {
	stores, err := o.Stores(ctx)
	if err == nil && stores == nil {
		err = errors.New("the store has no shard yet; see `placewell shard add`")
	}
	return stores, err
}

// store returns a client of the store, which the caller must close.
func (o operator) store(ctx context.Context) (*kv.Client, error) {
	stores, err := o.stores(ctx)
	if err != nil {
		return nil, err
	}
	client := kv.NewClient(o.Dialer, rand.Uint64())
	client.SetMap(stores)
	return client, nil
}

func replaceCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "replace OLD NEW",
		Short: "Give the seat of a manager or store replica to an empty one at another address",
		Args:  cobra.ExactArgs(2),
	}, func(ctx context.Context, o operator) error { return o.Replace(ctx, o.args[0], o.args[1]) })
}

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover DEAD... --accept-data-loss",
		Short: "End the managers' or a shard's wait for replicas that are dead for good",
		Args:  cobra.MinimumNArgs(1),
	}
	accepted := cmd.Flags().Bool("accept-data-loss", false, "confirm that they will never return; writes that only they held are lost")
	return operate(cmd, func(ctx context.Context, o operator) error {
		if !*accepted {
			return errors.New("writes that only the dead replicas held would be lost; if they can never return, pass --accept-data-loss")
		}
		return o.Recover(ctx, o.args)
	})
}
