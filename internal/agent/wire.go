package agent

import (
	"errors"

	"github.com/placewell/placewell/internal/agent/spans"
	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/store/kv"
)

// opCall is the rpc operation of a module call. Both ends are one build, which
// the connection has proved, so its messages need no number for their format.
const opCall = 16

// header comes before the argument of a call, as unsigned varints and strings:
// route + 1, method, version, cut and timed, depth, the chain, the deadline, the instant, the number
// of metadata pairs, the pairs, the span, the request's ID, and the transaction if there is one.
type header struct {
	route, method int
	// version is that of the request, since a process that a rollback has adopted runs two.
	version control.Version
	// cut is set if the caller knows that the version's cut has committed.
	cut   bool
	depth int
	chain chain
	// holding is as in metadata, where parseHeader puts it.
	holding onlyReplicas
	// deadline is an rpc.Stamp.
	deadline int64
	instant  kv.Instant
	metadata *metadata
	// span is the encoding of the caller's, if it has one.
	span      string
	requestID []byte
	// timed asks for the reply to say where the time went.
	timed bool
	// txn is from txn.Scope.Depart, or nil.
	txn []byte
}

// The flags in the last byte of a reply. Before it come the result or error, a transaction's report, a timed call's times, and an instant.
const (
	replyError = 1 << iota
	replySawUnknown
	replyLeftRunning
	replyRanAway
	replyUndeclared
)

// replyEndSize is that of the instant and the flags.
const replyEndSize = 8 + 1

var errBadHeader = errors.New("malformed call")

func (h header) append(buf []byte) []byte {
	values := h.metadata.all()
	buf = field.AppendUints(buf, uint64(h.route+1), uint64(h.method), h.version, field.Flags(h.cut, h.timed, h.txn != nil))
	buf = field.AppendUints(buf, uint64(h.depth), h.chain.tree, h.chain.entries, uint64(h.deadline), uint64(h.instant), uint64(h.holding), uint64(len(values)))
	for key, value := range values {
		buf = field.AppendBytes(field.AppendBytes(buf, key), value)
	}
	buf = field.AppendBytes(field.AppendBytes(buf, h.span), h.requestID)
	if h.txn != nil {
		buf = field.AppendBytes(buf, h.txn)
	}
	return buf
}

// parseHeader returns the header of a request, and the argument that follows it.
func parseHeader(request []byte, program *control.Program) (header, []byte, error) {
	in := field.Read(request)
	h := header{route: in.Int(len(program.Routes)) - 1, method: in.Int(len(program.Methods)), version: in.Uint()}
	var inTxn bool
	in.Flags(&h.cut, &h.timed, &inTxn)
	h.depth, h.chain, h.deadline = in.Int(maxDepth), chain{tree: in.Uint(), entries: in.Uint()}, int64(in.Uint())
	h.instant = kv.Instant(in.Uint())
	if holding := onlyReplicas(in.Uint()); holding != 0 {
		h.metadata = &metadata{holding: holding}
	}
	var size int
	if pairs := in.Int(maxMetadata + 1); pairs > 0 {
		h.metadata = &metadata{values: map[string]string{}, holding: h.metadata.held()}
		for ; pairs > 0 && size <= maxMetadata && !in.Failed(); pairs-- {
			key, value := in.Bytes(), in.Bytes()
			h.metadata.values[string(key)], size = string(value), size+len(key)+len(value)
		}
	}
	span := in.Bytes()
	h.requestID = in.Bytes()
	if inTxn {
		h.txn = in.Bytes()
	}
	if in.Failed() || h.method == len(program.Methods) || size > maxMetadata || len(span) > spans.MaxEncoded {
		return header{}, nil, errBadHeader
	}
	h.span = string(span)
	return h, in.Rest(), nil
}
