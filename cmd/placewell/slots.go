package main

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

func removeShardCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "remove SHARD",
		Short: "Move a shard's records to the others, and take it out of the store",
		Long: `Move a shard's records to the others, and take it out of the store.

SHARD is its number in "placewell status". No other shard ever gets that number. The
move goes on if the command is interrupted, and the command is safe to repeat.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, o operator) error {
		shard, err := parseShard(o.args[0])
		if err == nil {
			err = o.Rearrange(ctx, admin.Rearrangement{Shard: shard, Remove: true})
		}
		return o.report(err, "the shard has left the store; stop its servers, and empty them before any other use")
	})
}

func moveSlotsCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "move SLOT[-SLOT] SHARD",
		Short: "Move a slot, or a range of them, to the shard with the given number",
		Args:  cobra.ExactArgs(2),
	}, func(ctx context.Context, o operator) error {
		slots, err := parseSlots(o.args[0])
		if err != nil {
			return err
		}
		shard, err := parseShard(o.args[1])
		if err == nil {
			err = o.Rearrange(ctx, admin.Rearrangement{Shard: shard, Slots: slots})
		}
		return o.report(err, "the shard serves the slots")
	})
}

func parseShard(text string) (int, error) {
	number, err := strconv.Atoi(text)
	if err != nil {
		return 0, fmt.Errorf("%q is not the number of a shard; `placewell status` lists them", text)
	}
	return number - 1, nil
}

func parseSlots(text string) (kv.Span, error) {
	var ends []int
	for _, part := range strings.SplitN(text, "-", 2) {
		slot, err := strconv.ParseUint(part, 10, 16)
		if ends = append(ends, int(slot)); err != nil || int(slot) < ends[0] {
			return kv.Span{}, fmt.Errorf("%q is not a slot from 0 to %d, or a range such as 100-199", text, kv.Slots-1)
		}
	}
	return kv.Span{From: ends[0], To: ends[len(ends)-1] + 1}, nil
}

type shardHeat struct {
	Shard int `json:"shard"`
	manage.Heat
}

func hotSlotsCommand() *cobra.Command {
	return query(&cobra.Command{
		Use:   "hot",
		Short: "Count each shard's operations for a second, and list its busiest slots",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, o operator) ([]shardHeat, error) {
		stores, err := o.stores(ctx)
		if err != nil {
			return nil, err
		}
		var asking errgroup.Group
		shards := make([]shardHeat, len(stores.Present()))
		for i, shard := range stores.Present() {
			asking.Go(func() error {
				heat, err := o.shards.Heat(ctx, stores.Shards[shard])
				shards[i] = shardHeat{shard + 1, heat}
				return err
			})
		}
		return shards, asking.Wait()
	}, showHeat)
}

func showHeat(out io.Writer, shards []shardHeat) {
	t := newTable(out, "SHARD", "SLOT", "OPERATIONS/S", "LAST KEY")
	defer t.end()
	for _, s := range shards {
		t.row(s.Shard, "all", s.Operations, "")
		for _, hot := range s.Hottest {
			t.row(s.Shard, hot.Slot, hot.Operations, fmt.Sprintf("%s %.60q", printable(string(hot.Space)), hot.Name))
		}
	}
}
