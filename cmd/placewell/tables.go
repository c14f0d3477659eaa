package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	agenttable "github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/walk"
)

func tablesCommand() *cobra.Command {
	cmd := query(&cobra.Command{
		Use:   "tables",
		Short: "List the tables, with the schemas and removed fields that their records hold",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, o operator) ([]schema.Summary, error) {
		tables, err := o.Tables(ctx)
		return append([]schema.Summary{}, tables...), err
	}, showTables)
	cmd.AddCommand(deleteCopyCommand())
	return cmd
}

func deleteCopyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete NAME", Short: "Delete the records of a table that `restore table` made", Args: cobra.ExactArgs(1)}
	return operate(cmd, func(ctx context.Context, o operator) error {
		table, err := o.table(ctx, o.args[0])
		switch {
		case err != nil:
			return err
		case len(table.Stored) == 0:
			return fmt.Errorf("the store has no table %s", table.Name)
		case !table.Copy:
			return fmt.Errorf("%s is no copy that `restore table` made, and only a program deletes the records of its own tables", table.Name)
		}
		return o.report(o.deleteCopy(ctx, admin.CopiedTable{Name: table.Name}), table.Name+" is deleted")
	})
}

// deleteCopy writes as a copy does, so it is refused while a version declares the table, and is stopped by a deploy.
func (o operator) deleteCopy(ctx context.Context, table admin.CopiedTable) error {
	store, err := o.store(ctx)
	if err != nil {
		return err
	}
	version, err := o.BeginCopy(ctx, admin.TableCopy{CopiedTable: table})
	if err != nil {
		return err
	}
	err = walk.All(ctx, store, table.Name, func(ctx context.Context, from kv.Listing, _ int) (kv.Listing, bool, error) {
		page, err := store.List(ctx, from)
		if err != nil {
			return from, false, err
		}
		return page.Next, false, walk.Each(page.Entries, func(e kv.Entry) error {
			_, _, err := store.Swap(ctx, kv.Write{Key: page.Key(e), If: e.Revision, Delete: true, Version: version})
			return err
		})
	})
	if err == nil {
		err = pruneEntries(ctx, store, table.Name, version)
	}
	if err != nil {
		return fmt.Errorf("some records are left, so run the command again: %w", err)
	}
	return o.NoteTable(ctx, table)
}

// pruneEntries deletes the index entries whose records are gone. An entry holds the values of its ordering fields.
func pruneEntries(ctx context.Context, store kv.Store, table string, version uint64) error {
	return walk.All(ctx, store, kv.IndexSpace(table), func(ctx context.Context, from kv.Listing, _ int) (kv.Listing, bool, error) {
		page, err := store.List(ctx, from)
		if err != nil {
			return from, false, err
		}
		return page.Next, false, walk.Prune(ctx, store, version, page, func([]byte, kv.Key) bool { return true })
	})
}

func showTables(out io.Writer, tables []schema.Summary) {
	for _, t := range tables {
		fmt.Fprintf(out, "%s: stored as %s\n", t.Name, strings.Join(t.Stored, ", or "))
		switch {
		case t.Unreadable:
			fmt.Fprintln(out, "  the build that served last cannot read all of those; `status` says what to deploy")
		case t.Sweeping:
			fmt.Fprintln(out, "  it is being swept")
		case t.Due:
			fmt.Fprintln(out, "  it is due to be swept, once a deploy has ended; `deploy PROGRAM --again` will do")
		case t.Mixed && t.Number != nil:
			fmt.Fprintf(out, "  the first deploy after the rollback window converts it to schema number %d\n", *t.Number)
		}
		if t.KeepFor > 0 {
			fmt.Fprintf(out, "  a record is deleted %v after its last write\n", t.KeepFor)
		}
		for _, index := range t.Indexes {
			fmt.Fprintf(out, "  it has an index by %s\n", index)
		}
		if t.Reindexing {
			fmt.Fprintln(out, "  a new index has yet to be filled, or a former one's entries to be deleted")
		}
		if len(t.Carried) > 0 {
			fmt.Fprintf(out, "  it carries fields that the program does not declare: %s\n", strings.Join(t.Carried, ", "))
		}
	}
}

// table returns what the managers know of a table. If they know nothing, its Stored is empty.
func (o operator) table(ctx context.Context, name string) (schema.Summary, error) {
	if !agenttable.IsName(name) {
		return schema.Summary{}, fmt.Errorf("no table can be named %q; use the name given to state.NewTable", name)
	}
	tables, err := o.Tables(ctx)
	if err != nil {
		return schema.Summary{}, err
	}
	if i := slices.IndexFunc(tables, func(t schema.Summary) bool { return t.Name == name }); i >= 0 {
		return tables[i], nil
	}
	return schema.Summary{Name: name, Mixed: true}, nil
}

// fieldFlags adds the flags by which a deploy says what becomes of removed fields and old records.
func fieldFlags(cmd *cobra.Command, d *admin.Deploy) {
	addTo := func(names *[]schema.FieldName) func(string) error {
		return func(text string) error {
			name, err := schema.ParseFieldName(text)
			*names = append(*names, name)
			return err
		}
	}
	cmd.Flags().Var(parsedBy(addTo(&d.Erase)), "erase", "erase a removed field, named as `TABLE:FIELD`, from every record; may be repeated")
	cmd.Flags().StringArrayVar(&d.Expire, "expire", nil, "let a new or shorter state.KeepFor delete the old records of a `TABLE`; may be repeated")
	cmd.Flags().Var(parsedBy(addTo(&d.Revive)), "revive", "let a removed field, named as `TABLE:FIELD`, return with its old values; may be repeated")
}
