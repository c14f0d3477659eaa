package ledger

import (
	"encoding/binary"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

// A Token lets a program give an answer to a request that ended without one. It holds the
// record's name, the attempt that ran the request, and the record's retention in seconds. So it
// fits no other caller's key, no other hop of a redirect, and no later use of the same key.
// Programs store tokens, so the layout is fixed. The zero value fits nothing.
type Token [32]byte

const nameSize = 16

// Token returns the token of an attempt that has claimed its key. It is zero for a nil attempt.
func (a *Attempt) Token() (t Token) {
	if a != nil {
		seconds := func(d time.Duration) uint32 { return uint32((d + time.Second - 1) / time.Second) }
		copy(t[:nameSize], a.key.Name)
		binary.LittleEndian.PutUint64(t[16:], a.goal.attempt)
		binary.LittleEndian.PutUint32(t[24:], seconds(a.expiry.TrimAfter))
		binary.LittleEndian.PutUint32(t[28:], seconds(a.expiry.DeleteAfter))
	}
	return t
}

func (t Token) key() kv.Key { return kv.Key{Space: Space, Name: string(t[:nameSize])} }

// A Settlement is what came of a program's wish to answer a request.
type Settlement uint8

// The settlements.
const (
	open         Settlement = iota // the answer may be written
	Settled                        // the key has an answer from the program, perhaps an earlier one
	StillRunning                   // its gateway may yet store an answer
	Closed                         // it has had an answer of its own, or has expired
)

// settle says what a record allows, and gives the write if that is open. The write is conditional
// on the record, so it loses to a gateway's answer that lands first. It carries the program's version,
// so a process that saw the work in an earlier generation of the store cannot vouch for it in this one.
//
// It stores the complement of the attempt. A gateway that was only slow then finds that the key
// is not its own, and tells its client Unknown rather than give it a second answer.
func (t Token) settle(r kv.Record, version uint64, answer []byte) (kv.Write, Settlement) {
	attempt := binary.LittleEndian.Uint64(t[16:])
	e, err := decodeEntry(r.Value)
	switch {
	case err == nil && e.attempt == ^attempt:
		return kv.Write{}, Settled
	case err != nil, e.attempt != attempt, e.state == released, e.state == settled && !e.unknown:
		return kv.Write{}, Closed
	case e.state == running && r.Age < time.Duration(e.number):
		return kv.Write{}, StillRunning
	}
	seconds := func(at int) time.Duration { return time.Duration(binary.LittleEndian.Uint32(t[at:])) * time.Second }
	w := kv.Write{Key: t.key(), If: r.Revision, Version: version, Expiry: kv.Expiry{TrimAfter: seconds(24), DeleteAfter: seconds(28)}}
	w.Value, w.Expiry.TrimTo = entry{
		state: settled, attempt: ^attempt, fingerprint: e.fingerprint, number: version, late: true, answer: answer,
	}.encode()
	return w, open
}
