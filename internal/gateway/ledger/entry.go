package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/transport/field"
)

type state uint8

const (
	running  state = iota + 1 // an attempt has claimed the key
	released                  // a tombstone: that attempt ran nothing, and never will
	settled                   // that attempt is over
)

// A stored entry is a head, an extension and an answer. The head is the format, state,
// attempt, coarse digest and number. The extension is a mark, the exact digest, a count and
// so many followers. The store trims off what follows it when the answer's time is up.
//
// Gateways of v0.4.0 write no extension, and take all that follows the head for the answer.
// They must be able to replay it while members are upgraded, so the extension of an answer
// that they can read is the name of its first header, with a prefix that makes them drop it.
// Any other extension follows the head. They take that, and a trimmed answer, for no answer.
const (
	format     = 1
	digestSize = len(Digest{})
	headSize   = 1 + 1 + 8 + digestSize + 8

	// No answer begins with the mark, and no header that HTTP allows contains it.
	extensionMark   = 0
	extensionPrefix = "Placewell-"
	// answerFormat is the format of package relay that v0.4.0 reads.
	answerFormat = 1
	// answerUnknown is relay.Unknown, as the byte that follows the format.
	answerUnknown = 2
)

type entry struct {
	state       state
	attempt     uint64
	fingerprint Fingerprint
	// legacy is set if there is no extension, and so no exact digest.
	legacy bool
	// number is how many nanoseconds a running attempt may take, or the version
	// that ran one that is over.
	number uint64
	// followers are the requests, at most 255, to which a redirect may lead.
	followers []Digest
	answer    []byte
	// unknown says that the answer told the client Unknown. Only decodeEntry sets it, even after a trim.
	unknown bool
}

// encode also returns how many of the bytes outlive the answer.
func (e entry) encode() (b []byte, keySize int) {
	extensionSize := 1 + digestSize + 1 + len(e.followers)*digestSize
	const headerOverhead = len(extensionPrefix) + 4
	b = append(make([]byte, 0, headSize+headerOverhead+extensionSize+len(e.answer)), format, byte(e.state))
	b = append(binary.LittleEndian.AppendUint64(b, e.attempt), e.fingerprint.Coarse[:]...)
	b = binary.LittleEndian.AppendUint64(b, e.number)
	lead, names, rest, ok := splitAnswer(e.answer)
	if !ok {
		b = e.appendExtension(b)
		return append(b, e.answer...), len(b)
	}
	b = field.AppendUints(append(b, lead...), names+1, uint64(len(extensionPrefix)+extensionSize))
	b = e.appendExtension(append(b, extensionPrefix...))
	const values = 0
	return append(append(b, values), rest.Rest()...), len(b)
}

func (e entry) appendExtension(b []byte) []byte {
	b = append(append(append(b, extensionMark), e.fingerprint.Exact[:]...), byte(len(e.followers)))
	for _, follower := range e.followers {
		b = append(b, follower[:]...)
	}
	return b
}

// splitAnswer cuts an answer around the number of names in its header, which follows
// its format, outcome, flags and status.
func splitAnswer(answer []byte) (lead []byte, names uint64, rest field.Reader, ok bool) {
	rest = field.Read(answer)
	version, _, _, _ := rest.Uint(), rest.Uint(), rest.Uint(), rest.Uint()
	lead = answer[:len(answer)-rest.Left()]
	names = uint64(rest.Int(MaxAnswer))
	// A number that is spelled with spare bytes would not come back as it was.
	var room [binary.MaxVarintLen64]byte
	shortest := binary.PutUvarint(room[:], names) == len(answer)-len(lead)-rest.Left()
	return lead, names, rest, version == answerFormat && !rest.Failed() && shortest
}

var errUnreadable = errors.New("the ledger's entry is in no format that this build reads")

func decodeEntry(b []byte) (e entry, err error) {
	if len(b) < headSize || b[0] != format || state(b[1]) < running || state(b[1]) > settled {
		return entry{}, errUnreadable
	}
	e = entry{
		state:       state(b[1]),
		attempt:     binary.LittleEndian.Uint64(b[2:]),
		fingerprint: Fingerprint{Coarse: Digest(b[10:])},
		number:      binary.LittleEndian.Uint64(b[headSize-8:]),
		answer:      b[headSize:],
	}
	lead, names, rest, ok := splitAnswer(e.answer)
	extension, prefixed := bytes.CutPrefix(rest.Bytes(), []byte(extensionPrefix))
	switch {
	case isExtension(e.answer):
		e.answer, err = e.readExtension(e.answer)
	case ok && names > 0 && prefixed && isExtension(extension):
		_, err = e.readExtension(extension)
		e.unknown = lead[1] == answerUnknown
		if e.answer = nil; rest.More() { // it has not been trimmed
			e.answer = slices.Concat(lead, field.AppendUints(nil, names-1), rest.Rest()[1:])
		}
	default:
		e.legacy = true
	}
	if err != nil {
		return entry{}, err
	}
	return e, nil
}

func isExtension(b []byte) bool { return len(b) > 0 && b[0] == extensionMark }

// readExtension returns what follows the extension with which b begins.
func (e *entry) readExtension(b []byte) ([]byte, error) {
	const countAt = 1 + digestSize
	if len(b) <= countAt || len(b[countAt+1:]) < int(b[countAt])*digestSize {
		return nil, errUnreadable
	}
	e.fingerprint.Exact = Digest(b[1:])
	end := countAt + 1 + int(b[countAt])*digestSize
	for follower := range slices.Chunk(b[countAt+1:end], digestSize) {
		e.followers = append(e.followers, Digest(follower))
	}
	return b[end:], nil
}
