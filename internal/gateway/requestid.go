package gateway

import (
	"fmt"
	"math/rand/v2"
	"net/http"

	"github.com/placewell/placewell/internal/transport/buffer"
)

const (
	// RequestIDHeader names a request in its response, its logs and the records of its failure.
	// A client may send it too. Like every header of the gateway's, it is in no fingerprint.
	RequestIDHeader = headerPrefix + "Request-Id"
	// proxyIDHeader is where proxies put an ID of their own.
	proxyIDHeader = "X-Request-Id"
	maxRequestID  = 128
)

var errBadRequestID = rejection(http.StatusBadRequest,
	fmt.Sprintf("bad %s: it must have 1 to %d letters, digits or any of -_.:/+=", RequestIDHeader, maxRequestID))

// name gives the request its caller's ID, or else a random one. It reports false if the caller
// chose a bad one. A proxy's was not meant for the gateway, so a bad one is only passed over.
func (q *request) name() (ok bool) {
	chosen := q.header.Values(RequestIDHeader)
	isChosen := chosen != nil
	if !isChosen {
		chosen = q.header.Values(proxyIDHeader)
	}
	if len(chosen) == 1 && ValidRequestID(chosen[0]) {
		q.id[0] = chosen[0]
		return true
	}
	var digits [16]byte
	random := rand.Uint64()
	for i := range digits {
		digits[i] = "0123456789abcdef"[random>>(4*i)&15]
	}
	q.id[0] = buffer.Text(digits[:])
	return !isChosen
}

// ValidRequestID reports whether text may be an ID. One needs no quoting in a log or a shell.
func ValidRequestID(text string) bool {
	for i := range len(text) {
		if !inRequestID[text[i]] {
			return false
		}
	}
	return text != "" && len(text) <= maxRequestID
}

var inRequestID = func() (set [256]bool) {
	for _, c := range "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.:/+=" {
		set[c] = true
	}
	return set
}()
