package ledger

import (
	"encoding/binary"
	"errors"
	"slices"
)

type state uint8

const (
	running  state = iota + 1 // an attempt has claimed the key
	released                  // a tombstone: that attempt ran nothing, and never will
	settled                   // that attempt is over
	bound                     // the key belongs to the callers of the header that the fingerprint covers
	reserved                  // it is bound, but only for the attempt that wrote this, which may release it
)

func (s state) binds() bool { return s == bound || s == reserved }

// A format is the first byte of a stored entry. A reader takes one that it does not know to mean that the request
// may have run, so it neither replays nor runs it. Programs read entries too, when they settle them.
const (
	// format1 is only read. It is described in format1.go.
	format1 = 1
	// currentFormat is the format, the state, the attempt, the fingerprint, the number, a byte
	// for unknown or late, a count and so many links. The answer follows, until the store trims it off.
	currentFormat = 2
)

const (
	digestSize = len(Digest{})
	// headSize covers the fields up to the number, which lie at the same places in every format.
	headSize = 1 + 1 + 8 + digestSize + 8
)

const markUnknown, markLate = 1, 2

type entry struct {
	state       state
	attempt     uint64
	fingerprint Fingerprint
	// number is how many nanoseconds a running attempt may take, or the version
	// that ran one that is over. In a binding it is how many nanoseconds that lasts.
	number uint64
	// unknown says that the client was told Unknown, so the program may still settle the key.
	unknown bool
	// late says that SettleLater gave the answer.
	late bool
	// links are the digests, at most 255, that were stored with a redirect.
	links  []Digest
	answer []byte
	// fromV05 is set if a gateway of v0.5.0 or earlier stored the entry. It is never written.
	fromV05 bool
	// ownerless is set if the entry does not say who its caller was. It is never written.
	ownerless bool
}

// encode also returns how many of the bytes outlive the answer.
func (e entry) encode() (b []byte, keySize int) {
	var mark byte
	if e.unknown {
		mark = markUnknown
	} else if e.late {
		mark = markLate
	}
	b = make([]byte, 0, headSize+2+len(e.links)*digestSize+len(e.answer))
	b = binary.LittleEndian.AppendUint64(append(b, currentFormat, byte(e.state)), e.attempt)
	b = binary.LittleEndian.AppendUint64(append(b, e.fingerprint[:]...), e.number)
	b = append(b, mark, byte(len(e.links)))
	for _, link := range e.links {
		b = append(b, link[:]...)
	}
	return append(b, e.answer...), len(b)
}

var errUnreadable = errors.New("the ledger's entry is in no format that this build reads")

func decodeEntry(b []byte) (e entry, err error) {
	if len(b) < headSize || state(b[1]) < running || state(b[1]) > reserved {
		return entry{}, errUnreadable
	}
	e = entry{
		state:       state(b[1]),
		attempt:     binary.LittleEndian.Uint64(b[2:]),
		fingerprint: Fingerprint(b[10:]),
		number:      binary.LittleEndian.Uint64(b[headSize-8:]),
	}
	switch rest := b[headSize:]; {
	case b[0] == format1:
		err = e.decodeFormat1(rest)
	case b[0] == currentFormat && len(rest) > 0:
		e.unknown, e.late = rest[0] == markUnknown, rest[0] == markLate
		e.answer, err = e.readLinks(rest[1:])
	default:
		err = errUnreadable
	}
	if err != nil {
		return entry{}, err
	}
	return e, nil
}

// readLinks returns what follows the links with which b begins.
func (e *entry) readLinks(b []byte) ([]byte, error) {
	if len(b) == 0 || len(b[1:]) < int(b[0])*digestSize {
		return nil, errUnreadable
	}
	end := 1 + int(b[0])*digestSize
	for link := range slices.Chunk(b[1:end], digestSize) {
		e.links = append(e.links, Digest(link))
	}
	return b[end:], nil
}

// tellsUnknown reports whether an answer, as package relay encodes it, has the outcome Unknown.
func tellsUnknown(answer []byte) bool {
	const relayUnknown = 2
	return len(answer) > 1 && answer[1] == relayUnknown
}
