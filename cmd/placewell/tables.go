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
)

func tablesCommand() *cobra.Command {
	return query(&cobra.Command{
		Use:   "tables",
		Short: "List the tables, with the schemas and removed fields that their records hold",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, o operator) ([]schema.Summary, error) {
		tables, err := o.Tables(ctx)
		return append([]schema.Summary{}, tables...), err
	}, showTables)
}

func showTables(out io.Writer, tables []schema.Summary) {
	for _, t := range tables {
		fmt.Fprintf(out, "%s: stored as %s\n", t.Name, strings.Join(t.Stored, ", or "))
		switch {
		case t.Sweeping:
			fmt.Fprintln(out, "  it is being swept")
		case t.Due:
			fmt.Fprintln(out, "  it is due to be swept, once a deploy has ended; `deploy --again` will do")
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
