package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/user"
	"strings"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/judge"
	"github.com/placewell/placewell/internal/manager/rollout"
)

func deployCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "deploy PROGRAM",
		Short: "Roll out a binary, or the main package in a directory",
		Long: `Roll out a binary, or the main package in a directory.

It returns once the new version has been judged against the old. The status is 0
if it is good, or if the program has too few requests to tell. It is 1, with the
reason, if it is dropped before its cut, or is judged bad and rolled back. It is 3
if it serves, but could not be called good.

One given during another rollout follows it. One that repeats the latest, with the
same binary and settings, starts nothing and waits for that. A rollback that
begins after this command drops it, even while it still builds or uploads.

The settings are those of --config. Without it, the serving version's settings are
kept, and a placewell.toml in the program's directory is not read.

A directory is built for the machines' platform. A binary must suit both them and
this host, since it is run here to list its modules.`,
		Args: cobra.ExactArgs(1),
	}
	config := cmd.Flags().String("config", "", "the program's settings `file` (default: those that serve)")
	noConfig := cmd.Flags().Bool("no-config", false, "clear the settings, so that every module has its defaults")
	cmd.MarkFlagsMutuallyExclusive("config", "no-config")
	again := cmd.Flags().Bool("again", false, "make a new version, and so restart every module, even if nothing has changed")
	judgeFor := cmd.Flags().Duration("judge-for", judge.DefaultWatch, "how long to compare the new version with the old; 0 keeps it whatever it does once it serves, but copies of requests may drop it before")
	// With saved traffic a new cluster takes its peak from the first second, with no regrouping.
	// It is off because only the operator has such a file. Give one to a cluster that will
	// start at over 40% of its peak (journal/saved-traffic.md).
	traffic := cmd.Flags().String("traffic", "", "a `file` from \"placewell traffic\", for which to make the first layout")
	d := rolloutFlags(cmd)
	fieldFlags(cmd, d)
	marginFlags(cmd, &d.Margins)
	cmd.Flags().StringArrayVar(&d.Exempt, "expect-change", nil,
		"a route's `pattern` or a field, such as answer:cents, that is meant to change, or memory, signal:NAME, job:NAME, task:NAME or background:MODULE; may be repeated")
	// An urgent deploy gets through a fleet that is overloaded, at a cost to its requests. That is why it
	// is off. Give it when the new version is the cure for the overload (journal/background-budget.md).
	cmd.Flags().BoolVar(&d.Urgent, "urgent", false, "do not wait for room in a busy or overloaded fleet; requests may be slowed or refused")
	cmd.Flags().StringVar(&d.Commit, "commit", "", "the `revision` to keep in history (default: the one that go build recorded)")
	return operate(cmd, func(ctx context.Context, o operator) error {
		if d.JudgeFor = cmp.Or(*judgeFor, -1); *judgeFor < 0 || *judgeFor > judge.LongestWatch {
			return fmt.Errorf("--judge-for must be from 0 to %v", judge.LongestWatch)
		}
		scratch, err := os.MkdirTemp("", "placewell-build-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(scratch)
		status, err := o.Status(ctx)
		if err != nil {
			return err
		}
		d.Since, d.RepeatedRollbacks = lastVersion(status)+1, new(status.RepeatedRollbacks)
		platform, err := clusterPlatform(status.Machines)
		if err != nil {
			return err
		}
		if status.Stores == nil {
			fmt.Fprintln(o.out, "warning: tables and idempotency keys are refused until the store has a shard; see `placewell shard add`")
		}
		if cmd.Flags().Changed("config") && *config == "" {
			return errors.New("--config needs a file; --no-config clears the settings")
		}
		before, err := o.Settings(ctx)
		if err != nil {
			return fmt.Errorf("reading the cluster's settings: %w", err)
		}
		chosen, err := chooseSettings(*config, *noConfig, before)
		if err != nil {
			return err
		}
		if chosen.resolved, err = o.Resolve(ctx, chosen.text); err != nil {
			return fmt.Errorf("settings: %w", err)
		}
		if unused := developerSettings(o.args[0]); chosen.keep && unused != "" {
			fmt.Fprintf(o.out, "note: %s is not deployed unless --config names it\n", unused)
		}
		p, err := prepare(ctx, o.out, o.args[0], chosen, scratch, platform)
		if err != nil {
			return err
		}
		fmt.Fprintln(o.out, "settings:", chosen)
		d.Release, d.KeepSettings, d.Commit = p.release, chosen.keep, cmp.Or(d.Commit, commitOf(p.binary))
		if d.ID == "" {
			if done, err := o.nameRollout(ctx, d, p, before, *again || len(d.Erase)+len(d.Expire) > 0); done || err != nil {
				return err
			}
		}
		if cmd.Flags().Changed("traffic") {
			if err := o.expectTraffic(ctx, *traffic, d); err != nil {
				return err
			}
		}
		return follow(ctx, o.out, d.DryRun, func(progress func(admin.Rollout)) (admin.Rollout, error) {
			return o.Deploy(ctx, p.binary, *d, progress)
		})
	})
}

// nameRollout gives a deploy an id made of its content and the latest version, so
// that two which race are one. If it repeats the latest rollout that was not dropped,
// it takes that one's id: a copy would take the place of the build to roll back to.
func (o operator) nameRollout(ctx context.Context, d *admin.Deploy, p program, before admin.Settings, again bool) (done bool, err error) {
	fingerprint, err := p.fingerprint()
	if err != nil {
		return false, err
	}
	status, err := o.Status(ctx)
	if err != nil {
		return false, err
	}
	var latest admin.Rollout
	for _, r := range status.Rollouts {
		if r.State != admin.Dropped {
			latest = r
		}
	}
	prefix := fmt.Sprintf("%.24s-after-", fingerprint)
	superseded := latest.State == admin.Done && latest.Version != status.Serving // as by a restore
	// A rollout that kept settings may have been given, or may yet be given, others than its id tells.
	differs := latest.Version == before.Version && !bytes.Equal(p.release.Config, before.Text) ||
		latest.SettingsPending && !d.KeepSettings
	if again || superseded || differs || !strings.HasPrefix(latest.ID, prefix) {
		d.ID = fmt.Sprint(prefix, lastVersion(status))
		return false, nil
	}
	d.ID = latest.ID
	if latest.Verdict == admin.Doubtful || latest.Verdict == admin.Bad {
		return d.DryRun, nil // following it gives a retry the same status
	}
	if latest.State == admin.Done {
		fmt.Fprintf(o.out, "nothing to do: version %d serves this binary with these settings (--again restarts it)\n", latest.Version)
		return true, nil
	}
	fmt.Fprintf(o.out, "version %d, with this binary and these settings, is under way already\n", latest.Version)
	return d.DryRun, nil
}

// lastVersion returns the highest version in history, or 0.
func lastVersion(status admin.Status) uint64 {
	if len(status.Rollouts) == 0 {
		return 0
	}
	return status.Rollouts[len(status.Rollouts)-1].Version
}

func rolloutFlags(cmd *cobra.Command) *admin.Deploy {
	d := new(admin.Deploy)
	flags := cmd.Flags()
	flags.BoolVar(&d.AllowBreaking, "allow-breaking", false, "allow a change of schema that cannot be converted back, or a build that lacks a kind of stored task")
	flags.BoolVar(&d.DryRun, "dry-run", false, "check the binary, settings, tables and placement, and start nothing")
	flags.StringVar(&d.ID, "id", "", "a `name` for this rollout; giving it again follows the first instead of starting another")
	flags.DurationVar(&d.Patience, "patience", rollout.DefaultPatience, "how long the new version may take to be ready")
	flags.StringVarP(&d.Message, "message", "m", "", "a `note` to keep in history")
	flags.StringVar(&d.By, "by", "", "the `name` to keep in history (default: USER@HOST)")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if d.By == "" {
			d.By = whoAmI()
		}
		if d.Patience < 0 {
			return errors.New("--patience cannot be negative")
		}
		return nil
	}
	return d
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

// whoAmI names the operator as well as this host can.
func whoAmI() string {
	name := os.Getenv("USER")
	if u, err := user.Current(); err == nil {
		name = u.Username
	}
	host, _ := os.Hostname() // the name alone will do
	return strings.Trim(name+"@"+host, "@")
}
