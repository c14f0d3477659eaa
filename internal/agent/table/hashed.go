package table

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

// Releases up to v0.6.0 named a schema by a hash, and stored several forms in a record:
//
//	hashed   hashedFormat, a byte that counts the current forms, form...
//	form     8 bytes of schema.ID (big-endian), uvarint length, CBOR
//	packed   packedFormat, uvarint length, a hashed record in zstd, zeros
//
// The current forms, which the last write produced, come first. The stale ones follow, with notes that are laid
// out as forms. One has the ID 0, and names the writer. The others have the ID of the form that they concern, plus 1.
// Such records are only read. merge.go turns several forms into one.
const (
	hashedFormat = 1
	packedFormat = 2
	// maxForms bounds the forms of a table and of a record.
	maxForms = 16
)

var unpacker = sync.OnceValue(func() *zstd.Decoder {
	return must.Get(zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxForms*kv.MaxValue)))
})

func parsePacked(record []byte) ([]form, error) {
	in := field.Read(record[1:])
	unpacked, err := unpacker().DecodeAll(in.Bytes(), nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return parseHashed(unpacked)
}

func parseHashed(record []byte) ([]form, error) {
	if len(record) < 2 || record[0] != hashedFormat {
		return nil, errCorrupt
	}
	current := int(record[1])
	var all []form
	for rest := record[2:]; len(rest) > 0; {
		if len(rest) < 8 || len(all) == maxForms {
			return nil, errCorrupt
		}
		in := field.Read(rest[8:])
		f := form{hash: schema.ID(binary.BigEndian.Uint64(rest)), stale: len(all) >= current, data: in.Bytes()}
		if len(f.data) == 0 || f.hash == 0 && !f.stale {
			return nil, errCorrupt
		}
		all, rest = append(all, f), in.Rest()
	}
	if current == 0 || current > len(all) {
		return nil, errCorrupt
	}
	isNote := func(f form) bool {
		return f.stale && (f.hash == 0 || slices.ContainsFunc(all, func(of form) bool { return of.hash+1 == f.hash }))
	}
	forms := slices.DeleteFunc(slices.Clone(all), isNote)
	for _, note := range all[current:] {
		if i := slices.IndexFunc(forms, func(f form) bool { return f.hash+1 == note.hash }); i >= 0 {
			forms[i].notes = append(forms[i].notes, note.data)
		}
	}
	return forms, nil
}
