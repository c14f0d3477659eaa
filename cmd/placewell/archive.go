package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/backup/restore"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// This file has the commands of the store's continuous backup.

// A bucket's keys come from the environment, since any user of a host can read a command's arguments.
const (
	accessKeyEnv = "PLACEWELL_S3_ACCESS_KEY"
	secretKeyEnv = "PLACEWELL_S3_SECRET_KEY"
)

const (
	// firstBaseWithin is how long `backup start` waits for the backup to be whole.
	firstBaseWithin = 15 * time.Second
	// problemLasts is how long a problem must last to fail it, which gives the shards a second try.
	problemLasts = 3 * time.Second
)

const targetHelp = `TARGET is a directory that this host and every store server have mounted at the same path, or an
S3-compatible bucket, as https://HOST/BUCKET/PREFIX?region=REGION. A bucket's keys are read from
$` + accessKeyEnv + ` and $` + secretKeyEnv + `.`

// isArchive tells the target of a continuous backup from the file of `backup store`.
func isArchive(location string) bool {
	info, err := os.Stat(location)
	return strings.Contains(location, "://") || err == nil && info.IsDir()
}

func openArchive(location string) (_ *archive.Archive, target manage.BackupTarget, err error) {
	if strings.Contains(location, "://") {
		target = manage.BackupTarget{Location: location, AccessKey: os.Getenv(accessKeyEnv), SecretKey: os.Getenv(secretKeyEnv)}
	} else if target.Location, err = filepath.Abs(location); err != nil || !isArchive(location) {
		return nil, target, fmt.Errorf("%s is neither a directory that exists nor a URL", location)
	}
	opened, err := archive.Open(target)
	if errors.Is(err, archive.ErrNoKeys) {
		err = fmt.Errorf("%w; set $%s and $%s", err, accessKeyEnv, secretKeyEnv)
	}
	return opened, target, err
}

// endingInTarget checks a URL before the command is logged, since a wrong one may have a key in it.
func endingInTarget(count int) cobra.PositionalArgs {
	return cobra.MatchAll(cobra.ExactArgs(count), func(_ *cobra.Command, args []string) (err error) {
		if last := args[count-1]; isArchive(last) {
			_, _, err = openArchive(last)
		}
		return err
	})
}

func startBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "start TARGET", Short: "Back the store up continuously, so that it can be restored to any second", Args: endingInTarget(1)}
	cmd.Long = cmd.Short + ".\nRun it again to change the target, its keys or the retention.\n\n" + targetHelp
	retention := cmd.Flags().Duration("retention", 7*24*time.Hour, "how far back the store can be restored; without the flag, a longer retention stays")
	return operate(cmd, func(ctx context.Context, o operator) error {
		if *retention < time.Minute {
			return errors.New("--retention must be at least 1m")
		}
		opened, target, err := openArchive(o.args[0])
		if err != nil {
			return err
		}
		store, err := o.store(ctx)
		if err == nil {
			err = store.RequireEmbedded(ctx, store.Map()) // A server of the last release could not read the label.
		}
		if err != nil {
			return err
		}
		if err := opened.Claim(ctx, archive.Owner{Cluster: o.Dialer.Credential.Cluster(), Store: store.Map().Store()}); err != nil {
			return err
		}
		plan := manage.BackupPlan{Target: target, Retention: *retention, AtLeastAsBefore: !cmd.Flags().Changed("retention")}
		if plan.AtLeastAsBefore {
			last, err := opened.LastRetention(ctx, 0)
			if err != nil {
				return fmt.Errorf("the target's last retention cannot be read, so give --retention: %w", err)
			}
			plan.Retention = max(plan.Retention, last)
		}
		if err := o.PlanBackup(ctx, plan); err != nil {
			return err
		}
		return o.awaitBackup(ctx)
	})
}

// awaitBackup gives the shards a while to show whether they can use the target.
func (o operator) awaitBackup(ctx context.Context) error {
	well := time.Now() // when the backup last had no problem
	for end := time.Now().Add(firstBaseWithin); sleep.For(ctx, 200*time.Millisecond); {
		status, err := o.Status(ctx)
		switch backup := status.Store.Backup; {
		case err != nil || backup == nil:
			return err
		case backup.Problem != "" && time.Since(well) < problemLasts:
		case backup.Problem != "":
			return fmt.Errorf("the backup is started, and the shards will keep trying, but %s", backup.Problem)
		case !backup.Copying || time.Now().After(end):
			return o.report(nil, "backing up to "+backup.String())
		default:
			well = time.Now()
		}
	}
	return ctx.Err()
}

func stopBackupCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use: "stop", Short: "Stop the continuous backup, and leave what it has written", Args: cobra.NoArgs,
	}, func(ctx context.Context, o operator) error {
		return o.report(o.PlanBackup(ctx, manage.BackupPlan{}), "the continuous backup is stopped")
	})
}

// pastFlags choose an instant of a continuous backup, and where to build the store as it was then.
type pastFlags struct {
	at      kv.Instant
	scratch string
	history archive.Choice
}

func addPastFlags(cmd *cobra.Command) *pastFlags {
	f := new(pastFlags)
	parseAt := func(text string) error {
		at, err := time.Parse(time.RFC3339, text)
		if err != nil {
			return errors.New("give a date, a time and a zone, as in 2027-01-08T15:04:05Z or 2027-01-08T16:04:05+01:00")
		}
		f.at = max(kv.InstantOf(at), 1)
		return nil
	}
	cmd.Flags().Var(parsedBy(parseAt), "at", "a `time` such as 2027-01-08T15:04:05Z (default the latest that the backup has)")
	cmd.Flags().StringVar(&f.history.Name, "history", "", "the `name` of the history to read, if the command lists several")
	cmd.Flags().BoolVar(&f.history.AnyOrder, "accept-reordering", false,
		"also offer instants at which the shards could not compare their clocks, so that a later request may be kept and an earlier one lost")
	cmd.Flags().StringVar(&f.scratch, "scratch", "", "a `directory` with room for one copy of the store (default $TMPDIR)")
	return f
}

// askManagers lets the managers say which history is theirs.
func (f *pastFlags) askManagers(o operator) {
	f.history.Own, f.history.Cluster = o.BackupHistory, o.Home().Cluster().ID
}

// unrestorableEnd is how much of the end of a sound backup a restore may refuse, as just after an election.
const unrestorableEnd = 10 * time.Second

func verifyBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "verify TARGET", Short: "Check all of a continuous backup, and rehearse a restore", Args: endingInTarget(1)}
	cmd.Long = cmd.Short + ". It needs no cluster.\n\n" + targetHelp
	flags := addPastFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.withPast(cmd.Context(), args[0], func(past *restore.Past, opened *archive.Archive, chosen archive.Chosen) error {
			for _, chain := range chosen.Catalog {
				if err := opened.Verify(cmd.Context(), chain); err != nil {
					return err
				}
			}
			for _, window := range chosen.Windows() {
				fmt.Fprintln(cmd.OutOrStdout(), window)
			}
			for _, period := range chosen.Periods() {
				fmt.Fprintf(cmd.OutOrStdout(), "the store can be restored from %v to %v\n", period.From, period.To)
			}
			if len(chosen.Choices) > 1 {
				fmt.Fprintf(cmd.OutOrStdout(), "%s\nthis is history %s\n", strings.Join(chosen.Choices, "\n"), archive.NameOf(chosen.History))
			}
			if err := chosen.CheckGaps(); err != nil {
				return err
			}
			if err := chosen.CheckEnd(unrestorableEnd); err != nil && flags.at == 0 {
				return fmt.Errorf("the backup restores the store as of %v, but not the later writes that it holds: %w", past.At, err)
			}
			fmt.Fprintln(cmd.OutOrStdout(), "the backup is whole, and restores the store as of", past.At)
			return nil
		})
	}
	return cmd
}

func (f *pastFlags) withPast(ctx context.Context, location string, use func(*restore.Past, *archive.Archive, archive.Chosen) error) error {
	opened, _, err := openArchive(location)
	if err != nil {
		return err
	}
	chosen, err := opened.Choose(ctx, f.history)
	if err != nil {
		return err
	}
	past, err := restore.Fetch(ctx, opened, chosen.Catalog, f.at, f.scratch)
	if err != nil {
		return err
	}
	return errors.Join(use(past, opened, chosen), past.Close())
}
