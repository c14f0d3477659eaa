package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	agenttable "github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

// exportedKey begins each line of an export. A key that is not UTF-8 is in KeyBase64.
type exportedKey struct {
	Key       *string `json:"key,omitempty"`
	KeyBase64 []byte  `json:"key_base64,omitempty"`
}

func exportKey(key string) exportedKey {
	if utf8.ValidString(key) {
		return exportedKey{Key: &key}
	}
	return exportedKey{KeyBase64: []byte(key)}
}

type exportedRecord struct {
	exportedKey
	agenttable.Exported
}

type exportedQuantity struct {
	exportedKey
	Least int64 `json:"least"`
	Most  int64 `json:"most"`
}

func exportCommand() *cobra.Command {
	var counter bool
	cmd := operate(&cobra.Command{
		Use:   "export TABLE",
		Short: "Print every record of a table, as one line of JSON each",
		Long: `Print every record of a table as {"key": ..., "schema": ..., "value": ...}, one on each
line and in no useful order. A value is as it is stored, in the schema of that number, which
may differ between records, and without its erased fields. The store paces the reading, so
that requests are not slowed.

A record that exists for the whole export appears once, with a value that it had during
the export. For the whole store at one instant, use "placewell backup store".`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, o operator) error {
		table, err := o.table(ctx, o.args[0])
		if err != nil {
			return err
		}
		store, err := o.store(ctx)
		if err != nil {
			return err
		}
		if counter {
			return exportCounter(ctx, store, table.Name, o.out)
		}
		return export(ctx, store, table, o.out)
	})
	cmd.Flags().BoolVar(&counter, "counter", false, `print the counter of that name instead, as {"key": ..., "least": ..., "most": ...}`)
	return cmd
}

func exportCounter(ctx context.Context, store kv.Store, name string, out io.Writer) error {
	hasKeys := false
	err := store.Scan(ctx, kv.CounterPrefix+name, func(key string, record kv.Record) error {
		hasKeys = true
		least, most := kv.Bounds(record)
		line, err := jsonLine(exportedQuantity{exportKey(key), least, most})
		if err == nil && most > 0 {
			_, err = io.WriteString(out, line)
		}
		return err
	})
	switch {
	case err != nil:
		return fmt.Errorf("the export is incomplete: %w", err)
	case !hasKeys:
		return fmt.Errorf("counter %q has no keys, or there is no such counter", name)
	}
	return nil
}

// export goes on past a record that cannot be read, and then fails.
func export(ctx context.Context, store kv.Store, table schema.Summary, out io.Writer) error {
	if err := checkShown(table); err != nil {
		return err
	}
	layouts := map[uint64]*schema.Layout{}
	for number, fields := range table.Fields {
		layouts[number] = schema.LayoutOf(fields)
	}
	var written, unreadable int
	var firstProblem error
	err := store.Scan(ctx, table.Name, func(key string, record kv.Record) error {
		line, err := exportLine(table, layouts, key, record.Value)
		if err != nil {
			unreadable++
			firstProblem = cmp.Or(firstProblem, fmt.Errorf("key %.80q: %w", key, err))
			return nil
		}
		written++
		_, err = io.WriteString(out, line) // A buffer would split characters, which a terminal.Writer cannot take.
		return err
	})
	switch {
	case err != nil:
		return fmt.Errorf("the export is incomplete: %w", err)
	case unreadable > 0:
		return fmt.Errorf("the export lacks %d records that cannot be read, of which the first has %w", unreadable, firstProblem)
	case written == 0 && !isKnown(table):
		return noTable(ctx, store, table.Name)
	}
	return nil
}

func exportLine(table schema.Summary, layouts map[uint64]*schema.Layout, key string, stored []byte) (string, error) {
	record, err := showStored(table, stored, func(record []byte) (agenttable.Exported, error) {
		return agenttable.Export(record, table.Numbers, layouts)
	})
	if err != nil {
		return "", err
	}
	return jsonLine(exportedRecord{exportKey(key), record})
}

func jsonLine(value any) (string, error) {
	var line strings.Builder
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return line.String(), err
}

func isKnown(table schema.Summary) bool { return table.Declared || len(table.Stored) > 0 }

// noTable is the error for a name that has no records, and that no version has given to a table.
func noTable(ctx context.Context, store kv.Store, name string) error {
	errFound := errors.New("found")
	switch err := store.Scan(ctx, kv.CounterPrefix+name, func(string, kv.Record) error { return errFound }); {
	case errors.Is(err, errFound):
		return fmt.Errorf("%q is a counter, and no table; read it with `placewell export %[1]s --counter`", name)
	case err != nil:
		return err
	}
	return fmt.Errorf("there is no such table as %q; `placewell tables` lists them", name)
}

// inspectRecord returns at least one form.
func inspectRecord(table schema.Summary, stored []byte) ([]agenttable.StoredForm, error) {
	return showStored(table, stored, func(record []byte) ([]agenttable.StoredForm, error) { return agenttable.Inspect(record, table.Numbers) })
}

// showStored is the only way from a stored record to an operator. A restore can bring back erased values, and only a sweep deletes them again.
func showStored[T any](table schema.Summary, stored []byte, describe func(record []byte) (T, error)) (shown T, _ error) {
	if err := checkShown(table); err != nil {
		return shown, err
	}
	record, err := agenttable.WithoutErased(stored, table.Erasing)
	if err == nil {
		shown, err = describe(record)
	}
	if err != nil {
		return shown, fmt.Errorf("the record has %d bytes, which cannot be read: %w", len(stored), err)
	}
	return shown, nil
}

func checkShown(table schema.Summary) error {
	if table.Withheld != "" {
		return fmt.Errorf("the records of table %q are not shown, because %s", table.Name, table.Withheld)
	}
	return nil
}
