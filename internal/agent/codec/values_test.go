package codec_test

import (
	"database/sql"
	"math/big"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"strings"
	"time"
	"unsafe"
)

type item struct {
	ID    int64
	Price float64
	Name  string
}

//nolint:unused // filled by reflection
type padded struct {
	A byte
	B int64
	C bool
	D int16
	_ int32
	e uint32
}

type tree[T any] struct {
	Value    T
	Children []tree[T]
	Pair     *[2]tree[T]
	Next     *tree[T]
}

// decimal has the layout of the common decimal packages.
//
//nolint:unused // filled by reflection
type decimal struct {
	value *big.Int
	exp   int32
}

// everything has one field for each path through the codec.
type everything struct {
	Items   []item
	Padded  []padded
	Bytes   []byte
	Floats  []float32
	Flags   [3]bool
	Names   [2]string
	Grid    [2][]int16
	None    [0]*int
	Empties []struct{}
	Twice   **string
	ByName  map[string]*item
	Labels  map[string]string
	ByPair  map[[2]int8][]string
	Set     map[struct{}]struct{}
	Tree    tree[string]
	Null    sql.NullString
	Complex complex128
	hidden  []int //nolint:unused // filled by reflection
	When    time.Time
	Maybe   *time.Time
	Amount  decimal
	Address netip.Addr
}

// random returns a value of type T that depends only on the seed.
func random[T any](seed uint64) T {
	var v T
	fill(rand.New(rand.NewPCG(seed, 1)), reflect.ValueOf(&v).Elem(), 0)
	return v
}

// settable lifts the restriction on unexported fields.
func settable(v reflect.Value) reflect.Value {
	return reflect.NewAt(v.Type(), unsafe.Pointer(v.UnsafeAddr())).Elem()
}

func fill(r *rand.Rand, v reflect.Value, depth int) {
	switch p := v.Addr().Interface().(type) {
	case *time.Time:
		*p = time.Unix(r.Int64N(1<<40)-1<<39, r.Int64N(1e9)).UTC()
	case *big.Int:
		p.Lsh(big.NewInt(r.Int64()-1<<62), r.UintN(200))
	case *netip.Addr:
		*p = netip.AddrFrom4([4]byte{10, 0, 0, byte(r.Uint32())})
	case *string:
		*p = strings.Repeat(string([]byte{byte(r.Uint32())}), r.IntN(1<<r.IntN(10)))
	case *bool:
		*p = r.IntN(2) == 0
	default:
		fillKind(r, v, depth)
	}
}

func fillKind(r *rand.Rand, v reflect.Value, depth int) {
	fresh := func(t reflect.Type) reflect.Value {
		p := reflect.New(t)
		fill(r, p.Elem(), depth+1)
		return p
	}
	switch kind := v.Kind(); {
	case v.CanInt():
		v.SetInt(int64(r.Uint64()))
	case v.CanUint():
		v.SetUint(r.Uint64())
	case v.CanFloat():
		v.SetFloat(r.NormFloat64())
	case v.CanComplex():
		v.SetComplex(complex(r.Float64(), r.Float64()))
	case kind == reflect.Struct:
		for f, field := range v.Fields() {
			if f.Name != "_" {
				fill(r, settable(field), depth)
			}
		}
	case kind == reflect.Array:
		for i := range v.Len() {
			fill(r, v.Index(i), depth)
		}
	case r.IntN(4) <= depth: // nil
	case kind == reflect.Pointer:
		v.Set(fresh(v.Type().Elem()))
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 0, 8))
		for range r.IntN(5) {
			v.Set(reflect.Append(v, fresh(v.Type().Elem()).Elem()))
		}
	case kind == reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		for range r.IntN(4) {
			v.SetMapIndex(fresh(v.Type().Key()).Elem(), fresh(v.Type().Elem()).Elem())
		}
	}
}

// scribble overwrites all the mutable memory that v reaches.
func scribble(v reflect.Value) {
	if v.Type() == reflect.TypeFor[time.Time]() || v.Type() == reflect.TypeFor[netip.Addr]() {
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for _, field := range v.Fields() {
			scribble(settable(field))
		}
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			scribble(v.Index(i))
		}
	case reflect.Pointer:
		if !v.IsNil() {
			scribble(v.Elem())
		}
	case reflect.Map:
		for _, elem := range v.Seq2() {
			copied := reflect.New(elem.Type()).Elem()
			copied.Set(elem)
			scribble(copied)
		}
		v.Clear()
	}
	v.SetZero()
}
