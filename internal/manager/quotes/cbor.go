package quotes

import (
	"bytes"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/must"
)

// The parts of a CBOR item's first byte (RFC 8949, section 3).
const (
	majorBytes, majorText = 2, 3
	oneByteFollows        = 24
	eightBytesFollow      = 27
)

// Encoded treats the quotes in every text of a CBOR value. It returns anything else as it is.
func (t Treatment) Encoded(data []byte) []byte {
	if !bytes.Contains(data, []byte(opening)) || wellFormed.Wellformed(data) != nil {
		return data
	}
	// Lists and maps count their items and not their bytes, so each item can be replaced by itself.
	var treated []byte
	for len(data) > 0 {
		major, argument, head := data[0]>>5, int(data[0]&0x1f), 1
		if argument >= oneByteFollows && argument <= eightBytesFollow {
			head += 1 << (argument - oneByteFollows)
			argument = 0
			for _, b := range data[1:head] {
				argument = argument<<8 | int(b)
			}
		}
		size := head
		if major == majorBytes || major == majorText {
			size += argument
		}
		item := data[:size]
		if major == majorText && bytes.Contains(item, []byte(opening)) {
			item = must.Get(cbor.Marshal(t.Text(string(item[head:]))))
		}
		treated, data = append(treated, item...), data[size:]
	}
	return treated
}

var wellFormed = must.Get(cbor.DecOptions{IndefLength: cbor.IndefLengthForbidden, MaxArrayElements: 1 << 30, MaxMapPairs: 1 << 30}.DecMode())
