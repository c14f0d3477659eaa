package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/placewell/placewell/internal/store/kv"
)

// Space is the ledger's part of the store. No table can have this name.
const Space = "~ledger"

// Key names the record of an idempotency key. Scope is the caller's identity, or
// empty if all callers share their keys.
func Key(scope, key string) kv.Key {
	sum := digest(scope, key)
	return kv.Key{Space: Space, Name: string(sum[:16])}
}

// Digest stands for a request. Clients never see one, so each guess at a match costs them a request.
type Digest [12]byte

// Fingerprint covers all that a retry must repeat.
type Fingerprint Digest

// callerAt is where the part of a fingerprint begins that depends on credentials alone.
const callerAt = 8

// NewFingerprint covers a body, and whatever else a retry must repeat.
func NewFingerprint(body []byte, parts ...string) Fingerprint {
	return Fingerprint(SumOf(body).Digest(parts...))
}

// BodySum stands for a body, which is then hashed once for any number of digests.
// The zero value is an empty body.
type BodySum [sha256.Size]byte

// SumOf hashes a body.
func SumOf(body []byte) BodySum {
	if len(body) == 0 {
		return BodySum{}
	}
	return sha256.Sum256(body)
}

// Digest covers the body that b stands for, and the parts.
func (b BodySum) Digest(parts ...string) Digest {
	sum := digest(parts...)
	if b != (BodySum{}) {
		sum = sumOfPair(sum[:], b[:])
	}
	return Digest(sum[:])
}

// From returns the fingerprint of d's request when it is sent with these credentials.
// Its end depends only on them, so that a mismatch can be put down to one or the other.
func (d Digest) From(credentials ...string) Fingerprint {
	caller := digest(credentials...)
	sum := sumOfPair(d[:], caller[:])
	copy(sum[callerAt:], caller[:])
	return Fingerprint(sum[:])
}

func sumOfPair(first, second []byte) [sha256.Size]byte {
	return sha256.Sum256(append(append(make([]byte, 0, 2*sha256.Size), first...), second...))
}

func digest(parts ...string) [sha256.Size]byte {
	b := make([]byte, 0, 256)
	for _, part := range parts {
		b = append(binary.AppendUvarint(b, uint64(len(part))), part...)
	}
	return sha256.Sum256(b)
}
