package main

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	agenttable "github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/terminal"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/state/statetest"
)

func TestAnExportLosesNothingAndSaysWhatItLacks(t *testing.T) {
	notes, store := statetest.NewTable[string]("notes"), memory.New()
	session := agenttable.NewSession(agenttable.Config{Store: store, Tables: []agenttable.Any{notes}})
	defer session.Close()
	ctx := context.WithValue(t.Context(), agenttable.SessionKey{}, session)
	long := strings.Repeat("€", 5000)
	for key, note := range map[string]string{"": "<a>\n", "\xff": "\xfe", "\x1b[2J": "\u009b\x7f", "long": long} {
		must.Pass(t, notes.Put(ctx, key, note))
	}
	_, _, err := store.Swap(ctx, kv.Write{Key: kv.Key{Space: "notes", Name: "broken"}, Value: []byte("?")})
	must.Pass(t, err)

	var out strings.Builder
	if err := export(ctx, store, schema.Summary{Name: "notes"}, terminal.Writer{To: &out}); err == nil || !strings.Contains(err.Error(), `key "broken"`) {
		t.Errorf("the export gave %v", err)
	}
	want := []string{
		`{"key":"","schema":0,"value":"<a>\n"}`,
		`{"key":"\u001b[2J","schema":0,"value":"\u009b\u007f"}`,
		`{"key":"long","schema":0,"value":"` + long + `"}`,
		`{"key_base64":"/w==","schema":0,"value":"\"\\xfe\""}`,
	}
	if got := slices.Sorted(strings.FieldsSeq(out.String())); !slices.Equal(got, want) {
		t.Errorf("got %.80q, want %.80q", got, want)
	}
}

func TestACounterIsExportedWithoutItsDeletedKeys(t *testing.T) {
	t.Parallel()
	ctx, store := t.Context(), memory.New()
	kept, deleted := kv.Key{Space: kv.CounterPrefix + "space", Name: "oslo"}, kv.Key{Space: kv.CounterPrefix + "space", Name: "lagos"}
	must.Pass(t, kv.Txn{}.Give(ctx, store, kv.Writer{}, kept, 7))
	must.Pass(t, kv.Txn{}.Give(ctx, store, kv.Writer{}, deleted, 1))
	must.Pass(t, kv.DeleteCounter(ctx, store, kv.Writer{}, deleted))
	var out strings.Builder
	must.Pass(t, exportCounter(ctx, store, "space", &out))
	if err := exportCounter(ctx, store, "spice", &out); err == nil || out.String() != `{"key":"oslo","least":7,"most":7}`+"\n" {
		t.Errorf("the exports gave %q, and %v for a misspelt name", out.String(), err)
	}
}

func TestNoCommandShowsAnErasedValue(t *testing.T) {
	t.Parallel()
	type guest struct{ Name, Note string }
	guests, store := statetest.NewTable[guest]("guests"), memory.New()
	session := agenttable.NewSession(agenttable.Config{Store: store, Tables: []agenttable.Any{guests}})
	defer session.Close()
	ctx := context.WithValue(t.Context(), agenttable.SessionKey{}, session)
	must.Pass(t, guests.Put(ctx, "before", guest{"ada", "ERASED"}))
	use := schema.Use{Erasures: []schema.Erasure{{Stamp: 7, Path: "Note"}}, Nestings: map[uint64]schema.Nesting{0: {"": {}}}}
	session.SetPolicy(&schema.Policy{Uses: map[string]schema.Use{"guests": use}})
	must.Pass(t, guests.Put(ctx, "after", guest{"bob", "anew"}))

	var out strings.Builder
	table := schema.Summary{Name: "guests", Erasing: use}
	must.Pass(t, export(ctx, store, table, &out))
	r := storedRecord{Table: table.Name, table: table}
	must.Pass(t, r.read(ctx, store, "before"))
	showRecord(&out, r)
	if shown := out.String(); strings.Contains(shown, "ERASED") || strings.Count(shown, "ada") != 2 || !strings.Contains(shown, "anew") {
		t.Errorf("the commands showed %s", shown)
	}

	out.Reset()
	r.table.Withheld = "it is a copy"
	if export(ctx, store, r.table, &out) == nil || r.read(ctx, store, "before") == nil || out.Len() > 0 {
		t.Errorf("a copy that may hold erased values was shown: %s", out.String())
	}
}

func TestCommandsTellAnEmptyTableFromAMissingOneAndFromACounter(t *testing.T) {
	t.Parallel()
	ctx, store := t.Context(), memory.New()
	must.Pass(t, kv.Txn{}.Give(ctx, store, kv.Writer{}, kv.Key{Space: kv.CounterPrefix + "space", Name: "oslo"}, 7))
	empty := storedRecord{Table: "empty", table: schema.Summary{Name: "empty", Declared: true}}
	must.Pass(t, errors.Join(export(ctx, store, empty.table, io.Discard), empty.listKeys(ctx, store)))
	for name, want := range map[string]string{"space": "placewell export space --counter", "spice": `no such table as "spice"`} {
		r := storedRecord{Table: name, table: schema.Summary{Name: name}}
		for _, err := range []error{export(ctx, store, r.table, io.Discard), r.listKeys(ctx, store), r.read(ctx, store, "oslo")} {
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s gave %v", name, err)
			}
		}
	}
}

func TestAListOfKeysSaysIfThereAreMore(t *testing.T) {
	t.Parallel()
	ctx, store := t.Context(), memory.New()
	for count := 1; count <= sampleKeys+1; count++ {
		_, _, err := store.Swap(ctx, kv.Write{Key: kv.Key{Space: "notes", Name: strings.Repeat("k", count)}, Value: []byte("?")})
		r := storedRecord{Table: "notes"}
		if must.Pass(t, errors.Join(err, r.listKeys(ctx, store))); len(r.Keys) != min(count, sampleKeys) || r.More != (count > sampleKeys) {
			t.Errorf("of %d keys, %d are listed, and More is %v", count, len(r.Keys), r.More)
		}
	}
}
