package table

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

// The forms of a record mostly repeat one another. So a record whose forms fit the store one by
// one, but not together, is stored compressed:
//
//	packed   packedFormat, uvarint length, the record in zstd, zeros
//
// The zeros fill it to leastPacked. Pages, caches and pipelines are bounded by stored sizes, and
// must not take it for a small record.
const (
	packedFormat = 2
	leastPacked  = kv.MaxValue / 2
	maxUnpacked  = maxForms * kv.MaxValue
)

var (
	// The window reaches back over a whole form. The faster levels miss its repeats if it does not itself compress.
	packer = sync.OnceValue(func() *zstd.Encoder {
		return must.Get(zstd.NewWriter(nil,
			zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithWindowSize(4*kv.MaxValue), zstd.WithEncoderConcurrency(1)))
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder { return must.Get(zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxUnpacked))) })
)

func pack(record []byte) []byte {
	packed := field.AppendBytes([]byte{packedFormat}, packer().EncodeAll(record, nil))
	return append(packed, make([]byte, max(leastPacked-len(packed), 0))...)
}

// unpack returns a stored record in recordFormat, if it is packed, and otherwise as it is.
func unpack(stored []byte) ([]byte, error) {
	if len(stored) == 0 || stored[0] != packedFormat {
		return stored, nil
	}
	in := field.Read(stored[1:])
	record, err := unpacker().DecodeAll(in.Bytes(), []byte{})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return record, nil
}
