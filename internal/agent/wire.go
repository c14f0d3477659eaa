package agent

import (
	"encoding/binary"
	"errors"

	"github.com/placewell/placewell/internal/agent/spans"
	"github.com/placewell/placewell/internal/control"
)

// opCall is the rpc operation of a module call. Both ends are one build, which
// the connection has proved, so its messages need no version.
const opCall = 16

// header comes before the argument of a call, as unsigned varints and strings:
// route + 1, method, cut, the number of metadata pairs, the pairs, and the span.
type header struct {
	route, method int
	// cut is set if the caller knows that the version's cut has committed.
	cut      bool
	metadata *metadata
	// span is the encoding of the caller's, if it has one.
	span string
}

// The flags in the last byte of a reply. Before it comes the result or error.
const (
	replyError = 1 << iota
	replySawUnknown
)

var errBadHeader = errors.New("malformed call")

func (h header) append(buf []byte) []byte {
	var cut uint64
	if h.cut {
		cut = 1
	}
	values := h.metadata.all()
	for _, n := range [...]uint64{uint64(h.route + 1), uint64(h.method), cut, uint64(len(values))} {
		buf = binary.AppendUvarint(buf, n)
	}
	for key, value := range values {
		buf = append(binary.AppendUvarint(buf, uint64(len(key))), key...)
		buf = append(binary.AppendUvarint(buf, uint64(len(value))), value...)
	}
	return append(binary.AppendUvarint(buf, uint64(len(h.span))), h.span...)
}

// parseHeader returns the header of a request, and the argument that follows it.
func parseHeader(request []byte, program *control.Program) (header, []byte, error) {
	r := reader{rest: request}
	h := header{route: r.below(len(program.Routes)+1) - 1, method: r.below(len(program.Methods)), cut: r.below(2) == 1}
	if pairs := r.below(maxMetadata + 2); pairs > 0 {
		h.metadata = &metadata{values: map[string]string{}}
		for ; pairs > 0 && !r.bad; pairs-- {
			key := r.text()
			h.metadata.values[key] = r.text()
		}
	}
	h.span = r.upTo(spans.MaxEncoded)
	if r.bad {
		return header{}, nil, errBadHeader
	}
	return h, r.rest, nil
}

type reader struct {
	rest []byte
	bad  bool
	// texts counts the bytes of the strings so far.
	texts int
}

func (r *reader) below(limit int) int {
	value, n := binary.Uvarint(r.rest)
	if n <= 0 || value >= uint64(limit) {
		r.bad = true
		return 0
	}
	r.rest = r.rest[n:]
	return int(value)
}

func (r *reader) text() string {
	text := r.upTo(maxMetadata - r.texts)
	r.texts += len(text)
	return text
}

func (r *reader) upTo(limit int) string {
	n := r.below(limit + 1)
	if n > len(r.rest) {
		r.bad = true
		return ""
	}
	text := string(r.rest[:n])
	r.rest = r.rest[n:]
	return text
}
