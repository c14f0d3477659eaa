package relay

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/placewell/placewell/internal/base/field"
)

// The response of an Atomic route is true only once its transaction has been decided. So the whole of it is
// held back, however the handler flushes, and the reply has the Exchange's Decision as a suffix.

var (
	errAtomicTooLong = fmt.Errorf("the body of an Atomic route's response may have %d KiB", MaxBuffered>>10)
	errAtomicUpgrade = fmt.Errorf("%w: an Atomic route cannot take over its connection", http.ErrNotSupported)
)

// Atomic reports whether the gateway knows that the route is Atomic.
func (x *Exchange) Atomic() bool { return x.request.atomic }

// Transaction returns the bytes of Request.Transaction.
func (x *Exchange) Transaction() string { return x.request.transaction }

// Status returns the status that the client is to get, or 0 if that is not yet fixed.
func (x *Exchange) Status() int {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.status
}

func (x *Exchange) appendDecision(reply []byte) []byte {
	if x.request.transaction == "" {
		return reply
	}
	return field.EndSuffix(append(reply, x.Decision...), len(reply))
}

func (r *Reply) cutDecision() error {
	var ok bool
	r.Encoded, r.Decision, ok = field.CutSuffix(r.Encoded)
	if !ok {
		return errors.New("malformed decision")
	}
	return nil
}
