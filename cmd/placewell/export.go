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
	"github.com/placewell/placewell/internal/store/kv"
)

// exportedRecord is one line of an export. A key that is not UTF-8 is in KeyBase64.
type exportedRecord struct {
	Key       *string `json:"key,omitempty"`
	KeyBase64 []byte  `json:"key_base64,omitempty"`
	Value     any     `json:"value"`
}

func exportCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "export TABLE",
		Short: "Print every record of a table, as one line of JSON each",
		Long: `Print every record of a table as {"key": ..., "value": ...}, one on each line and in no
useful order. The store paces the reading, so that requests are not slowed.

A record that exists for the whole export appears once, with a value that it had during
the export. For the whole store at one instant, use "placewell backup store".`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, o operator) error {
		if err := checkTableName(o.args[0]); err != nil {
			return err
		}
		store, err := o.store(ctx)
		if err != nil {
			return err
		}
		defer store.Close()
		return export(ctx, store, o.args[0], o.out)
	})
}

// export goes on past a record that cannot be read, and then fails.
func export(ctx context.Context, store kv.Store, table string, out io.Writer) error {
	var written, unreadable int
	var firstProblem error
	err := store.Scan(ctx, table, func(key string, record kv.Record) error {
		line, err := exportLine(key, record.Value)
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
	case written == 0:
		return noRecords(table)
	}
	return nil
}

func exportLine(key string, stored []byte) (string, error) {
	forms, err := inspectRecord(stored)
	if err != nil {
		return "", err
	}
	record := exportedRecord{Key: &key, Value: forms[0].Value}
	if !utf8.ValidString(key) {
		record.Key, record.KeyBase64 = nil, []byte(key)
	}
	var line strings.Builder
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	err = encoder.Encode(record)
	return line.String(), err
}

func checkTableName(name string) error {
	if !agenttable.IsName(name) {
		return fmt.Errorf("no table can be named %q; use the name given to state.NewTable", name)
	}
	return nil
}

func noRecords(table string) error {
	return fmt.Errorf("table %q has no records, or there is no such table", table)
}

// inspectRecord returns at least one form.
func inspectRecord(stored []byte) ([]agenttable.StoredForm, error) {
	forms, err := agenttable.Inspect(stored)
	if err == nil && len(forms) == 0 {
		err = errors.New("it has no form")
	}
	if err != nil {
		return nil, fmt.Errorf("the record has %d bytes, which cannot be read: %w", len(stored), err)
	}
	return forms, nil
}
