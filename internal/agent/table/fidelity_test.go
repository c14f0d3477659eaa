package table

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"net/url"
	"reflect"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/must"
)

func gobOf(t *testing.T, value any) string {
	var buf bytes.Buffer
	must.Pass(t, gob.NewEncoder(&buf).Encode(value))
	return buf.String()
}

func TestBytesAreWrittenBackOnlyIfNoneIsLostOrMoved(t *testing.T) {
	type (
		city        struct{ City string }
		anotherCity struct{ City string }
	)
	for _, test := range []struct {
		name, stored, again string
		want                bool
	}{
		{"added members", `{"b": 1, "d": [{}]}`, `{"a":"","b":1,"c":0,"d":[{"e":0}]}`, true},
		{"members in another order", `{"b":1,"a":2}`, `{"a":2,"b":1}`, false},
		{"a repeated member", `{"a":1,"a":1}`, `{"a":1}`, false},
		{"a member for a longer one", `{"zip":"1"}`, `{"country":""}`, false},
		{"an inner member", `[{"a":{"b":1,"c":2}}]`, `[{"a":{"b":1},"added":0}]`, false},
		{"a zero member", `{"a":1,"b":0}`, `{"a":1}`, false},
		{"a null member", `{"a":1,"b":null}`, `{"a":1}`, false},
		{"a longer list", `[1]`, `[1,0]`, false},
		{"a rounded number", `[9007199254740993]`, `[9007199254740992]`, false},
		{"a longer name in JSON", `["pro"]`, `["provisional"]`, false},
		{"bytes that look like CBOR", "\xa1\x61a\x01", "\xa2\x61a\x01\x61b\x00", false},
		{"another number for gob's type", gobOf(t, anotherCity{"Faro"}), gobOf(t, city{"Faro"}), false},
		{"strings with their lengths", "\x04Kiel\x02DE\x0518055", "\x04Kiel\x02DE", false},
		{"another order", "\x12\x01b\x0a\x01a", "\x0a\x01a\x12\x01b", false},
		{"an appended field", "Faro", "Faro|", false},
		{"a later format", "\x01Faro", "\x02Faro|", false},
		{"a lost field", "Faro|8000", "Faro", false},
	} {
		if got := writesBack(new(growing), itemOf(test.stored), itemOf(test.again)); got != test.want {
			t.Errorf("%s: got %v, want %v", test.name, got, test.want)
		}
	}
}

func itemOf[T string | []byte](data T) []byte { return must.Get(cbor.Marshal([]byte(data))) }

func TestNoBytesAreWrittenBackWithSomeLeftOut(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	alphabet := []byte("\x00\x01\x02\x03\x7f\x81\xa1\x41\xc1\xf6\xfe\xff{}[]\":,1")
	for range 20000 {
		data := make([]byte, 1+r.IntN(8))
		for i := range data {
			data[i] = alphabet[r.IntN(len(alphabet))]
		}
		from := r.IntN(len(data))
		shorter := slices.Concat(data[:from], data[from+1+r.IntN(len(data)-from):])
		if !writesBack(new(growing), itemOf(data), itemOf(data)) || writesBack(new(growing), itemOf(data), itemOf(shorter)) {
			t.Fatalf("%x and %x", data, shorter)
		}
	}
}

// A growing writes as many fields as its build has.
type growing struct{}

var growingFields int

func (growing) MarshalBinary() ([]byte, error) { return make([]byte, growingFields), nil }
func (*growing) UnmarshalBinary([]byte) error  { return nil }

func TestAnEditionFollowsATypesFieldsAndItsZero(t *testing.T) {
	layouts := map[string]bool{}
	for _, typ := range []reflect.Type{
		func() reflect.Type {
			type inner struct{ a int }
			return reflect.TypeOf([]inner{{a: 1}})
		}(),
		func() reflect.Type {
			type inner struct{ a, b int }
			return reflect.TypeOf([]inner{{a: 1, b: 2}})
		}(),
	} {
		layouts[string(appendLayout(nil, typ, map[reflect.Type]bool{}))] = true
	}
	if len(layouts) != 2 {
		t.Error("an added field left the layout as it was")
	}
	before := editionOf(reflect.TypeFor[growing]())
	growingFields++
	if editionOf(reflect.TypeFor[growing]()) == before {
		t.Error("another format left the edition as it was")
	}
	if first, second := editionOf(reflect.TypeFor[sealed]()), editionOf(reflect.TypeFor[sealed]()); first != second {
		t.Error("a nonce changed the edition")
	}
}

type (
	gobSet   struct{ members map[string]bool }
	gobList  struct{ members []string }
	gobPair  struct{ x, y int }
	jsonSet  struct{ members map[string]bool }
	knownSet struct{ gobSet }
)

func gobBytes(value any) ([]byte, error) {
	var buf bytes.Buffer
	err := gob.NewEncoder(&buf).Encode(value)
	return buf.Bytes(), err
}

func (s gobSet) MarshalBinary() ([]byte, error)  { return gobBytes(s.members) }
func (l gobList) MarshalBinary() ([]byte, error) { return gobBytes(l.members) }
func (p gobPair) MarshalBinary() ([]byte, error) { return gobBytes(map[string]int{"x": p.x, "y": p.y}) }
func (s jsonSet) MarshalBinary() ([]byte, error) { return json.Marshal(s.members) }
func (*gobSet) UnmarshalBinary([]byte) error     { return nil }
func (*gobList) UnmarshalBinary([]byte) error    { return nil }
func (*gobPair) UnmarshalBinary([]byte) error    { return nil }
func (*jsonSet) UnmarshalBinary([]byte) error    { return nil }
func (knownSet) Understands([]byte) bool         { return true }

// A pairs makes a map of its fields, and a sortedSet stores its map in order.
type (
	pairs     struct{ x, y int }
	sortedSet struct{ members map[string]bool }
)

func (p pairs) MarshalCBOR() ([]byte, error)       { return cbor.Marshal(map[string]int{"x": p.x, "y": p.y}) }
func (*pairs) UnmarshalCBOR([]byte) error          { return nil }
func (s sortedSet) MarshalBinary() ([]byte, error) { return fmt.Append(nil, s.members), nil }
func (*sortedSet) UnmarshalBinary([]byte) error    { return nil }

func TestADeployIsToldWhichTypesNeedADeclaration(t *testing.T) {
	type record struct {
		GobSet   gobSet
		GobList  []gobList
		GobPair  *gobPair
		Pairs    pairs
		Sorted   sortedSet
		Known    knownSet
		JSON     jsonSet
		Growing  growing
		Address  netip.Addr
		Location url.URL
	}
	d := Declare("t", reflect.TypeFor[record](), Options{Private: true, Trusted: []reflect.Type{reflect.TypeFor[gobPair]()}})
	described := WithEditionsOf(must.Get(Describe([]Any{d})), []Any{d}, hashOfExecutable)[0]
	want := []string{"table.gobList", "table.gobSet", "table.pairs", "table.sortedSet"}
	if !slices.Equal(described.Varying, want) || described.Build == 0 || len(described.Editions) != len(want)+3 {
		t.Errorf("got %q of %v, in the build %x", described.Varying, described.Editions, described.Build)
	}
}
