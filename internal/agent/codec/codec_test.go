package codec_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"math"
	"net/netip"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"unique"

	"github.com/placewell/placewell/internal/agent/codec"
	"github.com/placewell/placewell/internal/base/must"
)

func mustCodec[T any](t testing.TB) *codec.Codec[T] {
	t.Helper()
	c, err := codec.For[T]()
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// bothWays returns v as a remote call and as a local call would deliver it.
func bothWays[T any](t *testing.T, v T) []T {
	t.Helper()
	c := mustCodec[T](t)
	data, err := c.Append([]byte("head"), &v)
	if err != nil {
		t.Fatal(err)
	}
	var remote T
	if err := c.Decode(bytes.TrimPrefix(data, []byte("head")), &remote); err != nil {
		t.Fatal(err)
	}
	clear(data)
	local, err := c.Copy(v)
	if err != nil {
		t.Fatal(err)
	}
	return []T{remote, local}
}

// failsBothWays checks that v is refused for the same reason wherever it goes.
func failsBothWays[T any](t *testing.T, v T, want error) {
	t.Helper()
	c := mustCodec[T](t)
	if data, err := c.Append([]byte("head"), &v); !errors.Is(err, want) || string(data) != "head" {
		t.Errorf("Append gave %d bytes and %v, want %v", len(data), err, want)
	}
	if _, err := c.Copy(v); !errors.Is(err, want) {
		t.Errorf("Copy gave %v, want %v", err, want)
	}
}

func TestValuesArriveEqualAndShareNothing(t *testing.T) {
	for seed := range uint64(500) {
		sent := random[everything](seed)
		arrived := bothWays(t, sent)
		if !reflect.DeepEqual(sent, random[everything](seed)) {
			t.Fatalf("seed %d: sending changed the value", seed)
		}
		scribble(reflect.ValueOf(&sent).Elem())
		for way, got := range arrived {
			if want := random[everything](seed); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, way %d:\n got %+v\nwant %+v", seed, way, got, want)
			}
		}
	}
}

func TestAliasesAndSpareCapacityDoNotTravel(t *testing.T) {
	type aliased struct {
		A, B  *int
		Raw   []int
		Mixed []string
	}
	n := 1
	for _, got := range bothWays(t, aliased{&n, &n, make([]int, 3, 50), make([]string, 3, 50)}) {
		if got.A == got.B || cap(got.Raw) != 3 || cap(got.Mixed) != 3 {
			t.Errorf("got pointers %p and %p, capacities %d and %d", got.A, got.B, cap(got.Raw), cap(got.Mixed))
		}
	}
}

func TestFloatsKeepTheirBits(t *testing.T) {
	const quietNaN = 0x7ff8000000000abc
	for _, got := range bothWays(t, []float64{math.Float64frombits(quietNaN), math.Copysign(0, -1)}) {
		if math.Float64bits(got[0]) != quietNaN || !math.Signbit(got[1]) {
			t.Errorf("got %v", got)
		}
	}
}

func TestStringsOfEverySizeArrive(t *testing.T) {
	var sent []string
	for i := range 3000 {
		sent = append(sent, strings.Repeat(string(rune('a'+i%26)), i*i%(1<<(i%17))))
	}
	for _, got := range bothWays(t, sent) {
		if !reflect.DeepEqual(got, sent) {
			t.Error("the strings differ")
		}
	}
}

func TestMapsOfEverySizeArrive(t *testing.T) {
	type kinds struct {
		Common map[string]int64
		Deep   map[uint16][]*int
		Wide   map[int][3000]byte
	}
	for size := range 140 {
		sent := kinds{map[string]int64{}, map[uint16][]*int{}, map[int][3000]byte{}}
		for i := range size {
			sent.Common[strings.Repeat("k", i)] = int64(i)
			sent.Deep[uint16(i)] = [][]*int{nil, {}, {nil, new(i)}}[i%3]
			sent.Wide[i%8] = [3000]byte{2999: byte(i)}
		}
		for way, got := range bothWays(t, sent) {
			if !reflect.DeepEqual(got, sent) || size > 2 && got.Deep[2][1] == sent.Deep[2][1] {
				t.Fatalf("way %d: maps of %d entries differ, or share memory", way, size)
			}
		}
	}
}

func TestLimits(t *testing.T) {
	type node struct{ Left, Right *node }
	type loop map[string]loop
	type ring []ring
	cycle, byMap, bySlice := &node{}, loop{}, ring{nil}
	cycle.Left, cycle.Right, byMap["self"], bySlice[0] = cycle, cycle, byMap, bySlice
	failsBothWays(t, cycle, codec.ErrTooDeep)
	failsBothWays(t, byMap, codec.ErrTooDeep)
	failsBothWays(t, bySlice, codec.ErrTooDeep)
	failsBothWays(t, make([]struct{}, math.MaxInt), codec.ErrTooLarge)

	var list *node
	for range codec.MaxDepth {
		list = &node{Left: list}
	}
	bothWays(t, list)
	failsBothWays(t, &node{Left: list}, codec.ErrTooDeep)

	failsBothWays(t, make([]byte, codec.MaxMemory+1), codec.ErrTooLarge)
}

type withAddress struct {
	netip.Addr // its methods would leave Port behind
	Port       int
}

func TestTypesThatCannotTravelAreNamed(t *testing.T) {
	type line struct{ Notes map[string]any }
	type order struct{ Lines []*line }
	for typ, want := range map[reflect.Type]string{
		reflect.TypeFor[order]():                       "codec_test.order.Lines[].Notes[] cannot travel",
		reflect.TypeFor[struct{ done chan int }]():     ".done cannot travel",
		reflect.TypeFor[struct{ F [2]func() }]():       ".F[] cannot travel",
		reflect.TypeFor[struct{ Mu sync.Mutex }]():     ".Mu cannot travel",
		reflect.TypeFor[map[uintptr]int]():             "[key] cannot travel",
		reflect.TypeFor[struct{ seed maphash.Seed }](): "other hashes in each process",
		reflect.TypeFor[ownSeed]():                     "other hashes in each process",
		reflect.TypeFor[unique.Handle[int]]():          "depends on an address",
		reflect.TypeFor[struct{ withAddress }]():       "",
		reflect.TypeFor[struct{ *netip.AddrPort }]():   "",
		reflect.TypeFor[struct{ Inner withAddress }](): "",
	} {
		_, err := codec.ForType(typ)
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", typ, err, want)
		}
	}
	sent := withAddress{netip.MustParseAddr("fe80::1%eth0"), 80}
	for _, got := range bothWays(t, sent) {
		if got != sent {
			t.Errorf("got %v, want %v", got, sent)
		}
	}
}

func TestAllocations(t *testing.T) {
	flat, c := mustCodec[item](t), mustCodec[[]item](t)
	if n := testing.AllocsPerRun(100, func() { _, _ = flat.Copy(item{Name: "a"}) }); n != 0 || !flat.Flat() || c.Flat() {
		t.Errorf("a flat copy allocates %v times; Flat gives %v and %v", n, flat.Flat(), c.Flat())
	}
	sent, got := items(64), new([]item)
	if n := testing.AllocsPerRun(100, func() { _, _ = c.Copy(sent) }); n != 1 {
		t.Errorf("a copy of one slice allocates %v times", n)
	}
	data, _ := c.Append(nil, &sent)
	if n := testing.AllocsPerRun(100, func() { _, _ = c.Append(data[:0], &sent) }); n != 0 {
		t.Errorf("encoding allocates %v times", n)
	}
	if n := testing.AllocsPerRun(100, func() { _ = c.Decode(data, got) }); n > 2 {
		t.Errorf("decoding allocates %v times, want once for the slice and once for its strings", n)
	}
}

type reason interface{ Why() string }
type because string

func (b because) Why() string { return string(b) }

func init() {
	codec.Delegate(
		func(buf []byte, r reason) ([]byte, error) { return append(buf, r.Why()...), nil },
		func(data []byte) (reason, error) { return because(data), nil })
}

func TestDynamicAndDelegated(t *testing.T) {
	type failure struct {
		Cause reason
		Codes []int
		Err   error
	}
	codec.Delegate(func([]byte, error) ([]byte, error) { return nil, errors.ErrUnsupported }, nil)
	sent := &failure{because(strings.Repeat("long ", 100)), []int{7}, errors.New("own way")}
	c, err := codec.ForType(reflect.TypeOf(sent))
	if err != nil {
		t.Fatal(err)
	}
	data, encodeErr := c.Encode(sent, func(buf []byte, err error) ([]byte, error) { return append(buf, err.Error()...), nil })
	got, decodeErr := c.Decode(data, func(data []byte) (error, error) { return errors.New(string(data)), nil })
	if err := errors.Join(encodeErr, decodeErr); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %v and %v, want a copy of %v", got, err, sent)
	}
}

func TestEveryTruncationIsRefused(t *testing.T) {
	c, sent := mustCodec[everything](t), random[everything](3)
	data, _ := c.Append(nil, &sent)
	for n := range len(data) {
		got := sent
		if err := c.Decode(data[:n], &got); !errors.Is(err, codec.ErrCorrupt) || !reflect.ValueOf(got).IsZero() {
			t.Fatalf("%d of %d bytes: got %v and %+v", n, len(data), err, got)
		}
	}
	if err := c.Decode(append(data, 0), &sent); !errors.Is(err, codec.ErrCorrupt) {
		t.Errorf("a byte too many gave %v", err)
	}
}

func TestNestedCountsCannotMultiplyAllocation(t *testing.T) {
	type ring []ring
	var data []byte
	for range 4000 {
		data = binary.AppendUvarint(data, 4000)
	}
	c := mustCodec[ring](t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := c.Decode(data, new(ring))
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, codec.ErrCorrupt) || used > 64*uint64(len(data)) {
		t.Errorf("%d bytes of input gave %v after allocating %d", len(data), err, used)
	}
}

func FuzzDecode(f *testing.F) {
	c := mustCodec[everything](f)
	for seed := range uint64(20) {
		data, _ := c.Append(nil, new(random[everything](seed)))
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second everything
		if c.Decode(data, &first) != nil {
			return
		}
		again, err := c.Append(nil, &first)
		if err == nil {
			err = c.Decode(again, &second)
		}
		if err == nil {
			_, err = c.Copy(first)
		}
		if err != nil {
			t.Fatalf("a value that was accepted cannot be sent on: %v", err)
		}
	})
}

func TestACopiedMapOfStructsIsItsOwn(t *testing.T) {
	type key struct {
		Name string
		N    int16
	}
	type large [200]int // which a map holds by a pointer
	type both struct {
		small map[key]key
		large map[large]large
	}
	c := mustCodec[both](t)
	for _, size := range []int{0, 1, 9, 3000} {
		build := func() both {
			b := both{map[key]key{}, map[large]large{}}
			for i := range size {
				b.small[key{strconv.Itoa(i), 1}], b.large[large{i}] = key{"value", int16(i)}, large{1: i}
			}
			return b
		}
		sent := build()
		got := must.Have(c.Copy(sent))(t)
		for i := range size + 1 {
			sent.small[key{strconv.Itoa(i), 1}], sent.large[large{i}] = key{}, large{2: 1}
		}
		if runtime.GC(); !reflect.DeepEqual(got, build()) {
			t.Errorf("a copy of %d entries is wrong, or changed with its original", size)
		}
	}
}

type ownSeed maphash.Seed
