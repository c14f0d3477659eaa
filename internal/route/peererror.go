package route

import "errors"

// peerError adds to an error the machine that was tried. Its text stays the same, since a
// program may pass that on to its clients.
type peerError struct {
	error
	machine string
}

func (e *peerError) Unwrap() error { return e.error }

// MachineOf returns the machine whose refusal or silence made Do fail, or "".
func MachineOf(err error) string {
	if e, ok := errors.AsType[*peerError](err); ok {
		return e.machine
	}
	return ""
}
