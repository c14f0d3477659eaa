package gateway

import (
	"bytes"
	"encoding/binary"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/transport/header"
)

const (
	// A hot key is looked for in the first maxDetails headers, and in as many fields of the body's first detailBytes.
	maxDetails, detailBytes = 24, 1 << 10
	// firstMessageWait is how long a call's first message is waited for. It usually comes in the packet of the head.
	firstMessageWait = 5 * time.Millisecond
	// messagePrefix is the flags and length before each message of gRPC and its kin.
	messagePrefix = 5
)

// details returns hashes of the parts of the request, beside its URL, that may name a key.
func (q *request) details() []uint64 {
	body := q.bodyRead()
	if q.upload != nil && q.upload.ahead != nil {
		body = q.upload.ahead.peek(firstMessageWait)
	}
	if p := protocolOf(q.r, q.header); p != plainHTTP && p != connectUnary {
		body = body[min(len(body), messagePrefix):]
	}
	return detailsOf(q.header, body[:min(len(body), detailBytes)])
}

// detailsOf does not know the body's format, so it cuts the body in two ways. A wrong cut only yields
// parts that tell no requests apart. The second is where JSON, XML and forms end their fields, and where binary formats end their text.
func detailsOf(fields header.List, body []byte) []uint64 {
	details := appendProtobufFields(make([]uint64, 0, 3*maxDetails), body)
	endsField := func(c rune) bool { return c < ' ' || c == utf8.RuneError || strings.ContainsRune(",&{}[]<>", c) }
	most := len(details) + maxDetails
	for field := range bytes.FieldsFuncSeq(body, endsField) {
		if len(details) < most {
			details = append(details, xxhash.Sum64(bytes.TrimSpace(field)))
		}
	}
	for _, f := range fields[:min(len(fields), maxDetails)] {
		details = append(details, xxhash.Sum64String(f.Name)+3*xxhash.Sum64String(strings.Join(f.Values, ",")))
	}
	return details
}

// appendProtobufFields hashes the fields of a message, and of those nested in it, for as far as it parses.
func appendProtobufFields(details []uint64, message []byte) []uint64 {
	for len(details) < maxDetails {
		size, nested := protobufField(message)
		if size == 0 {
			break
		}
		details = appendProtobufFields(append(details, xxhash.Sum64(message[:size])), nested)
		message = message[size:]
	}
	return details
}

// protobufField returns the size of a message's first field, or 0 if it has no whole one, and the contents that may be
// a message too. The protobuf library is not used, since every user's program would then depend on it.
func protobufField(message []byte) (size int, nested []byte) {
	const varint, fixed64, delimited, fixed32 = 0, 1, 2, 5
	tag, tagSize := binary.Uvarint(message)
	if tagSize <= 0 {
		return 0, nil
	}
	rest := message[tagSize:]
	number, numberSize := binary.Uvarint(rest)
	switch kind := tag & 7; {
	case kind == varint && numberSize > 0:
		return tagSize + numberSize, nil
	case kind == fixed64 && len(rest) >= 8:
		return tagSize + 8, nil
	case kind == fixed32 && len(rest) >= 4:
		return tagSize + 4, nil
	case kind == delimited && numberSize > 0 && number <= uint64(len(rest)-numberSize):
		return tagSize + numberSize + int(number), rest[numberSize:][:number]
	}
	return 0, nil
}
