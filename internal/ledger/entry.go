package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/kv"
)

// Space is the ledger's part of the store. No table can have this name.
const Space = "~ledger"

// Key names the record of an idempotency key. Scope is the caller's identity, or
// empty if all callers share their keys.
func Key(scope, key string) kv.Key {
	sum := digest(scope, key)
	return kv.Key{Space: Space, Name: string(sum[:16])}
}

// Fingerprint tells a retry from another request with the same key.
type Fingerprint [12]byte

// NewFingerprint covers a body, and whatever else a retry must repeat.
func NewFingerprint(body []byte, parts ...string) Fingerprint {
	sum := digest(parts...)
	if len(body) > 0 {
		bodySum := sha256.Sum256(body)
		sum = sha256.Sum256(append(sum[:], bodySum[:]...))
	}
	return Fingerprint(sum[:])
}

func digest(parts ...string) [sha256.Size]byte {
	b := make([]byte, 0, 512)
	for _, part := range parts {
		b = append(binary.AppendUvarint(b, uint64(len(part))), part...)
	}
	return sha256.Sum256(b)
}

type state uint8

const (
	running  state = iota + 1 // an attempt has claimed the key
	released                  // a tombstone: that attempt ran nothing, and never will
	settled                   // that attempt is over
)

// A stored entry is its format, state, attempt, fingerprint and number, and then
// the answer. The store trims it to headSize when the answer's time is up.
const (
	format   = 1
	headSize = 1 + 1 + 8 + len(Fingerprint{}) + 8
)

type entry struct {
	state       state
	attempt     uint64
	fingerprint Fingerprint
	// number is how many nanoseconds a running attempt may take, or the version
	// that ran a settled one.
	number uint64
	answer []byte
}

func (e entry) encode() []byte {
	b := append(make([]byte, 0, headSize+len(e.answer)), format, byte(e.state))
	b = append(binary.LittleEndian.AppendUint64(b, e.attempt), e.fingerprint[:]...)
	return append(binary.LittleEndian.AppendUint64(b, e.number), e.answer...)
}

func decodeEntry(b []byte) (entry, error) {
	if len(b) < headSize || b[0] != format || state(b[1]) < running || state(b[1]) > settled {
		return entry{}, fmt.Errorf("the ledger's entry is not in format %d", format)
	}
	return entry{
		state:       state(b[1]),
		attempt:     binary.LittleEndian.Uint64(b[2:]),
		fingerprint: Fingerprint(b[10:]),
		number:      binary.LittleEndian.Uint64(b[headSize-8:]),
		answer:      b[headSize:],
	}, nil
}

// Standing is what is known of a key.
type Standing uint8

// The standings.
const (
	Free     Standing = iota // nothing has run under it
	Claimed                  // this attempt has it, and may run the request
	Running                  // another attempt has it
	Answered                 // the request is over, and here is its answer
	Unknown                  // the request may have run, and no answer is kept
	Mismatch                 // it belongs to another request, or other credentials
)

// Verdict is what an attempt learns about its key.
type Verdict struct {
	Standing Standing
	// Version ran the request, if that is known. Answer is what Settle was given.
	Version uint64
	Answer  []byte
}

// judge says what a record means for a request that did not write it.
func judge(r kv.Record, fingerprint Fingerprint) Verdict {
	e, err := decodeEntry(r.Value)
	switch {
	case r.Revision == 0 || e.state == released:
		return Verdict{Standing: Free}
	case err != nil:
		return Verdict{Standing: Unknown}
	case e.fingerprint != fingerprint:
		return Verdict{Standing: Mismatch}
	case e.state == running && r.Age < time.Duration(e.number):
		return Verdict{Standing: Running}
	case e.state == running:
		return Verdict{Standing: Unknown}
	case len(e.answer) == 0:
		return Verdict{Standing: Unknown, Version: e.number}
	}
	return Verdict{Standing: Answered, Version: e.number, Answer: e.answer}
}
