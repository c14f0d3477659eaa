package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	agenttable "github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/backup/restore"
	"github.com/placewell/placewell/internal/store/manage"
)

func restoreStoreCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "store FILE|TARGET", Short: "Put the store back to a backup's file, or to any instant of a continuous backup", Args: endingInTarget(1)}
	cmd.Long = cmd.Short + ".\nA FILE needs shards that are empty, or that nothing has written to.\n\n" + targetHelp
	flags := addPastFlags(cmd)
	replace := cmd.Flags().Bool("replace", false, "stop and replace shards that have been written to; their servers set the old state aside")
	acceptLoss := cmd.Flags().Bool("accept-data-loss", false, "restore although the last writes and idempotency keys were never backed up")
	return operate(cmd, func(ctx context.Context, o operator) error {
		if isArchive(o.args[0]) {
			return o.restoreArchive(ctx, flags, restore.Store{At: flags.at, Scratch: flags.scratch, Replace: *replace, AcceptLoss: *acceptLoss})
		}
		file, err := os.Open(o.args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		if slices.ContainsFunc([]string{"at", "history", "replace"}, cmd.Flags().Changed) {
			return errors.New("--at, --history and --replace need a continuous backup, and this is a file of `placewell backup store`")
		}
		return o.restoreFile(ctx, file, *acceptLoss)
	})
}

func (o operator) restoreFile(ctx context.Context, file io.ReadSeeker, acceptLoss bool) error {
	return o.restoreStore(ctx, func(store *manage.Client) (err error) {
		if acceptLoss {
			err = patiently(ctx, func(ctx context.Context) error { return o.FoundEmptiedShards(ctx, store.Map()) })
		} else {
			err = restore.CheckNothingLost(ctx, store)
		}
		if err != nil {
			return err
		}
		err = o.RestoreStore(ctx, store, file)
		return o.report(err, "the file has no write or idempotency key from after it was taken, so a retry of a later request runs again")
	})
}

func (o operator) restoreArchive(ctx context.Context, flags *pastFlags, order restore.Store) (err error) {
	if order.From, _, err = openArchive(o.args[0]); err != nil {
		return err
	}
	order.KeySpace, order.Dialer, order.Managers = ledger.Space, o.Dialer, o.Client
	order.Say = func(step string) { fmt.Fprintln(o.out, step) }
	return o.restoreStore(ctx, func(store *manage.Client) error {
		flags.askManagers(o)
		order.Client, order.History = store, flags.history
		return order.Run(ctx)
	})
}

func (o operator) restoreStore(ctx context.Context, load func(*manage.Client) error) error {
	// Restored managers may yet learn of more shards from the machines.
	if err := o.AwaitShards(ctx); err != nil {
		return err
	}
	store, err := o.store(ctx)
	if err != nil {
		return err
	}
	if err := load(store); err != nil {
		return err
	}
	return o.reportStore(ctx, "the store is restored")
}

func restoreTableCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "table TABLE TARGET --as NAME", Short: "Bring a table back from a continuous backup, beside the live one", Args: endingInTarget(2)}
	cmd.Long = cmd.Short + ".\n\n" + targetHelp
	flags := addPastFlags(cmd)
	as := cmd.Flags().String("as", "", "the `name` of the new table")
	without := cmd.Flags().StringSlice("without", nil, "the `fields` of an earlier schema from which a conversion made one that has been erased")
	_ = cmd.MarkFlagRequired("as") // It exists.
	return operate(cmd, func(ctx context.Context, o operator) error {
		_, err := o.table(ctx, o.args[0])
		into, asErr := o.table(ctx, *as)
		if err = cmp.Or(err, asErr); err != nil {
			return err
		}
		if *as == o.args[0] || into.Number != nil {
			return fmt.Errorf("the program uses the table %s; give --as a name of its own", *as)
		}
		store, err := o.store(ctx)
		if err != nil {
			return err
		}
		flags.askManagers(o)
		return flags.withPast(ctx, o.args[1], func(past *restore.Past, _ *archive.Archive, _ archive.Chosen) error {
			return o.copyTable(ctx, past, store, admin.CopiedTable{Name: *as, From: o.args[0], Seal: past.Seal()}, *without)
		})
	})
}

func (o operator) copyTable(ctx context.Context, past *restore.Past, store *manage.Client, table admin.CopiedTable, without []string) error {
	use, err := o.Erasures(ctx, table)
	if err != nil {
		return err
	}
	var stored, forms agenttable.FormSets
	if len(use.Erasures) > 0 {
		if _, err := past.EachRecord(ctx, table.From, stored.Add); err != nil {
			return err
		}
	}
	eraser, err := agenttable.NewCopyEraser(use, stored.Sets(), without)
	if err != nil {
		return err
	}
	past.Edit = eraser.Edit
	records, err := past.EachRecord(ctx, table.From, forms.Add)
	if err != nil || records == 0 {
		return cmp.Or(err, fmt.Errorf("table %s had no records as of %v", table.From, past.At))
	}
	if err := eraser.CheckSources(); err != nil {
		return err
	}
	err = past.RestoreTable(ctx, table.From, store, table.Name, func(ctx context.Context, _ string) (uint64, error) {
		version, err := o.BeginCopy(ctx, admin.TableCopy{CopiedTable: table, Holds: forms.Sets()})
		if err != nil {
			return 0, err
		}
		// From now on no deploy erases a field that the copy has, but one may have done so while the backup was read.
		now, err := o.Erasures(ctx, table)
		if err == nil && now.Erased() != use.Erased() {
			err = fmt.Errorf("a field of %s has been erased meanwhile; run the command again", table.From)
		}
		return version, err
	})
	if err != nil {
		return err
	}
	return o.report(o.NoteTable(ctx, table), fmt.Sprintf("%s has the %d records of %s as of %v", table.Name, records, table.From, past.At))
}
