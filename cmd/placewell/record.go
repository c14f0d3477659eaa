package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

// sampleKeys is how many keys are listed for a table.
const sampleKeys = 20

// storedRecord is one record of a table, or else some of the table's keys.
type storedRecord struct {
	Table    string `json:"table"`
	Key      string `json:"key,omitempty"`
	Revision uint64 `json:"revision,omitempty"`
	// Schema and Value are those of the first of the forms. Only v0.6.0 and older stored others.
	Schema any          `json:"schema,omitempty"`
	Value  any          `json:"value,omitempty"`
	Forms  []storedForm `json:"forms,omitempty"`
	Keys   []string     `json:"keys,omitempty"`
	// More is set if the table has other keys too.
	More bool `json:"more,omitempty"`

	table schema.Summary
}

type storedForm struct {
	Schema  any  `json:"schema"`
	Current bool `json:"current"`
	Value   any  `json:"value"`
}

func recordCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "record TABLE [KEY]",
		Short: "Print a record of a table, or some of the table's keys",
		Long: `Print a record as JSON, as it is stored but for erased fields. The read is linearizable, and needs neither the
program nor its types. Bytes are in base64. If the table may hold another schema than the
program's own, a first line names the record's. --json always gives that, and the revision.
Without a key, list a few keys. "placewell export" prints them all.`,
		Args: cobra.RangeArgs(1, 2),
	}
	return query(cmd, func(ctx context.Context, o operator) (r storedRecord, err error) {
		r.Table = o.args[0]
		if r.table, err = o.table(ctx, r.Table); err != nil {
			return r, err
		}
		store, err := o.store(ctx)
		if err != nil {
			return r, err
		}
		err = patiently(ctx, func(ctx context.Context) error {
			if len(o.args) == 1 {
				return r.listKeys(ctx, store)
			}
			return r.read(ctx, store, o.args[1])
		})
		if r.More {
			fmt.Fprintf(cmd.ErrOrStderr(), "these are only %d of the keys; `placewell export %s` prints every record\n", sampleKeys, r.Table)
		}
		return r, err
	}, showRecord)
}

func (r *storedRecord) read(ctx context.Context, store kv.Store, key string) error {
	record, err := store.Get(ctx, kv.Key{Space: r.Table, Name: key})
	if err != nil {
		return err
	}
	if record.Revision == 0 && !isKnown(r.table) {
		return noTable(ctx, store, r.Table)
	}
	if record.Revision == 0 {
		return fmt.Errorf("table %q has no record with the key %q; `placewell record %[1]s` lists some keys", r.Table, key)
	}
	forms, err := inspectRecord(r.table, record.Value)
	if err != nil {
		return err
	}
	r.Key, r.Revision, r.Schema, r.Value = key, record.Revision, forms[0].Schema, forms[0].Value
	for _, f := range forms {
		r.Forms = append(r.Forms, storedForm{f.Schema, f.Current, f.Value})
	}
	return nil
}

func (r *storedRecord) listKeys(ctx context.Context, store kv.Store) error {
	enough := errors.New("enough")
	err := store.Scan(ctx, r.Table, func(name string, _ kv.Record) error {
		if r.More = len(r.Keys) == sampleKeys; r.More {
			return enough
		}
		r.Keys = append(r.Keys, name)
		return nil
	})
	switch {
	case err != nil && !errors.Is(err, enough):
		return err
	case len(r.Keys) == 0 && !isKnown(r.table):
		return noTable(ctx, store, r.Table)
	}
	slices.Sort(r.Keys)
	return nil
}

func showRecord(out io.Writer, r storedRecord) {
	for _, key := range r.Keys {
		fmt.Fprintln(out, strconv.Quote(key))
	}
	if r.Forms != nil {
		if r.table.Mixed || r.table.Number != nil && r.Schema != any(*r.table.Number) {
			fmt.Fprintf(out, "in schema %v:\n", r.Schema)
		}
		encoder := json.NewEncoder(out)
		encoder.SetEscapeHTML(false)
		encoder.SetIndent("", "  ")
		_ = encoder.Encode(r.Value) // Inspect gives only what encodes
	}
}
