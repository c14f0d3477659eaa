//go:build !linux

package rawsock

import "time"

// Path returns zeros, which mean that nothing is known.
func (c *Conn) Path() (roundTrip time.Duration, segmentSize int) { return 0, 0 }

// HeedLoss does nothing, since only Linux runs BBR.
func (c *Conn) HeedLoss() {}

func delayAcknowledgements(uintptr) {}
