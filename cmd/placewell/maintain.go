package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/enrol"
	"github.com/placewell/placewell/internal/kv"
	"github.com/placewell/placewell/internal/sleep"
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
		if err := patiently(ctx, func(ctx context.Context) error { return o.awaitStores(ctx, servers) }); err != nil {
			return err
		}
		return o.report(o.AddShard(ctx, servers), "the shard serves its share of the data")
	}), query(&cobra.Command{
		Use:   "locate KEY",
		Short: "Print the servers of the shard that holds a key's records, in every table",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, o operator) ([]string, error) {
		stores, err := o.stores(ctx)
		if err != nil {
			return nil, err
		}
		return locate(stores, o.args[0])
	}, func(out io.Writer, servers []string) { fmt.Fprintln(out, strings.Join(servers, ",")) }))
	return shard
}

// locate has no answer for a key that is due to move, since only the shards know whether it has.
func locate(stores *kv.Map, key string) ([]string, error) {
	slot, last := kv.Slot(key), len(stores.Shards)-1
	if owner := stores.Owner(slot); !stores.Moving || owner < last || last == 0 {
		return stores.Shards[owner], nil
	}
	from := (&kv.Map{Shards: stores.Shards[:last]}).Owner(slot)
	return nil, fmt.Errorf("the key is moving from %s to %s; ask again once that shard has been added",
		strings.Join(stores.Shards[from], ","), strings.Join(stores.Shards[last], ","))
}

// awaitStores waits for servers that may have been started only a moment ago.
func (o operator) awaitStores(ctx context.Context, servers []string) error {
	store := kv.NewClient(o.Dialer, 0)
	defer store.Close()
	for _, address := range servers {
		for shown := false; ; shown = true {
			_, err := store.Describe(ctx, address)
			if err == nil {
				break
			}
			if !shown {
				fmt.Fprintln(o.out, "waiting:", printable(err.Error()))
			}
			if !sleep.For(ctx, 100*time.Millisecond) {
				return fmt.Errorf("%w for %s", context.Cause(ctx), address)
			}
		}
	}
	return nil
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
		Long: `Give the seat of a manager or store replica to an empty one at another address,
and wait until that has caught up. OLD may be dead or alive.

Start NEW first, with --managers or --replicas listing it in place of OLD.`,
		Args: cobra.ExactArgs(2),
	}, func(ctx context.Context, o operator) error {
		if err := enrol.CheckAddresses(o.args); err != nil {
			return err
		}
		for { // copying a large shard takes long, and the command is safe to repeat
			err := patiently(ctx, func(ctx context.Context) error { return o.Replace(ctx, o.args[0], o.args[1]) })
			if !errors.Is(err, errImpatient) {
				return o.report(err, o.args[1]+" has the seat; stop "+o.args[0]+" for good")
			}
			fmt.Fprintln(o.out, printable(err.Error()))
		}
	})
}

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover DEAD... --accept-data-loss",
		Short: "End the managers' or a shard's wait for replicas that are dead for good",
		Long: `End the managers' or a shard's wait for replicas that are dead for good.

Name every replica whose disk is lost. Only a minority may be absent: start the
others again, empty, at their old addresses. The group goes on from the best disk
that is left. If the lost replicas can come back with their disks, start them
instead, and nothing is lost.

The managers may have forgotten a rollout. So they deploy the last build that they
know again, under a number above any before, and service returns with that cut.`,
		Args: cobra.MinimumNArgs(1),
	}
	accepted := cmd.Flags().Bool("accept-data-loss", false, "confirm that they will never return; writes that only they held are lost")
	return operate(cmd, func(ctx context.Context, o operator) error {
		if !*accepted {
			return errors.New("writes that only the dead replicas held would be lost; if they can never return, pass --accept-data-loss")
		}
		err := patiently(ctx, func(ctx context.Context) error { return o.Recover(ctx, o.args) })
		return o.report(err, "the group has a leader again")
	})
}
