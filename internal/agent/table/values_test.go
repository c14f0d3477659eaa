package table

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/must"
)

type (
	// Money calls itself zero whatever its currency.
	Money struct {
		Amount   int64
		Currency string
	}
	// Level calls every negative number zero.
	Level int8
	// Audit is for embedding.
	Audit struct {
		By   string    `json:",omitempty"`
		Seen []float32 `json:",omitzero"`
	}
	tree struct {
		Audit
		Left     *tree           `json:",omitempty"`
		Children map[string]tree `cbor:",omitempty"`
	}
	// A maybe marshals to null when it is not set.
	maybe struct{ set bool }
	// A token keeps the bytes from which it is read.
	token struct{ text []byte }
)

func (m Money) IsZero() bool  { return m.Amount == 0 }
func (l *Level) IsZero() bool { return *l <= 0 }

func (m maybe) MarshalCBOR() ([]byte, error) {
	return []byte{map[bool]byte{false: cborNull, true: cborTrue}[m.set]}, nil
}
func (m *maybe) UnmarshalCBOR(data []byte) error { m.set = data[0] == cborTrue; return nil }

func (t token) MarshalBinary() ([]byte, error)     { return t.text, nil }
func (t *token) UnmarshalBinary(data []byte) error { t.text = data; return nil }

func typesOf(values ...any) []reflect.Type {
	var types []reflect.Type
	for _, value := range values {
		types = append(types, reflect.TypeOf(value))
	}
	return types
}

var (
	keyTypes  = typesOf("", 0, uint8(0), false, Level(0), Money{}, [2]byte{}, [2]string{})
	leafTypes = slices.Concat(keyTypes, typesOf(int16(0), uint64(0), float32(0), 0.0, []byte{}, time.Duration(0),
		time.Time{}, big.Int{}, netip.Addr{}, maybe{}, tree{}, struct{}{}))
	// samples has the values of the types that cannot be filled by their structure.
	samples = map[reflect.Type][]any{
		timeType: {
			time.Time{}, time.Time{}.In(time.FixedZone("", 3600)), time.Unix(0, 0).UTC(), time.Now(),
			time.Date(9999, 12, 31, 23, 59, 59, 999999999, time.FixedZone("", -34200)),
		},
		bigIntType:                    {big.Int{}, *big.NewInt(-1), *new(big.Int).Lsh(big.NewInt(-3), 100), *new(big.Int).SetUint64(math.MaxUint64)},
		reflect.TypeFor[netip.Addr](): {netip.Addr{}, netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("fe80::1%eth0")},
		reflect.TypeFor[maybe]():      {maybe{}, maybe{true}},
		reflect.TypeFor[float32]():    {float32(0), float32(math.Copysign(0, -1)), float32(0.1), float32(math.Inf(-1)), float32(math.NaN())},
		reflect.TypeFor[float64]():    {0.0, math.Copysign(0, -1), 0.1, math.MaxFloat64, math.Inf(1), math.NaN()},
		reflect.TypeFor[string]():     {"", "EUR", "\xff", string(make([]byte, 300))},
	}
)

// drawType returns a type that can be stored, whose fields have tags from flags.
func drawType(t *rapid.T, flags []string, depth int) reflect.Type {
	if depth == 0 {
		return rapid.SampledFrom(leafTypes).Draw(t, "leaf")
	}
	elem := drawType(t, flags, rapid.IntRange(0, depth-1).Draw(t, "depth"))
	switch kind := rapid.IntRange(0, 7).Draw(t, "kind"); {
	case kind == 4:
		return reflect.SliceOf(elem)
	case kind == 5:
		return reflect.ArrayOf(rapid.IntRange(0, 2).Draw(t, "length"), elem)
	case kind == 6:
		return reflect.MapOf(rapid.SampledFrom(keyTypes).Draw(t, "key"), elem)
	case kind == 7 && !slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Map}, elem.Kind()) && elem != reflect.TypeFor[maybe]():
		return reflect.PointerTo(elem)
	}
	var fields []reflect.StructField
	for i, each := range []reflect.Type{elem, drawType(t, flags, depth-1), reflect.PointerTo(rapid.SampledFrom(typesOf(0, Money{}, time.Time{})).Draw(t, "target"))} {
		name := rapid.SampledFrom([]string{"", fmt.Sprint("f", i), "-"[:i/2]}).Draw(t, "name")
		tag := fmt.Sprintf(`%s:"%s,%s"`, rapid.SampledFrom([]string{"json", "cbor"}).Draw(t, "tag"), name, rapid.SampledFrom(flags).Draw(t, "flags"))
		fields = append(fields, reflect.StructField{Name: "Field"[:1+2*i] + fmt.Sprint(i), Type: each, Tag: reflect.StructTag(tag)})
	}
	return reflect.StructOf(fields)
}

// fill gives v a value in which zeros, nils and empty containers are common.
func fill(t *rapid.T, v reflect.Value, depth int) {
	if values := samples[v.Type()]; values != nil {
		v.Set(reflect.ValueOf(values[rapid.IntRange(0, len(values)-1).Draw(t, "sample")]))
		return
	}
	n := rapid.IntRange(-1, 2).Draw(t, "size")
	if n < 0 || depth > 6 {
		return
	}
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(t, v.Elem(), depth+1)
	case reflect.Struct:
		for _, field := range v.Fields() {
			fill(t, field, depth+1)
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fill(t, v.Index(i), depth+1)
		}
	case reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		for range n {
			key, elem := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
			fill(t, key, 0)
			fill(t, elem, depth+1)
			v.SetMapIndex(key, elem)
		}
	case reflect.Bool:
		v.SetBool(n > 0)
	default:
		v.Set(reflect.ValueOf(rapid.Int64().Draw(t, "number")).Convert(v.Type()))
	}
}

// same is reflect.DeepEqual, but compares floats by their bits, times by instant
// and offset, and big integers by value.
func same(a, b reflect.Value) bool {
	switch x := a.Interface().(type) {
	case time.Time:
		return x.Format(time.RFC3339Nano) == b.Interface().(time.Time).Format(time.RFC3339Nano)
	case big.Int:
		return x.Cmp(new(b.Interface().(big.Int))) == 0
	case netip.Addr, maybe:
		return x == b.Interface()
	}
	equal := true
	switch a.Kind() {
	case reflect.Float32, reflect.Float64:
		return math.Float64bits(a.Float()) == math.Float64bits(b.Float())
	case reflect.Pointer:
		return a.IsNil() == b.IsNil() && (a.IsNil() || same(a.Elem(), b.Elem()))
	case reflect.Struct:
		for i := range a.NumField() {
			equal = equal && same(a.Field(i), b.Field(i))
		}
	case reflect.Slice, reflect.Array:
		equal = a.Len() == b.Len() && (a.Kind() == reflect.Array || a.IsNil() == b.IsNil())
		for i := range a.Len() {
			equal = equal && same(a.Index(i), b.Index(i))
		}
	case reflect.Map:
		equal = a.Len() == b.Len() && a.IsNil() == b.IsNil()
		for key, elem := range a.Seq2() {
			equal = equal && b.MapIndex(key).IsValid() && same(elem, b.MapIndex(key))
		}
	default:
		return a.Equal(b)
	}
	return equal
}

func drawValue(t *rapid.T, flags ...string) (*format, reflect.Value) {
	typ := drawType(t, flags, rapid.IntRange(0, 3).Draw(t, "depth"))
	f, err := newFormat(typ, 0)
	if err != nil {
		t.Fatal(err)
	}
	value := reflect.New(typ)
	fill(t, value.Elem(), 0)
	return f, value
}

func TestEveryValueOfEveryAcceptedTypeReadsBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			f, value := drawValue(t, "", "omitempty", "omitzero", "omitempty,omitzero", "string")
			data, err := f.encode(value.Interface())
			if err != nil {
				t.Fatal(err)
			}
			back, err := f.decode(data)
			if err != nil || !same(value, reflect.ValueOf(back)) {
				t.Fatalf("stored %#v, and read %#v, %v", value.Elem(), back, err)
			}
			if again, err := f.encode(back); err != nil || !bytes.Equal(again, data) {
				t.Fatalf("%x became %x, %v", data, again, err)
			}
		}
	})
}

// Earlier releases encoded with the library in this mode, and may share a record
// with this one. Where they lost nothing, both must write the same bytes.
func TestTheBytesAreTheLibrarys(t *testing.T) {
	library := must.Get(cbor.EncOptions{
		Sort: cbor.SortBytewiseLexical, NaNConvert: cbor.NaNConvertNone, InfConvert: cbor.InfConvertNone,
		Time: cbor.TimeRFC3339Nano, OmitEmpty: cbor.OmitEmptyGoValue,
	}.EncMode())
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			f, value := drawValue(t, "")
			theirs := must.Get(library.Marshal(value.Interface()))
			if !same(value, reflect.ValueOf(must.Get(f.decode(theirs)))) {
				continue
			}
			if ours := must.Get(f.encode(value.Interface())); !bytes.Equal(ours, theirs) {
				t.Fatalf("%#v is %x, and was %x", value.Elem(), ours, theirs)
			}
		}
	})
}

func TestAMethodThatKeepsItsInputCannotChangeTheRecord(t *testing.T) {
	f := must.Get(newFormat(reflect.TypeFor[token](), 0))
	data := must.Get(f.encode(&token{[]byte("abc")}))
	clear(must.Get(f.decode(data)).(*token).text)
	if got := must.Get(f.decode(data)).(*token).text; string(got) != "abc" {
		t.Errorf("got %q", got)
	}
}
