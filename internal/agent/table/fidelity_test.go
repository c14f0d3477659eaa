package table

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"math/rand/v2"
	"net/netip"
	"net/url"
	"reflect"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func gobOf(t *testing.T, value any) string {
	var buf bytes.Buffer
	must.Pass(t, gob.NewEncoder(&buf).Encode(value))
	return buf.String()
}

func TestBytesAreComparedByWhatTheyHold(t *testing.T) {
	type (
		city        struct{ City string }
		anotherCity struct{ City string }
		withZip     struct{ City, Zip string }
	)
	for _, test := range []struct {
		name, stored, again string
		want                bool
	}{
		{"an added member", `{"b": 1}`, `{"a":"","b":1}`, true},
		{"a member for a longer one", `{"zip":"1"}`, `{"country":""}`, false},
		{"an inner member", `[{"a":{"b":1,"c":2}}]`, `[{"a":{"b":1},"added":0}]`, false},
		{"a zero member", `{"a":1,"b":0}`, `{"a":1}`, false},
		{"a null member", `{"a":1,"b":null}`, `{"a":1}`, true},
		{"a rounded number", `[9007199254740993]`, `[9007199254740992]`, false},
		{"a member of CBOR for a longer one", "\xa1\x61a\x01", "\xa1\x62bb\x00", false},
		{"another number for gob's type", gobOf(t, anotherCity{"Faro"}), gobOf(t, city{"Faro"}), true},
		{"a zero field of gob", gobOf(t, withZip{City: "Faro"}), gobOf(t, city{"Faro"}), true},
		{"a field of gob", gobOf(t, withZip{"Faro", "8"}), gobOf(t, anotherCity{"Faro"}), false},
		{"another order", "\x12\x01b\x0a\x01a", "\x0a\x01a\x12\x01b", false},
		{"an appended field", "Faro", "Faro|", false},
		{"a longer name in JSON", `["pro"]`, `["provisional"]`, false},
		{"a later format", "\x01Faro", "\x02Faro|", false},
		{"a lost field", "Faro|8000", "Faro", false},
	} {
		if got := new(comparer).holdsBytes([]byte(test.stored), []byte(test.again)); got != test.want {
			t.Errorf("%s: got %v, want %v", test.name, got, test.want)
		}
	}
}

func TestAnyBytesAreFaithfulToThemselves(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	alphabet := []byte("\x00\x01\x02\x03\x7f\x81\xa1\x41\xc1\xf6\xfe\xff{}[]\":1 ")
	for range 20000 {
		data := make([]byte, r.IntN(8))
		for i := range data {
			data[i] = alphabet[r.IntN(len(alphabet))]
		}
		new(comparer).holdsBytes(data, data[:len(data)/2]) // No parser may panic.
		if !new(comparer).holdsBytes(data, data) {
			t.Fatalf("%x", data)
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
	before := editionOf(reflect.TypeFor[growing](), false)
	growingFields++
	if editionOf(reflect.TypeFor[growing](), false) == before {
		t.Error("another format left the edition as it was")
	}
	if first, second := editionOf(reflect.TypeFor[sealed](), false), editionOf(reflect.TypeFor[sealed](), false); first != second {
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

func TestAnEditionSaysWhetherItsBytesMayComeInAnyOrder(t *testing.T) {
	for _, test := range []struct {
		value         any
		trusted, want bool
	}{
		{value: gobSet{}, want: true},
		{value: gobPair{}, want: true},
		{value: gobSet{}, trusted: true},
		{value: knownSet{}},
		{value: jsonSet{}},
		{value: gobList{}},
		{value: netip.Addr{}},
		{value: url.URL{}},
	} {
		if got := editionOf(reflect.TypeOf(test.value), test.trusted).Unordered; got != test.want {
			t.Errorf("%T, trusted %v: got %v", test.value, test.trusted, got)
		}
	}
}

func TestOnlyAWellKnownTypeIsSettled(t *testing.T) {
	for typ, want := range map[reflect.Type]bool{
		reflect.TypeFor[netip.Addr]():           true,
		reflect.TypeFor[url.URL]():              true,
		reflect.TypeFor[struct{ netip.Addr }](): false,
		reflect.TypeFor[jsonSet]():              false,
	} {
		if got := editionOf(typ, false).Settled; got != want {
			t.Errorf("%v: got %v", typ, got)
		}
	}
}
