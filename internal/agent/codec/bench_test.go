package codec_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

// items returns n items of 32 bytes each.
func items(n int) []item {
	list := make([]item, n)
	for i := range list {
		list[i] = item{int64(i) << 20, float64(i) / 3, fmt.Sprintf("%016d", i)}
	}
	return list
}

var sizes = []int{0, 128, 2 << 10, 64 << 10, 10 << 20}

func bySize[T any](b *testing.B, build func(size int) T) {
	c := mustCodec[T](b)
	for _, size := range sizes {
		v, got := build(size), new(T)
		data, _ := c.Append(nil, &v)
		measure(b, size, "encode", func() { data, _ = c.Append(data[:0], &v) })
		measure(b, size, "decode", func() { _ = c.Decode(data, got) })
		measure(b, size, "copy", func() { *got, _ = c.Copy(v) })
	}
}

func measure(b *testing.B, size int, name string, work func()) {
	b.Run(fmt.Sprintf("%d/%s", size, name), func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			work()
		}
	})
}

func BenchmarkItems(b *testing.B) { bySize(b, func(size int) []item { return items(size / 32) }) }
func BenchmarkBytes(b *testing.B) { bySize(b, func(size int) []byte { return make([]byte, size) }) }

func BenchmarkPointers(b *testing.B) {
	bySize(b, func(size int) (list []*item) {
		for _, each := range items(size / 32) {
			list = append(list, &each)
		}
		return list
	})
}

func BenchmarkStrings(b *testing.B) {
	bySize(b, func(size int) (list []string) {
		for _, each := range items(size / 16) {
			list = append(list, each.Name)
		}
		return list
	})
}

func BenchmarkMap(b *testing.B) {
	bySize(b, func(size int) map[string]string {
		m := map[string]string{}
		for _, each := range items(size / 32) {
			m[each.Name] = each.Name
		}
		return m
	})
}

// BenchmarkGenerated is the mark to meet: what a generator would write for []item.
func BenchmarkGenerated(b *testing.B) {
	for _, size := range sizes {
		v := items(size / 32)
		data := appendItems(nil, v)
		measure(b, size, "encode", func() { data = appendItems(data[:0], v) })
		measure(b, size, "decode", func() { v = decodeItems(data) })
		measure(b, size, "copy", func() { v = slices.Clone(v) })
	}
}

func appendItems(buf []byte, list []item) []byte {
	buf = binary.LittleEndian.AppendUint32(buf, uint32(len(list)))
	for i := range list {
		buf = binary.LittleEndian.AppendUint64(buf, uint64(list[i].ID))
		buf = binary.LittleEndian.AppendUint64(buf, math.Float64bits(list[i].Price))
		buf = binary.LittleEndian.AppendUint32(buf, uint32(len(list[i].Name)))
		buf = append(buf, list[i].Name...)
	}
	return buf
}

func decodeItems(data []byte) []item {
	list := make([]item, binary.LittleEndian.Uint32(data))
	data = data[4:]
	for i := range list {
		end := 20 + binary.LittleEndian.Uint32(data[16:])
		list[i].ID = int64(binary.LittleEndian.Uint64(data))
		list[i].Price = math.Float64frombits(binary.LittleEndian.Uint64(data[8:]))
		list[i].Name, data = string(data[20:end]), data[end:]
	}
	return list
}

// BenchmarkCBOR is what calls would cost in the format that tables use.
func BenchmarkCBOR(b *testing.B) {
	v := items(64)
	data, _ := cbor.Marshal(v)
	measure(b, 2<<10, "encode", func() { data, _ = cbor.Marshal(v) })
	measure(b, 2<<10, "decode", func() { _ = cbor.Unmarshal(data, new([]item)) })
}
