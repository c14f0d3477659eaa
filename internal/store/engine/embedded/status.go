package embedded

import "github.com/placewell/placewell/internal/replica"

// Status returns the state of this server's replica.
func (e *Engine) Status() replica.Status {
	status, _ := e.group.Status()
	return status
}

// Resign has this server hand over the lead, and reports whether another can take it.
func (e *Engine) Resign() bool { return e.group.Resign() }

// HandOver has this server hand over the lead to the one at address, or refuses.
func (e *Engine) HandOver(address string) error { return e.group.HandOver(address) }

// Avoid has a leader commit through other followers than these for a few seconds, if it can.
func (e *Engine) Avoid(addresses []string) error { return e.group.Avoid(addresses) }
