package ledger

import (
	"encoding/binary"
	"errors"
	"slices"
)

type state uint8

const (
	running    state = iota + 1 // an attempt has claimed the key
	released                    // a tombstone: that attempt ran nothing, and never will
	settled                     // that attempt is over
	redirected                  // it is over, and another request may follow it under the key
)

// A stored entry is its format, state, attempt, fingerprint and number; if it is
// redirected, a count and so many fingerprints; and then the answer. The store
// trims the answer off when its time is up.
//
// Format 1 has the same layout, but its fingerprints cover only some headers. A
// gateway that knows no other format takes format 2 for a request that may have
// run, so it neither runs it again nor replays it.
const (
	legacyFormat = 1
	format       = 2

	fingerprintSize = len(Fingerprint{})
	headSize        = 1 + 1 + 8 + fingerprintSize + 8
)

type entry struct {
	format      byte
	state       state
	attempt     uint64
	fingerprint Fingerprint
	// number is how many nanoseconds a running attempt may take, or the version
	// that ran one that is over.
	number uint64
	// followers are the requests, at most 255, to which a redirect may lead.
	followers []Fingerprint
	answer    []byte
}

// keySize is how much of the encoded entry outlives the answer.
func (e entry) keySize() int {
	if e.state != redirected {
		return headSize
	}
	return headSize + 1 + len(e.followers)*fingerprintSize
}

func (e entry) encode() []byte {
	b := append(make([]byte, 0, e.keySize()+len(e.answer)), e.format, byte(e.state))
	b = append(binary.LittleEndian.AppendUint64(b, e.attempt), e.fingerprint[:]...)
	if b = binary.LittleEndian.AppendUint64(b, e.number); e.state == redirected {
		b = append(b, byte(len(e.followers)))
		for _, follower := range e.followers {
			b = append(b, follower[:]...)
		}
	}
	return append(b, e.answer...)
}

var errUnreadable = errors.New("the ledger's entry is in no format that this build reads")

func decodeEntry(b []byte) (entry, error) {
	if len(b) < headSize || b[0] < legacyFormat || b[0] > format || state(b[1]) < running || state(b[1]) > redirected {
		return entry{}, errUnreadable
	}
	e := entry{
		format:      b[0],
		state:       state(b[1]),
		attempt:     binary.LittleEndian.Uint64(b[2:]),
		fingerprint: Fingerprint(b[10:]),
		number:      binary.LittleEndian.Uint64(b[headSize-8:]),
	}
	if rest := b[headSize:]; e.state == redirected {
		if len(rest) == 0 || len(rest[1:]) < int(rest[0])*fingerprintSize {
			return entry{}, errUnreadable
		}
		for follower := range slices.Chunk(rest[1:][:int(rest[0])*fingerprintSize], fingerprintSize) {
			e.followers = append(e.followers, Fingerprint(follower))
		}
	}
	e.answer = b[e.keySize():]
	return e, nil
}
