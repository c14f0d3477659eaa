package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/manager/admin"
)

func rollbackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollback [VERSION]",
		Short: "Roll out an earlier build, as a new version",
		Long: `Roll out the binary that VERSION ran, as a new version, and drop every deploy that waits.

With no VERSION it restores the latest earlier build that differs from the one that
serves and was not rolled back. It never goes back twice: if a rollback is under way
or serves, going further back needs a VERSION. --dry-run says what it would restore.

It restores that version's settings too, with the secrets as they are now. If its
file lacks the line secrets = "apart", any text in it may be a key, so one that has
been replaced since goes back only with --with-settings, or with the same binary.

To undo a rollback, name the version that it left. That restores its settings too.`,
		Args: cobra.MaximumNArgs(1),
	}
	d := rolloutFlags(cmd)
	cmd.Flags().BoolVar(&d.WithSettings, "with-settings", false, "also bring back the texts that have been replaced since, which may be revoked keys")
	return operate(cmd, func(ctx context.Context, o operator) error {
		if len(o.args) > 0 {
			to, err := strconv.ParseUint(strings.TrimPrefix(o.args[0], "v"), 10, 64)
			if err != nil || to == 0 {
				return fmt.Errorf("%q is not a version; `placewell history` lists them", o.args[0])
			}
			d.To = to
		}
		d.ID = cmp.Or(d.ID, rand.Text())
		before, err := o.History(ctx)
		if err != nil {
			return err
		}
		return follow(ctx, o.out, d.DryRun, func(progress func(admin.Rollout)) (admin.Rollout, error) {
			var once sync.Once
			announce := func(r admin.Rollout) { once.Do(func() { announceRollback(o.out, r, *d, before) }) }
			r, err := o.Rollback(ctx, *d, func(r admin.Rollout) { announce(r); progress(r) })
			if errors.Is(err, admin.ErrDropped) && r.KeepsSettings() {
				return r, fmt.Errorf("%w\nif the serving settings are the cause, repeat the command with --with-settings", err)
			}
			if err == nil {
				announce(r)
			}
			return r, err
		})
	})
}

// announceRollback says what a rollback restores, what it drops, and how to undo it. Before is the history before the command.
func announceRollback(out io.Writer, r admin.Rollout, d admin.Deploy, before []admin.Rollout) {
	if r.ID != d.ID {
		fmt.Fprintf(out, "nothing new to do: version %d is that rollback, asked for by %s at %s; to go further back, name a version\n",
			r.Version, printable(cmp.Or(r.Author(), "someone")), r.Requested.Local().Format(time.TimeOnly))
	}
	fmt.Fprintf(out, "version %d restores the build of version %d: binary %.12s, commit %s\n", r.Version, r.Restores, r.Binary, shortCommit(r.Commit))
	fmt.Fprintln(out, "settings:", printable(cmp.Or(r.Settings, "no change")))
	if r.KeepsSettings() {
		fmt.Fprintf(out, "to restore those too: placewell rollback %d --with-settings\n", r.Restores)
	}
	for _, each := range before {
		if each.Cut.IsZero() && each.State != admin.Dropped && !each.Rollback && (r.ID == d.ID || !each.Restart) {
			fmt.Fprintf(out, "it drops version %d, which is %s\n", each.Version, each.State)
		}
	}
	for _, each := range slices.Backward(before) {
		if !each.Cut.IsZero() && each.Version < r.Version {
			fmt.Fprintf(out, "to undo it: placewell rollback %d\n", each.Version)
			return
		}
	}
}
