package main

import (
	"context"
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
