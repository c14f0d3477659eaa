package ledger

import (
	"bytes"
	"slices"

	"github.com/placewell/placewell/internal/base/field"
)

// In format 1, the fingerprint's place in the head holds a coarser one, or zero if v0.6.0 wrote it. What follows the head is one of these:
//
//   - An extension, and then any answer. An extension is a zero byte, the fingerprint and
//     the links. v0.6.0 stored these for programs of v0.5.0.
//   - An answer that has the extension in the name of its first header. v0.5.0 stored these.
//   - Only an answer, if any. v0.4.0 stored these, and they do not say who the caller was.

// decodeFormat1 is given what follows the head.
func (e *entry) decodeFormat1(b []byte) (err error) {
	e.fromV05 = e.fingerprint != Fingerprint{}
	if isExtension(b) {
		e.answer, err = e.readExtension(b)
		return err
	}
	in := field.Read(b)
	_, _, _, _ = in.Uint(), in.Uint(), in.Uint(), in.Uint() // an answer's format, outcome, flags and status
	lead := b[:len(b)-in.Left()]
	names := in.Uint()
	extension, prefixed := bytes.CutPrefix(in.Bytes(), []byte("Placewell-"))
	if in.Failed() || names == 0 || !prefixed || !isExtension(extension) {
		e.ownerless, e.answer = true, b
		return nil
	}
	e.unknown = tellsUnknown(lead)
	if in.More() { // The answer has not been trimmed. Its next byte counts the values of that header.
		e.answer = slices.Concat(lead, field.AppendUints(nil, names-1), in.Rest()[1:])
	}
	_, err = e.readExtension(extension)
	return err
}

// isExtension cannot be true of an answer, or of a header's name that HTTP allows.
func isExtension(b []byte) bool { return len(b) > digestSize && b[0] == 0 }

// readExtension returns what follows the extension with which b begins.
func (e *entry) readExtension(b []byte) ([]byte, error) {
	e.fingerprint = Fingerprint(b[1:])
	return e.readLinks(b[1+digestSize:])
}
