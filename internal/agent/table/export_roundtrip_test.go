package table_test

import (
	"encoding/json"
	"math"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/state/statetest"
)

// An anyItem is stored as the item of CBOR that it holds, and can be a map's key.
type anyItem struct{ item string }

func (a anyItem) MarshalCBOR() ([]byte, error) { return []byte(a.item), nil }

func (a *anyItem) UnmarshalCBOR(item []byte) error {
	a.item = string(item)
	return nil
}

func itemOf(value any) anyItem { return anyItem{string(must.Get(cbor.Marshal(value)))} }

// items draws what JSON spells alike or not at all, with lengths in more bytes than they need, and maps in any order.
func items(depth int) *rapid.Generator[anyItem] {
	texts := []any{"", "AQID", "paid", "20", "NaN", "h'01'", "$cbor", "$cbor:AQ==", "4([-2, 1])", `"\xff"`, "\xff", "é<\u2028", "2030-01-02T03:04:05Z"}
	others := []any{
		true, false, 20, -1, uint64(math.MaxUint64), 20.0, 0.5, float32(0.5), 1e21, 1e-7, math.Copysign(0, -1), math.NaN(), math.Inf(1),
		[]byte{}, []byte{1}, []byte{1, 2, 3}, cbor.Tag{Number: 4, Content: []int{-2, 1}}, cbor.Tag{Number: 0, Content: "2030-01-02T03:04:05Z"},
		cbor.RawMessage("\x18\x01"), cbor.RawMessage("\x78\x01a"), cbor.RawMessage("\x9f\x01\xff"), cbor.RawMessage("\x98\x01\x01"),
		cbor.RawMessage("\x3b\xff\xff\xff\xff\xff\xff\xff\xff"), cbor.RawMessage("\xf0"), cbor.RawMessage("\xf9\x3c\x00"),
		cbor.RawMessage("\x82\xf6\xf7"), cbor.RawMessage("\xa1\x78\x01a\x01"),
	}
	leaves := []*rapid.Generator[any]{rapid.SampledFrom(texts), rapid.SampledFrom(others), rapid.Float64().AsAny(), rapid.Int64().AsAny()}
	return rapid.Custom(func(t *rapid.T) anyItem {
		kind, count := rapid.IntRange(0, 2*min(depth, 1)).Draw(t, "kind"), rapid.IntRange(0, 3).Draw(t, "count")
		if kind == 0 {
			return itemOf(rapid.OneOf(leaves...).Draw(t, "leaf"))
		}
		item := []byte{0x80 + 0x20*byte(kind-1) + byte(count)}
		for range count {
			if kind == 2 {
				item = append(item, items(0).Draw(t, "key").item...)
			}
			item = append(item, items(depth-1).Draw(t, "element").item...)
		}
		return anyItem{string(item)}
	})
}

type nested struct {
	Item  anyItem
	Host  netip.Addr
	Maybe *anyItem
	Lists [][]anyItem
	Keyed map[anyItem]float64
	Mixed map[struct{ Item anyItem }][]byte
	Below []nested
}

func nesteds(depth int) *rapid.Generator[nested] {
	return rapid.Custom(func(t *rapid.T) nested {
		n := nested{
			Item: items(3).Draw(t, "item"), Host: netip.MustParseAddr("192.0.2.1"), Maybe: rapid.Ptr(items(1), true).Draw(t, "maybe"),
			Lists: rapid.SliceOfN(rapid.SliceOfN(items(1), 0, 2), 0, 2).Draw(t, "lists"),
			Keyed: rapid.MapOfN(items(1), rapid.SampledFrom([]float64{20, 0.5}), 0, 3).Draw(t, "keyed"),
			Mixed: map[struct{ Item anyItem }][]byte{{items(1).Draw(t, "mixed")}: {1, 2, 3}},
		}
		if depth > 0 {
			n.Below = rapid.SliceOfN(nesteds(depth-1), 0, 2).Draw(t, "below")
		}
		return n
	})
}

func TestAnExportDeterminesTheStoredBytes(t *testing.T) {
	for seed := range 300 {
		reimport(t, items(3).Example(seed))
		reimport(t, nesteds(2).Example(seed))
	}
}

func TestAnExportStaysReadable(t *testing.T) {
	type lot struct {
		Host  netip.Addr
		State anyItem
	}
	host := netip.MustParseAddr("192.0.2.1")
	lots, hosts := statetest.NewTable[lot]("t"), statetest.NewTable[[]netip.Addr]("t")
	i := newImporting(hosts)
	must.Pass(t, hosts.Put(i.ctx, "k", []netip.Addr{host}))
	wantLine(t, i.export(table.LayoutsOf(hosts, false)), `{"key":"k","schema":0,"value":["wAACAQ=="]}`)

	i = newImporting(lots)
	must.Pass(t, lots.Put(i.ctx, "k", lot{host, itemOf(struct {
		Word   string
		Count  int
		Tonnes float64
	}{"paid", 20, 20})}))
	const state = `"State":{"Word":"paid","Count":20,"Tonnes":{"$cbor":"+0A0AAAAAAAA"}}}}`
	wantLine(t, i.export(table.LayoutsOf(lots, false)), `{"key":"k","schema":0,"exact":true,"value":{"Host":"wAACAQ==",`+state)
	to := newImporting(lots)
	if got := to.line(i.export(table.LayoutsOf(lots, true)), writing); got.Problem != "" || string(to.record()) != string(i.record()) {
		t.Errorf("with the layout of a build of v0.9.0, got %+v and %x", got, to.record())
	}
}

// attributes has values of any type, and a place has only floats.
type (
	attributes map[string]any
	place      struct{ at [2]float64 }
	word       struct{ text string }
)

func (a attributes) MarshalCBOR() ([]byte, error) { return cbor.Marshal(map[string]any(a)) }
func (a *attributes) UnmarshalCBOR(item []byte) error {
	return cbor.Unmarshal(item, (*map[string]any)(a))
}
func (p place) MarshalCBOR() ([]byte, error)     { return cbor.Marshal(p.at) }
func (p *place) UnmarshalCBOR(item []byte) error { return cbor.Unmarshal(item, &p.at) }
func (w word) MarshalCBOR() ([]byte, error)      { return cbor.Marshal(w.text) }
func (w *word) UnmarshalCBOR(item []byte) error  { return cbor.Unmarshal(item, &w.text) }

// reimportOld imports what v0.9.0 printed of a value. It requires the same stored bytes unless the line is refused.
func reimportOld[T any](t *testing.T, value T) (problem string) {
	t.Helper()
	declared := statetest.NewTable[T]("t")
	from, to := newImporting(declared), newImporting(declared)
	must.Pass(t, declared.Put(from.ctx, "k", value))
	line := strings.NewReplacer("[_zone=fixed]", "", "[_zone=database]", "").Replace(from.export(nil))
	if problem = to.line(line, writing).Problem; problem == "" && string(to.record()) != string(from.record()) {
		t.Errorf("%s gave %x in place of %x", line, to.record(), from.record())
	}
	return problem
}

func TestALineOfAnEarlierExportLoadsUnlessItIsAmbiguous(t *testing.T) {
	at := time.Date(2030, 1, 2, 3, 4, 5, 6, time.UTC)
	for i, problem := range []string{
		reimportOld(t, []token{{"abc"}, {}}),
		reimportOld(t, pair{1, -2}),
		reimportOld(t, place{[2]float64{20, 0.5}}),
		reimportOld(t, map[word]word{{"paid"}: {"AQID"}, {"20"}: {"20"}}),
		reimportOld(t, map[token]int{{"abc"}: 1}),
		reimportOld(t, map[pair]int{{1, 2}: 1}),
		reimportOld(t, attributes{"a": []any{0.5, "two words", true, nil}}),
		reimportOld(t, []time.Time{at.In(time.FixedZone("ship's time", 60)), at.In(time.FixedZone("CET", 60)), at.In(must.Get(time.LoadLocation("Asia/Tokyo")))}),
	} {
		if problem != "" {
			t.Errorf("value %d was refused: %s", i, problem)
		}
	}
	for i, problem := range []string{
		reimportOld(t, attributes{"tonnes": 20.0}),
		reimportOld(t, attributes{"seal": []byte{1, 2, 3}}),
		reimportOld(t, attributes{"inner": map[int]bool{1: true}}),
		reimportOld(t, attributes{"price": cbor.Tag{Number: 4, Content: []int{-2, 1}}}),
		reimportOld(t, itemOf([]byte{1, 2, 3})),
		reimportOld(t, map[anyItem]bool{itemOf(1): true}),
		reimportOld(t, at.In(time.FixedZone("CET", 3600))),
	} {
		if !strings.Contains(problem, "could be more than one") && !strings.Contains(problem, "may be the database's") {
			t.Errorf("the ambiguous value %d gave %q", i, problem)
		}
	}
}

func TestALineThatHasLostItsMarkIsRefused(t *testing.T) {
	declared := statetest.NewTable[attributes]("t")
	i := newImporting(declared)
	must.Pass(t, declared.Put(i.ctx, "k", attributes{"seal": []byte{1}}))
	var line map[string]any
	must.Pass(t, json.Unmarshal([]byte(i.export(table.LayoutsOf(declared, false))), &line))
	delete(line, "exact")
	if got := i.line(string(must.Get(json.Marshal(line))), replacing); !strings.Contains(got.Problem, `"exact":true`) {
		t.Errorf("got %+v", got)
	}
}

func wantLine(t *testing.T, got, want string) {
	t.Helper()
	if got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}
