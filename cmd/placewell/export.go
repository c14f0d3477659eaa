package main

import (
	"cmp"
	"context"
	"encoding/json"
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
	Schema any `json:"schema"`
	Value  any `json:"value"`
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
may differ between records. The store paces the reading, so that requests are not slowed.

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
	exists := false
	err := store.Scan(ctx, kv.CounterPrefix+name, func(key string, record kv.Record) error {
		exists = true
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
	case !exists:
		return fmt.Errorf("counter %q has no keys, or there is no such counter", name)
	}
	return nil
}

// export goes on past a record that cannot be read, and then fails.
func export(ctx context.Context, store kv.Store, table schema.Summary, out io.Writer) error {
	var written, unreadable int
	var firstProblem error
	err := store.Scan(ctx, table.Name, func(key string, record kv.Record) error {
		line, err := exportLine(table, key, record.Value)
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
	case written == 0 && len(table.Stored) == 0:
		return noRecords(table.Name)
	}
	return nil
}

func exportLine(table schema.Summary, key string, stored []byte) (string, error) {
	forms, err := inspectRecord(table, stored)
	if err != nil {
		return "", err
	}
	return jsonLine(exportedRecord{exportKey(key), forms[0].Schema, forms[0].Value})
}

func jsonLine(value any) (string, error) {
	var line strings.Builder
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return line.String(), err
}

func noRecords(table string) error {
	return fmt.Errorf("table %q has no records, or there is no such table; to read a counter, use `placewell export --counter`", table)
}

// inspectRecord returns at least one form.
func inspectRecord(table schema.Summary, stored []byte) ([]agenttable.StoredForm, error) {
	forms, err := agenttable.Inspect(stored, table.Numbers)
	if err != nil {
		return nil, fmt.Errorf("the record has %d bytes, which cannot be read: %w", len(stored), err)
	}
	return forms, nil
}
