package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/base/durable"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/backup/backupfile"
)

func backupCommand() *cobra.Command {
	backup := &cobra.Command{Use: "backup", Short: "Back up the managers' state, or the store's data, while they serve"}
	managers := &cobra.Command{Use: "managers FILE", Short: "Back up versions, binaries, settings and placement", Args: cobra.ExactArgs(1)}
	survivor := managers.Flags().String("from", "",
		"copy the one manager at this `address`, which needs no leader and may lack the latest deploys")
	backup.AddCommand(operate(managers, func(ctx context.Context, o operator) error {
		write := o.Backup
		if *survivor != "" {
			write = func(ctx context.Context, w io.Writer) error { return o.Salvage(ctx, *survivor, w) }
		}
		holds := func(io.Reader) (bool, error) {
			if *survivor != "" {
				return true, nil // There is no leader to ask.
			}
			status, err := o.Status(ctx)
			return len(status.Rollouts) > 0, err
		}
		return o.report(writeBackup(ctx, o.args[0], write, holds), "wrote "+o.args[0])
	}), operate(&cobra.Command{
		Use: "store FILE", Short: "Back up every table and the request ledger", Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, o operator) error {
		store, err := o.store(ctx)
		if err != nil {
			return err
		}
		var records int
		write := func(ctx context.Context, w io.Writer) error { return o.BackUpStore(ctx, store, w) }
		err = writeBackup(ctx, o.args[0], write, func(backup io.Reader) (_ bool, err error) {
			records, err = backupfile.CountRecords(backup)
			return records > 0, err
		})
		return o.report(err, fmt.Sprintf("wrote %s, with %d records", o.args[0], records))
	}))
	backup.AddCommand(startBackupCommand(), stopBackupCommand(), verifyBackupCommand())
	return backup
}

// writeBackup is writeWhole, except that a backup which holds nothing replaces no larger file. A
// scheduled backup may run in the middle of a recovery, and that file is then the only copy.
func writeBackup(ctx context.Context, path string, write func(context.Context, io.Writer) error, holds func(io.Reader) (bool, error)) error {
	return replaceFile(path, func(file *os.File, old fs.FileInfo) error {
		if err := write(ctx, file); err != nil {
			return err
		}
		size, err := file.Seek(0, io.SeekCurrent)
		if err != nil {
			return err
		}
		something, err := holds(io.NewSectionReader(file, 0, size))
		if err == nil && !something && old != nil && old.Size() > size {
			return fmt.Errorf("there is nothing to back up, as before a restore, so %s is left as it was; name another file to write an empty backup", path)
		}
		return err
	})
}

// writeWhole replaces the file at path only once all of the new one is on disk.
func writeWhole(ctx context.Context, path string, write func(context.Context, io.Writer) error) error {
	return replaceFile(path, func(file *os.File, _ fs.FileInfo) error { return write(ctx, file) })
}

// replaceFile has fill write the successor of the file old, which may be nil. It follows a link,
// since renaming over one would leave its target with the old contents.
func replaceFile(path string, fill func(file *os.File, old fs.FileInfo) error) error {
	var old fs.FileInfo
	if _, err := os.Lstat(path); err == nil {
		target, err := filepath.EvalSymlinks(path)
		if err != nil {
			return fmt.Errorf("%s is a link to no file: %w", path, err)
		}
		if old, err = os.Stat(target); err != nil {
			return err
		}
		if !old.Mode().IsRegular() {
			return fmt.Errorf("%s is not a regular file", path)
		}
		path = target
	}
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // the error that matters is the write's
	if err := fill(file.File, old); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return durable.Names(path)
}

func restoreCommand() *cobra.Command {
	restore := &cobra.Command{Use: "restore", Short: "Bring back the managers, the store or one table from a backup"}
	restore.AddCommand(restoreManagersCommand(), restoreStoreCommand(), restoreTableCommand())
	return restore
}

// reportStore ends a command that has taken the managers or the store back in time,
// once they have compared notes. It fails if the build does not fit the records. Any
// other problem is only shown, since mending it is the operator's next step.
func (o operator) reportStore(ctx context.Context, done string) error {
	fmt.Fprintln(o.out, done)
	health, err := o.AwaitStore(ctx)
	switch {
	case err != nil:
		return fmt.Errorf("checking the store: %w", err)
	case health.Unreadable != "":
		return errors.New(health.Unreadable)
	case health.Problem() != "":
		fmt.Fprintln(o.out, "but", printable(health.Problem()))
	default:
		return o.awaitRestart(ctx)
	}
	return nil
}

// restartWithin is how long a command waits for the version that follows it.
const restartWithin = 30 * time.Second

// awaitRestart returns once the build serves again, unless it has no machine to serve on, or is slow to start.
func (o operator) awaitRestart(ctx context.Context) error {
	for end := time.Now().Add(restartWithin); sleep.For(ctx, 100*time.Millisecond); {
		status, err := o.Status(ctx)
		if err != nil || status.Serving != 0 || len(status.Rollouts) == 0 {
			return err
		}
		starting := slices.ContainsFunc(status.Rollouts, func(r admin.Rollout) bool { return r.Ended.IsZero() })
		staffed := slices.ContainsFunc(status.Machines, func(m admin.Machine) bool { return m.State == "up" })
		if !starting || !staffed || time.Now().After(end) {
			fmt.Fprintln(o.out, "requests are refused until the build has been deployed again; see `placewell status`")
			return nil
		}
	}
	return ctx.Err()
}
