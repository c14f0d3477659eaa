package table_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/memory"
	"github.com/placewell/placewell/state"
	"github.com/placewell/placewell/state/statetest"
)

// An importing is an empty store with a process that declares one table.
type importing struct {
	store *memory.Store
	ctx   context.Context
}

func newImporting(declared table.Any) importing {
	store := memory.New()
	session := table.NewSession(table.Config{Store: store, Tables: []table.Any{declared}})
	return importing{store, context.WithValue(context.Background(), table.SessionKey{}, session)}
}

func (i importing) line(line string, batch table.ImportBatch) table.ImportedLine {
	batch.Table, batch.Lines = "t", [][]byte{[]byte(line)}
	return must.Get(table.Import(i.ctx, batch)).Lines[0]
}

func (i importing) record() []byte {
	return must.Get(i.store.Get(i.ctx, kv.Key{Space: "t", Name: "k"})).Value
}

// export returns the line of the record. Without layouts, that is what v0.9.0 printed.
func (i importing) export(layouts map[uint64]*schema.Layout) string {
	return string(must.Get(json.Marshal(struct {
		Key string `json:"key"`
		table.Exported
	}{"k", must.Get(table.Export(i.record(), nil, layouts))})))
}

// writing has a holder, which a store in memory needs no permit for.
var writing, replacing = table.ImportBatch{Holder: 1}, table.ImportBatch{Holder: 1, Replace: true}

// reimport requires that what export prints of a value is imported as the same stored bytes.
func reimport[T any](t must.Test, value T) {
	t.Helper()
	declared := statetest.NewTable[T]("t")
	from, to := newImporting(declared), newImporting(declared)
	must.Pass(t, declared.Put(from.ctx, "k", value))
	line := from.export(table.LayoutsOf(declared, false))
	if got := to.line(line, writing); got.Problem != "" || string(to.record()) != string(from.record()) {
		t.Fatal(fmt.Sprintf("%s\ngave %+v, and\n%x in place of\n%x", line, got, to.record(), from.record()))
	}
}

type (
	moment struct{ time.Time }
	// A token is stored as bytes by methods for CBOR, and a pair as an array.
	token struct{ text string }
	pair  struct{ a, b int }
	tree  struct {
		state.Rest
		Below []tree `cbor:"below,omitempty"`
	}
)

func (k token) MarshalCBOR() ([]byte, error) { return cbor.Marshal([]byte(k.text)) }

func (k *token) UnmarshalCBOR(data []byte) error {
	var raw []byte
	err := cbor.Unmarshal(data, &raw)
	k.text = string(raw)
	return err
}

func (p pair) MarshalCBOR() ([]byte, error) { return cbor.Marshal([2]int{p.a, p.b}) }

func (p *pair) UnmarshalCBOR(data []byte) error {
	var both [2]int
	err := cbor.Unmarshal(data, &both)
	p.a, p.b = both[0], both[1]
	return err
}

func TestWhatIsExportedIsImportedUnchanged(t *testing.T) {
	type point struct {
		X  int
		ID [2]byte
	}
	at := time.Date(2030, 1, 2, 3, 4, 5, 6, time.UTC)
	paris, err := time.LoadLocation("Europe/Paris")
	must.Pass(t, err)
	reimport(t, []time.Time{{}, at, at.In(paris), at.In(time.FixedZone("", 3600)), at.In(time.FixedZone("ship's time", -7200))})
	reimport(t, []moment{{at}, {at.In(paris)}, {at.In(time.FixedZone("CET", 3600))}})
	reimport(t, []time.Time{at.In(time.FixedZone("CET", 3600)), at.In(must.Get(time.LoadLocation("CET"))), at.In(time.FixedZone("a][_zone=fixed", 60))})
	reimport(t, map[struct{ Name string }]int{{"\xff"}: 1, {`"\xff"`}: 2, {"h'00'"}: 3, {"é"}: 4})
	reimport(t, []*time.Time{nil, {}})
	reimport(t, []float64{math.Inf(-1), math.Copysign(0, -1), 1e300, 0.1})
	reimport(t, []string{"\xff", `"\xff"`, `"\"\\xff\""`, `"quoted"`, "NaN", "<\u2028>", "\ufffd"})
	reimport(t, []*big.Int{new(big.Int).Lsh(big.NewInt(-1), 70), big.NewInt(5), nil})
	reimport(t, []netip.Addr{netip.MustParseAddr("192.0.2.1"), {}})
	reimport(t, map[point]map[bool][]byte{{1, [2]byte{2, 3}}: {true: {}, false: nil}, {}: nil})
	reimport(t, map[float64]map[string]int{1.5: {"7": 7, "\xfe": 0}, math.Inf(1): {}})
	reimport(t, struct {
		Tokens []token
		Pair   pair
		Tree   tree
	}{[]token{{"abc"}, {}}, pair{1, -2}, tree{Below: []tree{{}, {Below: []tree{}}}}})
	rapid.Check(t, func(t *rapid.T) {
		type varied struct {
			Large uint64
			Small int8
			Ratio float32
			Raw   []byte
			Text  *string
			ByID  map[int64][2]float64
			Names map[string]bool
		}
		reimport(t, rapid.Make[varied]().Draw(t, "value"))
		reimport(t, string(rapid.SliceOf(rapid.SampledFrom([]byte("\"\\xf\xff"))).Draw(t, "text")))
	})
}

func TestABadLineIsNamedForItsCause(t *testing.T) {
	type item struct {
		Name  string
		Count uint8
		Due   time.Time
		Raw   [2]byte
		Parts []struct{ Weight float64 }
		ByID  map[int]bool
	}
	items := statetest.NewTable[item]("t")
	state.NewIndex[uint8](items, "Count", state.Descending("Name"))
	i := newImporting(items)
	value := func(fields string) string { return `{"key":"k","value":{` + fields + `}}` }
	for line, want := range map[string]string{
		`[{"key":"k","value":{}}]`:          "not one whole JSON object",
		`{"key":"k","value":{}},`:           "more follows",
		`{`:                                 "unexpected EOF",
		`{"key":7,"value":{}}`:              `needs either a "key"`,
		`{"key":"k"}`:                       `no "value"`,
		`{"key":"k","value":null}`:          "null is no",
		`{"key":"k","least":1,"most":1}`:    `a line has only`,
		`{"key":"k","schema":3,"value":{}}`: "schema 3",
		`{"key":"` + strings.Repeat("k", 1025) + `","value":{}}`:   "1025 bytes",
		value(`"Name":"caf` + "\xe9" + `"`):                        "not UTF-8",
		value(`"Name":"a","Name":"b"`):                             `"Name" twice`,
		value(`"Name":"\\ud800 \ud83d\uDE00 \udc00"`):              `\udc00 is only half`,
		value(`"name":"a"`):                                        `no field "name"`,
		value(`"Count":256`):                                       "the field Count: 256 is no uint8",
		value(`"Count":1.5`):                                       "1.5 is no uint8",
		value(`"Count":"1"`):                                       `"1" is no uint8`,
		value(`"Count":null`):                                      "null is no uint8",
		value(`"Due":"02/01/2030"`):                                "the field Due",
		value(`"Due":1893456000`):                                  "the field Due",
		value(`"Raw":"AA=="`):                                      "the field Raw",
		value(`"Parts":[{"Wieght":1}]`):                            `"Parts.Wieght"`,
		value(`"ByID":{"1":true,"1.0":false}`):                     "two spellings",
		value(`"Name":"` + strings.Repeat("n", 2000) + `"`):        "index",
		value(`"Name":"` + strings.Repeat("n", kv.MaxValue) + `"`): "limit",
		value(`"Parts":` + strings.Repeat("[", 1e5)):               "nested",
	} {
		if got := i.line(line, table.ImportBatch{}).Problem; !strings.Contains(got, want) {
			t.Errorf("%.80s gave %q, want %q", line, got, want)
		}
	}
	good := value(`"Count":12.0,"Gone":1`)
	for holder := range uint64(2) {
		if got := i.line(good, table.ImportBatch{Holder: holder, Ignore: []string{"Gone"}}); got.Effect != table.Added || (holder == 0) != (i.record() == nil) {
			t.Errorf("with the holder %d, a good line gave %+v and the record %x", holder, got, i.record())
		}
	}
}

func TestAnImportConvertsAndReplacesOnlyIfTold(t *testing.T) {
	cents := statetest.NewTable[int]("t", state.Number(1), state.From(func(dollars int) int { return 100 / dollars * dollars * dollars }, nil))
	i := newImporting(cents)
	for _, step := range []struct {
		line    string
		replace bool
		effect  table.ImportEffect
		problem string
		price   int
	}{
		{`{"key":"k","value":2}`, false, 0, `needs a number as its "schema"`, 0},
		{`{"key":"k","schema":0,"value":0}`, false, 0, "panicked", 0},
		{`{"key":"k","schema":0,"value":2}`, false, table.Added, "", 200},
		{`{"key_base64":"aw==","schema":1,"value":200}`, false, table.Unchanged, "", 200},
		{`{"key":"k","schema":1,"value":7}`, false, 0, "--replace", 200},
		{`{"key":"k","schema":1,"value":7}`, true, table.Replaced, "", 7},
	} {
		got := i.line(step.line, table.ImportBatch{Holder: 1, Replace: step.replace})
		price, _, err := cents.Get(i.ctx, "k")
		good := step.problem == "" && got.Problem == "" && got.Effect == step.effect
		if must.Pass(t, err); price != step.price || !good && (step.problem == "" || !strings.Contains(got.Problem, step.problem)) {
			t.Errorf("%s gave %+v, and left %d", step.line, got, price)
		}
	}
}
