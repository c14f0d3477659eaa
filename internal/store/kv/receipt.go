package kv

import (
	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpSubscribe has a server send the receipts that it learns of for the given client, as
// notices on the same connection, for as long as that lasts.
const OpSubscribe = rpc.Op[uint64, struct{}](18)

// A Receipt says that the write with a ticket was applied, and is durable.
type Receipt struct {
	Client, Sequence, Revision uint64
	// Instant is as in an Answer.
	Instant Instant
	// Mark, if set, is that of the write's commit. It also stands for the receipts that follow
	// in the same message and have none.
	Mark Mark
}

// markedReceipt, as the sequence of client 0, says that a Mark comes first. No ticket or tag has that sequence.
const markedReceipt = 1 << 54

// Append appends the encoding of r.
func (r Receipt) Append(buf []byte) []byte {
	if r.Mark.Clock != 0 {
		buf = r.Mark.append(field.AppendUints(buf, 0, markedReceipt))
	}
	buf = r.Instant.appendAfter(field.AppendUints(buf, r.Client), r.Sequence, timedReceipt)
	return field.AppendUints(buf, r.Revision)
}

// ReadReceipts visits the receipts that follow one another in b.
func ReadReceipts(b []byte, visit func(Receipt)) error {
	in := field.Read(b)
	for in.More() {
		r := Receipt{Client: in.Uint()}
		r.Sequence, r.Instant = readTimed(&in, timedReceipt)
		if r.Client == 0 && r.Sequence == markedReceipt {
			r = Receipt{Mark: readMark(&in), Client: in.Uint()}
			r.Sequence, r.Instant = readTimed(&in, timedReceipt)
		}
		if r.Revision = in.Uint(); !in.Failed() {
			visit(r)
		}
	}
	return in.End()
}
