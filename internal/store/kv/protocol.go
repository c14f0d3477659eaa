package kv

import (
	"cmp"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Service names the protocol that shard servers speak, and its version.
const Service = "store/1"

// The operations on records. They take a Request or a Listing, and give an Answer.
const (
	OpGet uint16 = iota + 1
	OpSwap
	OpList
	// OpSwapRelayed is OpSwap from a client that has subscribed at every server. If
	// a receipt was relayed for the write, its reply is deferred, as by rpc.Replies.Defer.
	OpSwapRelayed
)

// The other operations.
var (
	// OpAwait returns once the server can serve, or is refused after a while.
	OpAwait = rpc.Op[struct{}, Description](10)
	// OpSpaces lists the spaces in which the shard has records.
	OpSpaces = rpc.Op[struct{}, Spaces](11)
	// OpDescribe is answered by any server, serving or not.
	OpDescribe = rpc.Op[struct{}, Description](12)
	// OpFound sets up the engine of a new shard.
	OpFound = rpc.Op[Founding, struct{}](13)
	// OpConfigure changes a shard's settings and returns them.
	OpConfigure = rpc.Op[Settings, Settings](14)
)

// Description is what a server says of itself.
type Description struct {
	// Replicas are the members of an embedded shard. Database identifies a
	// PostgreSQL shard, any of whose servers can serve.
	Replicas []string
	Database string
	// Group, in the reply to OpAwait, identifies an embedded shard. Like Database,
	// it is new whenever the servers start empty.
	Group uint64
	// Holder, in the reply to OpAwait, says whose rows it serves.
	Holder Holder
	// Used means that it is, or was, a shard of some cluster.
	Used bool
	// Blank means that its database holds no shard. It is being added, or is the wrong one.
	Blank bool `cbor:",omitempty"`
	// Waiting, in the reply to OpDescribe, says why a server that reaches its database does not serve from it.
	Waiting string `cbor:",omitempty"`
	// Stopped, in the reply to OpAwait, is as in Inspection.
	Stopped bool `cbor:",omitempty"`
	// ListedIn, in the reply to OpAwait, is that of the shard's generation. v0.9.0 leaves it 0.
	ListedIn uint64 `cbor:",omitempty"`
	// Doubtful, in the reply to OpAwait, is as in Inspection.
	Doubtful bool `cbor:",omitempty"`
	// Receipts, in the reply to OpAwait, means that its followers may relay them.
	Receipts bool
	// Time, in the reply to OpAwait, is a date for Ticket.Issued.
	Time uint64
	// Stopwatch, in the reply to OpAwait, is a reading of the server's own clock.
	Stopwatch uint64 `cbor:",omitempty"`
	// Instant, in the reply to OpAwait, is the shard's.
	Instant Instant `cbor:",omitempty"`
	// Descends, in the reply to OpTestify, means that the rows have every commit in the Testimony.
	Descends bool `cbor:",omitempty"`
	// Format, in the reply to OpAwait, is that of the rows.
	Format uint64 `cbor:",omitempty"`
}

// Founding lists the servers that a new shard is meant to have. Empty ones that were started with others refuse it.
type Founding struct{ Servers []string }

// Spaces is the reply to OpSpaces. Names need not be text.
type Spaces struct {
	Names [][]byte
	Map   *Map
}

// RowFormat is the latest format of a shard's rows. Servers of earlier releases refuse it.
const RowFormat = 6

// PreviousRowFormat is the latest that release.Previous reads.
const PreviousRowFormat = 5

// DatedFormat is the first in which writes have instants.
const DatedFormat = 3

// Settings are the parts of a shard's state that the manager sets. They only
// rise, so that a late or repeated request is harmless.
type Settings struct {
	Map   *Map
	Index int
	Floor uint64
	// Fence, in a request, is one more version whose writes are to be refused.
	Fence uint64 `cbor:",omitempty"`
	// Format is that of the shard's rows. The managers raise it to RowFormat once every server of the
	// shard runs release.Current, and only then may the rows hold a part that is new.
	Format uint64 `cbor:",omitempty"`
	// Seen, in a request, is a Mark that the shard has shown. It stops if its rows lack that.
	Seen Mark `cbor:",omitzero"`
	// Settled, in a reply, means that the shard owns just what Map gives it.
	Settled bool
	// Generation, in a reply, is the number of the shard's.
	Generation uint64 `cbor:",omitempty"`
}

// Span is the slots from From up to, but not including, To.
type Span struct{ From, To int }

// Has reports whether slot is in s.
func (s Span) Has(slot int) bool { return s.From <= slot && slot < s.To }

// A Ticket makes a write safe to send again.
type Ticket struct {
	// Client and Sequence name the write, within one shard.
	Client, Sequence uint64
	// Settled says that the client will never again send a lower Sequence.
	Settled uint64
	// Try counts the earlier copies whose fate the client does not know. Once a
	// shard has answered a try, it applies no earlier one.
	Try uint64
	// Issued, if set, is a date that the shard gave before any copy was sent.
	// From it the shard can tell whether it may have forgotten one.
	Issued uint64
}

// Request is a read, which uses only the Key of its Write, or a write.
type Request struct {
	// Epoch is that of the client's Map.
	Epoch uint64
	// Instant, if set, is the highest that the client has seen, and asks for one in the answer.
	Instant Instant
	Ticket
	Write
	// LandBy, if set, is the server's Stopwatch after which this copy must not be applied. It needs an Instant.
	LandBy uint64
	// Step, if set, says what to do with the Write.
	Step *Step
	// A request that meets a lock is Blocked at once, unless it Waits for a while first. One
	// with no Instant waits and is then refused.
	Waits bool
	// Witnesses asks for a Mark in the answer.
	Witnesses bool
}

// WaitsInShard reports whether r waits for a lock that it meets.
func (r *Request) WaitsInShard() bool { return r.Waits || r.Instant == 0 }

// NeedsVerdict reports whether r is in doubt and does not wait. Even Blocked must then be committed, to bar its earlier copies.
func (r *Request) NeedsVerdict() bool { return r.Try > 0 && !r.WaitsInShard() }

// Status is a shard's verdict. Every one but Stale and Outdated is final: unless it is OK, no copy of the write has
// been or will be applied, up to and including this try. For that, a write must not ask to wait after its first try.
type Status uint8

// The verdicts.
const (
	OK        Status = iota
	Lost             // the revision did not match
	Elsewhere        // the shard does not own the slot
	Fenced           // the writer's version is below the floor
	Full             // the disk is full
	InUse            // a restore met a shard that clients have written to
	Stale            // the client had already given up this copy
	Dismissed        // the write's holder has been dismissed
	Outdated         // this copy was not applied, and the shard may have forgotten an earlier one
	Blocked          // another transaction's lock is in the way
	Own              // like Lost, but the transaction has locked the record, and sees it as it has left it
	Aborted          // the transaction is no longer pending
	OldFormat        // the shard's rows cannot hold a transaction or a counter yet
	Overflow         // the counter would be over MaxQuantity
)

// Answer is the reply to a Request or a Listing. The Value of the latter is an
// encoded Page.
type Answer struct {
	Status Status
	Record
	// Instant is at least that of the state which gave the answer.
	Instant Instant
	// Mark, if set, is that of a durable state which gave the answer; see Testimony.
	Mark Mark
	// Map comes with Elsewhere if the shard's is newer than the client's.
	Map *Map
	// Waited is how long an operation took that met a lock. The client sets it, even beside an error.
	Waited time.Duration
}

// Append appends the encoding of r.
func (r *Request) Append(buf []byte) []byte {
	buf = field.AppendBytes(field.AppendBytes(buf, r.Key.Space), r.Key.Name)
	buf = field.AppendUints(buf, r.Epoch, r.Client, r.Sequence, r.Sequence-r.Settled, r.Try,
		field.Flags(r.Always, r.Delete, r.Queue, r.Guess, r.Waits, r.Step != nil, r.Witnesses), r.If, r.Version)
	buf = field.AppendBytes(r.Expiry.append(buf), r.Value)
	if r.Step != nil {
		buf = r.Step.append(buf)
	}
	if r.Holder != 0 || r.Issued != 0 || r.Instant != 0 {
		buf = field.AppendUints(buf, r.Holder, r.Issued)
	}
	buf = r.Instant.appendIfSet(buf)
	if r.Instant != 0 && r.LandBy != 0 {
		buf = field.AppendUints(buf, uint64(r.Work), r.LandBy)
	} else if r.Instant != 0 && r.Work > 0 {
		buf = field.AppendUints(buf, uint64(r.Work))
	}
	return buf
}

// Parse reverses Append, and checks the limits. The Value refers to b.
func (r *Request) Parse(b []byte) (err error) {
	in := field.Read(b)
	r.Key = Key{string(in.Bytes()), string(in.Bytes())}
	r.Epoch, r.Client, r.Sequence = in.Uint(), in.Uint(), in.Uint()
	r.Settled, r.Try = r.Sequence-min(r.Sequence, uint64(in.Int(MaxUnsettled))), in.Uint()
	var hasStep bool
	in.Flags(&r.Always, &r.Delete, &r.Queue, &r.Guess, &r.Waits, &hasStep, &r.Witnesses)
	r.If, r.Version, r.Expiry, r.Value = in.Uint(), in.Uint(), readExpiry(&in), in.Bytes()
	r.Holder, r.Issued, r.Work, r.LandBy, r.Step = 0, 0, 0, 0, nil
	if hasStep {
		r.Step, err = readStep(&in)
	}
	if in.More() {
		r.Holder, r.Issued = in.Uint(), in.Uint()
	}
	r.Instant = readInstant(&in, in.More())
	if in.More() {
		r.Work = time.Duration(in.Uint())
	}
	if in.More() {
		r.LandBy = in.Uint()
	}
	return cmp.Or(err, in.End(), r.Validate())
}

// markedAnswer is the bit of an answer's status which says that a Mark follows the record.
const markedAnswer = 1 << 7

// Append appends the encoding of a.
func (a *Answer) Append(buf []byte) []byte {
	if a.Mark.Clock == 0 {
		buf = a.append(a.Instant.appendAfter(buf, uint64(a.Status), timedAnswer))
	} else {
		buf = a.Mark.append(a.append(a.Instant.appendAfter(buf, uint64(a.Status)|markedAnswer, timedAnswer)))
	}
	if a.Map != nil {
		buf = a.Map.Append(buf)
	}
	return buf
}

// Parse reverses Append. The Value refers to b.
func (a *Answer) Parse(b []byte) (err error) {
	in := field.Read(b)
	status, instant := readTimed(&in, timedAnswer)
	status, marked := status&^markedAnswer, status&markedAnswer != 0
	if status > uint64(Overflow) {
		return field.ErrMalformed
	}
	*a = Answer{Status: Status(status), Instant: instant, Record: readRecord(&in)}
	if marked {
		a.Mark = readMark(&in)
	}
	if in.More() {
		a.Map, err = ReadMap(&in)
	}
	return cmp.Or(in.End(), err)
}

func (r Record) append(buf []byte) []byte {
	return field.AppendBytes(field.AppendUints(buf, r.Revision, uint64(r.Age)), r.Value)
}

func readRecord(in *field.Reader) Record {
	return Record{Revision: in.Uint(), Age: time.Duration(in.Uint()), Value: in.Bytes()}
}

func (e Expiry) append(buf []byte) []byte {
	return field.AppendUints(buf, uint64(e.TrimAfter), uint64(e.TrimTo), uint64(e.DeleteAfter))
}

func readExpiry(in *field.Reader) Expiry {
	return Expiry{time.Duration(in.Uint()), int(in.Uint()), time.Duration(in.Uint())}
}
