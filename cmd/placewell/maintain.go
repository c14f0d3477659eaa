package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

func shardCommand() *cobra.Command {
	shard := &cobra.Command{Use: "shard", Short: "Add or remove a store shard, move slots, or go on after a loss"}
	shard.AddCommand(removeShardCommand(), moveSlotsCommand(), hotSlotsCommand())
	shard.AddCommand(formCommand(), forgetCommand(), resetCommand(), resumeCommand(), vouchCommand(), operate(&cobra.Command{
		Use:   "add ADDRESS,...",
		Short: "Make running, empty store servers a shard, and wait until it has its share of the data",
		Long: `Make running, empty store servers a shard, and wait until it has its share of the data.

If the servers hold a shard that restored managers cannot find, the managers take
over its whole store instead.`,
		Args: cobra.ExactArgs(1),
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

func formCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "form COUNT",
		Short: "Make shards of spare store servers until the store has COUNT of them",
		Long: `Make shards of spare store servers until the store has COUNT of them.

Each shard takes three spares, from different zones where it can. The command waits
for as long as there are too few. It is safe to repeat, and removes no shard.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, o operator) error {
		count, err := strconv.Atoi(o.args[0])
		if err != nil {
			return fmt.Errorf("%q is not a number of shards", o.args[0])
		}
		err = o.FormShards(ctx, count, func(waiting string) { fmt.Fprintln(o.out, "waiting:", printable(waiting)) })
		return o.report(err, "the store has its shards, and each serves its share of the data")
	})
}

func forgetCommand() *cobra.Command {
	return losing(&cobra.Command{
		Use:   "forget --accept-data-loss",
		Short: "Give up the whole store, to restore a backup into other servers",
		Long: `Give up the whole store, to restore a backup into other servers.

No shard is changed, and nodes use the old store until the next "shard add". Until
then, "shard add" with the servers of any old shard brings the whole store back.`,
		Args: cobra.NoArgs,
	}, "every record in the store would be given up", func(ctx context.Context, o operator) error {
		return o.report(o.ForgetShards(ctx), "the cluster has no store; run `placewell shard add`, and then `placewell restore store`")
	})
}

func resetCommand() *cobra.Command {
	return losing(&cobra.Command{
		Use:   "reset --accept-data-loss",
		Short: "Let shards that have lost records serve again without them",
		Long: `Let shards that have lost records serve again without them.

First start the lost servers, empty, at their old addresses. The other shards keep
their records, so the store is no longer of one instant, and a retry of an earlier
request is told "unknown". To avoid that, use "restore store" instead.`,
		Args: cobra.NoArgs,
	}, "the lost records would read as if they had never been written", func(ctx context.Context, o operator) error {
		names, err := o.ResetShards(ctx)
		if len(names) == 0 {
			return o.report(err, "no shard has lost records, so nothing was changed")
		}
		if err != nil {
			return err
		}
		return o.reportStore(ctx, "serving again, without what was lost: "+strings.Join(names, ", "))
	})
}

func resumeCommand() *cobra.Command {
	return losing(&cobra.Command{
		Use:   "resume --accept-data-loss",
		Short: "Let shards serve again whose PostgreSQL database was restored",
		Long: `Let shards serve again whose PostgreSQL database was restored.

Run it after every restore of a shard's database, once all the rows are in place.
It begins a new generation of the store: the build is deployed again, and the retry
of an earlier request is told "unknown", or runs again if its key was lost too.`,
		Args: cobra.NoArgs,
	}, "the writes that the rows lack would be given up, and retries whose keys are lost would run again", func(ctx context.Context, o operator) error {
		if err := patiently(ctx, func(ctx context.Context) error { return o.BeginGeneration(ctx, admin.Resumed) }); err != nil {
			return err
		}
		return o.reportStore(ctx, "the store is in a new generation")
	})
}

// losing makes cmd an operator's command that runs only with consent to a loss.
func losing(cmd *cobra.Command, loss string, run func(context.Context, operator) error) *cobra.Command {
	accepted := cmd.Flags().Bool("accept-data-loss", false, "confirm the loss: "+loss)
	return operate(cmd, func(ctx context.Context, o operator) error {
		if !*accepted {
			return errors.New(loss + "; to go on, pass --accept-data-loss")
		}
		return run(ctx, o)
	})
}

// locate has no answer for a key that is due to move, since only the shards know whether it has.
func locate(stores *kv.Map, key string) ([]string, error) {
	run := stores.RunOf(kv.Slot(key))
	if !stores.Moving || run.Giver == run.Owner {
		return stores.Shards[run.Owner], nil
	}
	return nil, fmt.Errorf("the key is moving from %s to %s; ask again once the move has ended",
		strings.Join(stores.Shards[run.Giver], ","), strings.Join(stores.Shards[run.Owner], ","))
}

// awaitStores waits for servers that may have been started only a moment ago.
func (o operator) awaitStores(ctx context.Context, servers []string) error {
	for _, address := range servers {
		for shown := false; ; shown = true {
			_, err := o.shards.Describe(ctx, address)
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

// store returns a client of the store.
func (o operator) store(ctx context.Context) (*manage.Client, error) {
	stores, err := o.stores(ctx)
	if err != nil {
		return nil, err
	}
	o.shards.SetMap(stores)
	return o.shards, nil
}

func replaceCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "replace OLD NEW",
		Short: "Give the seat of a manager or store replica to an empty one at another address",
		Long: `Give the seat of a manager or store replica to an empty one at another address,
and wait until that has caught up. OLD may be dead or alive.

NEW is a spare, or was started with --managers or --replicas listing it in place of OLD.
If OLD runs on, it sets its state aside and becomes a spare.`,
		Args: cobra.ExactArgs(2),
	}, func(ctx context.Context, o operator) error {
		if err := enrol.CheckAddresses(o.args); err != nil {
			return err
		}
		for { // copying a large shard takes long, and the command is safe to repeat
			err := patiently(ctx, func(ctx context.Context) error { return o.Replace(ctx, o.args[0], o.args[1]) })
			if !errors.Is(err, errImpatient) {
				return o.report(err, o.args[1]+" has the seat; stop "+o.args[0]+" for good, unless it is to be a spare")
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

The managers may have forgotten a rollout, and the program may remember writes that a
shard has lost. So the last build is deployed again, under a number above any before,
and service returns with that cut.`,
		Args: cobra.MinimumNArgs(1),
	}
	return losing(cmd, "writes that only the dead replicas held would be lost, even a revocation or a deploy that rotated a key, and those replicas must never return", func(ctx context.Context, o operator) error {
		if err := patiently(ctx, func(ctx context.Context) error { return o.Recover(ctx, o.args) }); err != nil {
			return err
		}
		return o.reportStore(ctx, "the group has a leader again")
	})
}
