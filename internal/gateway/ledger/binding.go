package ledger

import (
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

// Builds that name callers by different headers cannot recognise each other's callers. So a key belongs to
// the header under which it was first used, and runs under no other. One record decides that, Key("", key).
// A build without such a header stores its request there. Any other stores a binding there, which
// outlives the records of all the callers that share it, and which a claim reads as Unknown.
//
// A request that is refused must leave its key free under every header. So the first attempt only reserves
// the key, and may release it again. Any other makes the binding final before it relies on it.

// Scope says whose a key is.
type Scope uint8

// The scopes.
const (
	OwnCallers   Scope = iota // each caller of the given header has its own record, CallerKey
	OtherCallers              // it is bound to another header
	NoCallers                 // Key("", key) holds a request
)

// CallerKey names a caller's record of a key that is bound. The caller may be "".
func CallerKey(caller, key string) kv.Key {
	if caller == "" {
		return anonymous(Key("", key))
	}
	return Key(caller, key)
}

func anonymous(binding kv.Key) kv.Key {
	sum := digest(binding.Name, "", "anonymous") // Key hashes only two parts
	return kv.Key{Space: Space, Name: string(sum[:16])}
}

// Longest is how long a key can be kept from its claim, by a request that ends within
// timeout. A program may settle it just before it expires, which keeps it as long again.
func (r Retention) Longest(timeout time.Duration) time.Duration {
	limit := timeout + storeRetryTimeout
	return min(2*(limit+max(r.withDefaults().Keys, 2*limit)), kv.MaxExpiry)
}

// newBinding starts an attempt to bind a key to a header, for at least as long as is needed.
func newBinding(key kv.Key, header string, id uint64, needed time.Duration) *Attempt {
	life := min(needed+needed/64, kv.MaxExpiry) // The excess spares the key's next callers a write.
	return &Attempt{
		key: key, expiry: kv.Expiry{DeleteAfter: life}, needed: needed,
		goal: entry{state: reserved, attempt: id, fingerprint: NewFingerprint(nil, header), number: uint64(life)},
	}
}

func (v Verdict) scope(header string) Scope {
	switch {
	case v.Standing == Free:
		return OwnCallers
	case !v.found.state.binds():
		return NoCallers
	case v.found.fingerprint != NewFingerprint(nil, header):
		return OtherCallers
	}
	return OwnCallers
}

// rebind has an attempt to bind replace the binding of its own header that it has found, if that could
// be released or has too little time left. It reports whether it must, and never shortens the binding.
func (a *Attempt) rebind() bool {
	found := a.verdict.found
	left := time.Duration(found.number) - a.verdict.age
	ours := found.state.binds() && a.goal.state.binds() && found.fingerprint == a.goal.fingerprint
	if !ours || found.state == bound && left >= a.needed {
		return false
	}
	a.expiry.DeleteAfter = max(a.expiry.DeleteAfter, left)
	a.goal.state, a.goal.number = bound, uint64(a.expiry.DeleteAfter)
	return true
}
