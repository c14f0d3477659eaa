//go:build !linux

package rawsock

import "time"

// SpareAcknowledgements does nothing, since it relies on how Linux behaves.
func (c *Conn) SpareAcknowledgements() {}

// LeastRoundTrip returns 0, which means that it is not known.
func (c *Conn) LeastRoundTrip() time.Duration { return 0 }

func delayAcknowledgements(uintptr) {}
