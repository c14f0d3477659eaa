package relay

import (
	"encoding/binary"
	"net/http"
)

// MessagePrefix is the size of a message's byte of flags, and four of length.
const MessagePrefix = 5

// The flags of the message that ends a response of gRPC-Web, and of a Connect stream.
const (
	GRPCWebTrailers = 0x80
	ConnectEnd      = 0x02
)

// HidesMessages reports whether a body is encoded as a whole, as by compressing middleware, so that it cannot be followed.
func HidesMessages(h http.Header) bool {
	encoding := h.Get("Content-Encoding")
	return encoding != "" && encoding != "identity"
}

// Messages follows the body of a gRPC, gRPC-Web or Connect stream.
type Messages struct {
	prefix []byte
	left   int64
}

// Pass follows p until a message with one of the flags begins, and returns the rest.
func (m *Messages) Pass(p []byte, flags byte) (rest []byte) {
	for len(p) > 0 && (!m.Whole() || p[0]&flags == 0) {
		if m.left > 0 {
			n := min(m.left, int64(len(p)))
			m.left, p = m.left-n, p[n:]
			continue
		}
		m.prefix, p = append(m.prefix, p[0]), p[1:]
		if len(m.prefix) == MessagePrefix {
			m.left, m.prefix = int64(binary.BigEndian.Uint32(m.prefix[1:])), m.prefix[:0]
		}
	}
	return p
}

// Whole reports whether the body is between two messages.
func (m *Messages) Whole() bool { return m.left == 0 && len(m.prefix) == 0 }
