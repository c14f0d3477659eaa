package gateway

import (
	"bytes"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/transport/header"
)

// A hot key is looked for in the first maxDetails headers, and in as many fields of the body's first detailBytes.
const maxDetails, detailBytes = 24, 1 << 10

// detailsOf returns hashes of the parts of a request, beside its URL, that may name a key. It does not parse
// the body, but cuts it where JSON, XML and forms end their fields.
func detailsOf(fields header.List, body []byte) []uint64 {
	details := make([]uint64, 0, 2*maxDetails)
	endsField := func(c rune) bool { return strings.ContainsRune(",&{}[]<>\n", c) }
	for field := range bytes.FieldsFuncSeq(body[:min(len(body), detailBytes)], endsField) {
		if len(details) < maxDetails {
			details = append(details, xxhash.Sum64(bytes.TrimSpace(field)))
		}
	}
	for _, f := range fields[:min(len(fields), maxDetails)] {
		details = append(details, xxhash.Sum64String(f.Name)+3*xxhash.Sum64String(strings.Join(f.Values, ",")))
	}
	return details
}
