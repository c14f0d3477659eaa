package ledger

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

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

	found entry
	age   time.Duration
}

// judge says what a record means for a request that did not write it.
func judge(r kv.Record, fingerprint Fingerprint) Verdict {
	e, err := decodeEntry(r.Value)
	switch {
	case r.Revision == 0 || e.state == released:
		return Verdict{Standing: Free}
	case err != nil:
		return Verdict{Standing: Unknown}
	}
	return Verdict{found: e, age: r.Age}.For(fingerprint)
}

// For returns what a request with another fingerprint would have been told. The key
// must not have been Free or Claimed.
func (v Verdict) For(fingerprint Fingerprint) Verdict {
	switch e := v.found; {
	case e.state == 0 || e.state.binds() || e.ownerless: // no request can prove that it is this one's retry
		return Verdict{Standing: Unknown, found: e, age: v.age}
	case e.fingerprint != fingerprint:
		return Verdict{Standing: Mismatch, found: e, age: v.age}
	}
	return v.ForOwner()
}

// ForOwner returns what is known of the request that used the key. It is not for a client.
func (v Verdict) ForOwner() Verdict {
	e := v.found
	v = Verdict{Standing: Unknown, found: e, age: v.age}
	switch {
	case e.state == running && v.age < time.Duration(e.number):
		v.Standing = Running
	case e.state != settled:
	case len(e.answer) == 0:
		v.Version = e.number
	default:
		v.Standing, v.Version, v.Answer = Answered, e.number, e.answer
	}
	return v
}

// SameCaller reports whether the key is known to have been used with the credentials
// of fingerprint. It is for wording a mismatch, and too weak to guard an answer.
func (v Verdict) SameCaller(fingerprint Fingerprint) bool {
	return bytes.Equal(v.found.fingerprint[callerAt:], fingerprint[callerAt:])
}

// Ownerless reports whether the key was stored by v0.4.0, so that no request can prove that it is its retry.
func (v Verdict) Ownerless() bool { return v.found.ownerless }

// StoredByV05 reports whether a gateway of v0.5.0 or earlier made the key's fingerprint.
func (v Verdict) StoredByV05() bool { return v.found.fromV05 }

// Redirected reports whether Settle was given links.
func (v Verdict) Redirected() bool { return len(v.found.links) > 0 }

// HasLink reports whether Settle was given this link.
func (v Verdict) HasLink(link Digest) bool { return slices.Contains(v.found.links, link) }

// Next names the record of the hop that follows a redirect, given the key that v is about.
// It depends on the attempt, so a key that expires and is used again starts a new chain.
func (v Verdict) Next(key kv.Key) kv.Key {
	sum := digest(key.Name, strconv.FormatUint(v.found.attempt, 10), "next") // Key hashes only two parts
	return kv.Key{Space: Space, Name: string(sum[:16])}
}
