package rpc

import (
	"errors"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/pki"
)

// The statuses of a reply. Unless it is statusOK, the payload is an error's text.
const (
	statusOK uint16 = iota
	statusFailed
	statusRefused
	statusUnknown
	statusRevoked // only for a greeting
)

// Error is an error that the other end returned. It keeps the text, and whether
// it matched outcome.ErrRefused or outcome.ErrUnknown.
type Error struct {
	Text   string
	status uint16
}

func (e *Error) Error() string { return e.Text }

// Is matches the error's outcome.
func (e *Error) Is(target error) bool {
	return e.status == statusRefused && target == outcome.ErrRefused ||
		e.status == statusUnknown && target == outcome.ErrUnknown ||
		e.status == statusRevoked && target == pki.ErrRevoked
}

// errorFrame returns the reply that ends call id with err.
func errorFrame(id uint32, err error) (header, []byte) {
	h := header{kind: kindReply, id: id, op: statusFailed}
	switch {
	case errors.Is(err, outcome.ErrUnknown):
		h.op = statusUnknown
	case errors.Is(err, outcome.ErrRefused):
		h.op = statusRefused
	}
	text := err.Error()
	return h, []byte(text[:min(len(text), maxPayload)])
}
