package kv

import (
	"time"

	"github.com/placewell/placewell/internal/transport/field"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpListen opens a stream on which a server sends the receipts that it learns of
// for the given client. It first sends a Receipt for no client, and never splits one.
const OpListen = rpc.Op[uint64, struct{}](16)

// RelayBackstop is the longest that a leader keeps back the reply to a write whose
// receipt a follower has probably sent. A client's replies of that long share a packet.
const RelayBackstop = 20 * time.Millisecond

// A Receipt says that the write with a ticket was applied, and is durable.
type Receipt struct{ Client, Sequence, Revision uint64 }

// Append appends the encoding of r.
func (r Receipt) Append(buf []byte) []byte {
	return field.AppendUints(buf, r.Client, r.Sequence, r.Revision)
}

// ReadReceipts visits the receipts that follow one another in b.
func ReadReceipts(b []byte, visit func(Receipt)) error {
	in := field.Read(b)
	for in.More() {
		if r := (Receipt{in.Uint(), in.Uint(), in.Uint()}); !in.Failed() {
			visit(r)
		}
	}
	return in.End()
}
