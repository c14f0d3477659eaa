// Package failure remembers why requests failed. The gateway and each process that saw a
// request fail write their own part under its ID, and their node keeps it. An operator asks
// every node and joins the parts, so a dead machine costs only the parts that it held.
package failure

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/fairlog"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// maxText bounds each text of a record, in bytes.
const maxText = 1 << 10

// Send is a process's call to its node, on control.NodeService.
var Send = rpc.Op[[]Record, struct{}](40)

// Record is one gateway's or process's part of a failure. It outlives builds, so the number
// of a field is never used again.
type Record struct {
	RequestID string `cbor:"1,keyasint" json:"request_id"`
	// EndedMicros is a Unix time.
	EndedMicros int64  `cbor:"2,keyasint" json:"ended_micros"`
	Version     uint64 `cbor:"3,keyasint,omitempty" json:"version,omitempty"`
	Route       string `cbor:"4,keyasint,omitempty" json:"route,omitempty"`
	// Module is empty in a gateway's part, and Method in a handler's too.
	Module string `cbor:"5,keyasint,omitempty" json:"module,omitempty"`
	Method string `cbor:"6,keyasint,omitempty" json:"method,omitempty"`
	// Outcome is as in the header Placewell-Outcome.
	Outcome string `cbor:"7,keyasint" json:"outcome"`
	Status  int    `cbor:"8,keyasint,omitempty" json:"status,omitempty"`
	Cause   string `cbor:"9,keyasint,omitempty" json:"cause,omitempty"`
	// Calls are the latest that failed in the process, each before the one that made it.
	Calls []Call `cbor:"10,keyasint,omitempty" json:"failed_calls,omitempty"`

	// Only a gateway sets these. Peer is the machine from which it got no answer.
	Path       string `cbor:"11,keyasint,omitempty" json:"path,omitempty"`
	Key        string `cbor:"12,keyasint,omitempty" json:"idempotency_key,omitempty"`
	Peer       string `cbor:"13,keyasint,omitempty" json:"peer,omitempty"`
	TookMicros int64  `cbor:"14,keyasint,omitempty" json:"took_micros,omitempty"`
}

// Call is a call that returned an error.
type Call struct {
	Module string `cbor:"1,keyasint" json:"module"`
	Method string `cbor:"2,keyasint" json:"method"`
	Error  string `cbor:"3,keyasint" json:"error"`
	// Remote is set if it left the process. Peer is then the machine that gave no answer, if one did not.
	Remote bool   `cbor:"4,keyasint,omitempty" json:"remote,omitempty"`
	Peer   string `cbor:"5,keyasint,omitempty" json:"peer,omitempty"`
}

// Reason returns the cause, or else the error of the last call that failed.
func (r *Record) Reason() string {
	if r.Cause == "" && len(r.Calls) > 0 {
		return r.Calls[len(r.Calls)-1].Error
	}
	return r.Cause
}

// Book holds the latest records of each kind. A nil Book keeps nothing.
type Book struct {
	added chan struct{}

	mu      sync.Mutex
	log     fairlog.Log
	scratch bytes.Buffer
}

// NewBook returns a book that takes memory only as it fills.
func NewBook(capacityBytes int) *Book {
	return &Book{added: make(chan struct{}, 1), log: fairlog.Log{CapacityBytes: capacityBytes}}
}

// Add keeps a record, and shortens its texts in place.
func (b *Book) Add(r Record) {
	if b == nil {
		return
	}
	r.Cause, r.Path = clip(r.Cause), clip(r.Path)
	for i := range r.Calls {
		r.Calls[i].Error = clip(r.Calls[i].Error)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.scratch.Reset()
	_ = cbor.MarshalToBuffer(&r, &b.scratch) // its types always encode
	b.log.Add(b.scratch.Bytes(), r.Reason(), r.Route, cmp.Or(r.Method, r.Module), r.Outcome, strconv.Itoa(r.Status/100))
	sleep.Wake(b.added)
}

// clip keeps both ends of a long text, since a wrapped error ends with its root.
func clip(text string) string {
	if len(text) > maxText {
		const gap = " ... "
		text = text[:maxText/2-len(gap)] + gap + text[len(text)-maxText/2:]
	}
	return strings.ToValidUTF8(text, "?")
}

// Added has a token whenever a record may have been added since the last was taken.
func (b *Book) Added() <-chan struct{} { return b.added }

// Take removes all the records, and returns them.
func (b *Book) Take() (all []Record) {
	b.mu.Lock()
	kinds := b.log.Kinds()
	b.log.Clear()
	b.mu.Unlock()
	for _, kind := range kinds {
		for encoded := range kind.Records {
			all = append(all, decode(encoded))
		}
	}
	return all
}

// Query asks for the latest Limit records of a request, or without an ID for the latest of each kind.
type Query struct {
	RequestID string
	Limit     int
}

// Find answers a query, oldest first. If there are more kinds than the limit, those that have
// happened only once are the first to be left out.
func (b *Book) Find(q Query) (found []Record) {
	b.mu.Lock()
	kinds := b.log.Kinds()
	b.mu.Unlock()
	limit := max(q.Limit, 0)
	if q.RequestID == "" {
		kinds = kinds[max(0, len(kinds)-limit):]
	}
	// The field is searched for as it is encoded, so that no other record needs decoding.
	field, _ := cbor.Marshal(q.RequestID) // a string always encodes
	for _, kind := range kinds {
		var matches [][]byte
		for encoded := range kind.Records {
			if q.RequestID == "" {
				matches = append(matches[:0], encoded)
			} else if bytes.HasPrefix(encoded[idOffset:], field) {
				matches = append(matches, encoded)
			}
		}
		for _, encoded := range matches[max(0, len(matches)-limit):] {
			found = append(found, decode(encoded))
		}
	}
	slices.SortStableFunc(found, func(a, b Record) int { return cmp.Compare(a.EndedMicros, b.EndedMicros) })
	return found[max(0, len(found)-limit):]
}

// idOffset is where RequestID lies in an encoded record: after the head of a map, and its first key.
const idOffset = 2

func decode(encoded []byte) (r Record) {
	_ = cbor.Unmarshal(encoded, &r) // Add has encoded it
	return r
}
