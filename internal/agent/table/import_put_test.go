package table_test

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// beside returns another build's process on the same store.
func (i importing) beside(declared table.Any) importing {
	session := table.NewSession(table.Config{Store: i.store, Tables: []table.Any{declared}})
	return importing{i.store, context.WithValue(context.Background(), table.SessionKey{}, session)}
}

func TestAnUnchangedLineIsWrittenAsPutWouldSoThatItsRecordIsRenewed(t *testing.T) {
	i := newImporting(statetest.NewTable[int]("t"))
	revision := func() uint64 { return must.Get(i.store.Get(i.ctx, kv.Key{Space: "t", Name: "k"})).Revision }
	i.line(`{"key":"k","value":1}`, writing)
	before := revision()
	if got := i.line(`{"key":"k","value":1}`, writing); got.Effect != table.Unchanged || got.Problem != "" || revision() == before {
		t.Errorf("got %+v, and the revision went from %d to %d", got, before, revision())
	}
}

// A townOnly reads a JSON object, and writes back only its city.
type townOnly struct{ city string }

func (a townOnly) MarshalBinary() ([]byte, error) {
	return json.Marshal(map[string]string{"city": a.city})
}

func (a *townOnly) UnmarshalBinary(data []byte) error {
	var fields map[string]string
	err := json.Unmarshal(data, &fields)
	a.city = fields["city"]
	return err
}

func TestAnImportKeepsTheBytesOfALaterBuildOrRefusesThem(t *testing.T) {
	withZip := func(zip string) (stored []byte, line string) {
		stored = fmt.Appendf(nil, `{"city":"Rostock","zip":%q}`, zip)
		return stored, fmt.Sprintf(`{"key":"k","schema":0,"value":%s}`, must.Get(json.Marshal(stored)))
	}
	first, firstLine := withZip("18055")
	second, secondLine := withZip("18057")
	i := newImporting(statetest.NewTable[townOnly]("t"))
	if got := i.line(firstLine, writing); got.Problem != "" || !bytes.Contains(i.record(), first) {
		t.Errorf("a new record gave %+v, and has %q", got, i.record())
	}
	for _, batch := range []table.ImportBatch{writing, replacing} {
		if got := i.line(secondLine, batch); got.Problem == "" && (got.Effect != table.Replaced || !bytes.Contains(i.record(), second)) {
			t.Errorf("a line that differs only in hidden bytes gave %+v, and left %q", got, i.record())
		}
	}
	i = newImporting(statetest.NewTable[string]("t", state.Number(1), state.From(func(a townOnly) string { return a.city }, nil)))
	if got := i.line(firstLine, writing); !strings.Contains(got.Problem, "do not write back") {
		t.Errorf("a line whose conversion drops bytes gave %+v", got)
	}
}

// A portSet is written in any order.
type portSet struct{ has map[string]bool }

func (p portSet) MarshalBinary() ([]byte, error) {
	var out bytes.Buffer
	err := gob.NewEncoder(&out).Encode(p.has)
	return out.Bytes(), err
}

func (p *portSet) UnmarshalBinary(data []byte) error {
	return gob.NewDecoder(bytes.NewReader(data)).Decode(&p.has)
}

func TestAnImportCanBeRunAgainThoughItsTypeVaries(t *testing.T) {
	declared := statetest.NewTable[portSet]("t")
	from, to := newImporting(declared), newImporting(declared)
	ports := portSet{map[string]bool{}}
	for n := range 20 {
		ports.has[fmt.Sprint(n)] = true
	}
	must.Pass(t, declared.Put(from.ctx, "k", ports))
	line := from.export(table.LayoutsOf(declared, false))
	for _, want := range []table.ImportEffect{table.Added, table.Unchanged, table.Unchanged} {
		if got := to.line(line, writing); got.Problem != "" || got.Effect != want || !bytes.Equal(to.record(), from.record()) {
			t.Errorf("got %+v, want the effect %d and the exported bytes", got, want)
		}
	}
}

func TestAnImportKeepsARemovedFieldAsPutDoes(t *testing.T) {
	type (
		wideTerms struct {
			state.Rest
			Days int
			Note string
		}
		narrowTerms struct {
			state.Rest
			Days int
		}
	)
	type lane[T any] struct {
		Cents int
		Terms T
		Legs  []T
	}
	wide, narrow := statetest.NewTable[lane[wideTerms]]("t"), statetest.NewTable[lane[narrowTerms]]("t")
	old := newImporting(wide)
	must.Pass(t, wide.Put(old.ctx, "k", lane[wideTerms]{1, wideTerms{Note: "net"}, []wideTerms{{Days: 1, Note: "a"}, {Days: 2, Note: "b"}}}))
	line, i := old.export(table.LayoutsOf(wide, false)), old.beside(narrow)
	batch := table.ImportBatch{Holder: 1, Ignore: []string{"Terms.Note", "Legs.Note"}}
	if got := i.line(line, batch); got.Problem != "" || got.Effect != table.Unchanged {
		t.Errorf("the exported line gave %+v", got)
	}
	line, batch.Replace = strings.NewReplacer(`"Cents":1`, `"Cents":2`, `"Days":2`, `"Days":3`).Replace(line), true
	if got := i.line(line, batch); got.Problem != "" || got.Effect != table.Replaced {
		t.Errorf("the changed line gave %+v", got)
	}
	wantLine(t, old.export(table.LayoutsOf(wide, false)), line)
}

// A silentStore counts the writes that it leaves unanswered.
type silentStore struct {
	kv.Store
	writes *atomic.Int64
}

func (s silentStore) Swap(context.Context, kv.Write) (kv.Record, bool, error) {
	s.writes.Add(1)
	return kv.Record{}, false, outcome.Unknown("the shard fell silent")
}

func TestABatchBeginsNoLineOnceOneHasFailed(t *testing.T) {
	store, batch := silentStore{memory.New(), new(atomic.Int64)}, table.ImportBatch{Table: "t", Holder: 1}
	for n := range 4096 {
		batch.Lines = append(batch.Lines, fmt.Appendf(nil, `{"key":"%d","value":1}`, n))
	}
	session := table.NewSession(table.Config{Store: store, Tables: []table.Any{statetest.NewTable[int]("t")}})
	defer session.Close()
	_, err := table.Import(context.WithValue(t.Context(), table.SessionKey{}, session), batch)
	if !errors.Is(err, outcome.ErrUnknown) || store.writes.Load() > 1024 {
		t.Errorf("got %v after %d writes", err, store.writes.Load())
	}
}
