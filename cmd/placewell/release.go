package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/admin"
)

func deployCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "deploy PROGRAM",
		Short: "Roll out a binary, or the main package in a directory",
		Long: `Roll out a binary, or the main package in a directory.

It returns when the old version is gone, or with status 1 and the reason if the
new one is dropped. One given during another rollout follows it.`,
		Args: cobra.ExactArgs(1),
	}
	config := cmd.Flags().String("config", "", "the program's settings `file` (default: "+defaultConfig+" in its directory)")
	d := rolloutFlags(cmd)
	return operate(cmd, func(ctx context.Context, o operator) error {
		scratch, err := os.MkdirTemp("", "placewell-build-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(scratch)
		p, err := prepare(ctx, o.args[0], *config, scratch)
		if err != nil {
			return err
		}
		d.Release = p.release
		return follow(ctx, o.out, *d, func(progress func(admin.Rollout)) (admin.Rollout, error) {
			return o.Deploy(ctx, p.binary, *d, progress)
		})
	})
}

func rollbackCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rollback", Short: "Roll out the build before the present one, as a new version", Args: cobra.NoArgs}
	d := rolloutFlags(cmd)
	return operate(cmd, func(ctx context.Context, o operator) error {
		return follow(ctx, o.out, *d, func(progress func(admin.Rollout)) (admin.Rollout, error) {
			return o.Rollback(ctx, *d, progress)
		})
	})
}

func rolloutFlags(cmd *cobra.Command) *admin.Deploy {
	d := new(admin.Deploy)
	flags := cmd.Flags()
	flags.BoolVar(&d.AllowBreaking, "allow-breaking", false, "allow a change of schema that cannot be converted back")
	flags.BoolVar(&d.DryRun, "dry-run", false, "make every check, and start nothing")
	flags.StringVar(&d.ID, "id", "", "a `name` for this rollout; giving it again follows the first instead of starting another")
	flags.DurationVar(&d.Patience, "patience", 5*time.Minute, "how long the new version may take to be ready")
	return d
}

// follow prints a line for each step of a rollout, and for what it waits for.
func follow(ctx context.Context, out io.Writer, d admin.Deploy, roll func(progress func(admin.Rollout)) (admin.Rollout, error)) error {
	began := time.Now()
	var shown admin.Rollout
	var shownAt time.Time
	r, err := roll(func(r admin.Rollout) {
		if r.State == shown.State && time.Since(shownAt) < time.Second {
			return
		}
		shown, shownAt = r, time.Now()
		fmt.Fprintf(out, "%5.1fs  version %d  %-9s  %s\n", time.Since(began).Seconds(), r.Version, r.State, printable(r.Reason))
	})
	switch {
	case err != nil && ctx.Err() != nil && r.Version != 0:
		return fmt.Errorf("interrupted, but the rollout of version %d goes on; `placewell abort` drops it before its cut", r.Version)
	case err == nil && d.DryRun:
		fmt.Fprintf(out, "every check passed; it would be version %d. %s\n", r.Version, printable(r.Reason))
	}
	return err
}

func abortCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "abort", Short: "Drop a rollout before its cut", Args: cobra.NoArgs}
	version := cmd.Flags().Uint64("version", 0, "the version to drop (default: the oldest that is not yet cut)")
	return operate(cmd, func(ctx context.Context, o operator) error {
		r, err := o.Abort(ctx, *version)
		if err == nil {
			fmt.Fprintf(o.out, "version %d is dropped\n", r.Version)
		}
		return err
	})
}

func historyCommand() *cobra.Command {
	return query(&cobra.Command{Use: "history", Short: "List the latest rollouts", Args: cobra.NoArgs},
		func(ctx context.Context, o operator) ([]admin.Rollout, error) { return o.History(ctx) }, showRollouts)
}

func showRollouts(out io.Writer, rollouts []admin.Rollout) {
	t := newTable(out, "VERSION", "BINARY", "STATE", "REQUESTED", "TO CUT", "TO END", "LONGEST HOLD", "NOTE")
	defer t.end()
	for _, r := range rollouts {
		since := func(then time.Time) string {
			if then.IsZero() {
				return "-"
			}
			return then.Sub(r.Requested).Round(100 * time.Millisecond).String()
		}
		note := r.Reason
		if r.Rollback {
			note = "rollback " + note
		}
		t.row(r.Version, fmt.Sprintf("%.12s", r.Binary), r.State, r.Requested.Local().Format(time.DateTime),
			since(r.Cut), since(r.Ended), fmt.Sprintf("%.1f ms", r.MaxHoldMS), note)
	}
}
