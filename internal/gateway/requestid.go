package gateway

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/http"
	"unsafe"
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

// requestID has room for an ID and its header's values, so that naming a request allocates nothing.
type requestID struct {
	values [1]string
	drawn  [16]byte // never changes once values refers to it
}

func (id *requestID) String() string { return id.values[0] }

// name gives the request its caller's ID, or else a random one. It reports false if the caller
// chose a bad one. A proxy's was not meant for the gateway, so a bad one is only passed over.
func (q *request) name() (ok bool) {
	id := &q.id
	chosen, isChosen := q.r.Header[RequestIDHeader]
	if !isChosen {
		chosen = q.r.Header[proxyIDHeader]
	}
	if ok = len(chosen) == 1 && ValidRequestID(chosen[0]); ok {
		id.values[0] = chosen[0]
	} else {
		var random [8]byte
		binary.LittleEndian.PutUint64(random[:], rand.Uint64())
		hex.Encode(id.drawn[:], random[:])
		id.values[0] = unsafe.String(&id.drawn[0], len(id.drawn))
	}
	q.w.Header()[RequestIDHeader] = id.values[:]
	return ok || !isChosen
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
