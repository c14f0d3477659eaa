package datagram

import "time"

const (
	// firstWindow is TCP's initial window, from RFC 6928.
	firstWindow = 14_600
	// leastWindow is two packets of an ordinary network.
	leastWindow = 2 * 1460
	// A window that has not been half used for restartAfter proves nothing about the path any more, as in RFC 7661.
	restartAfter = time.Second
)

// congestion limits the lane's unacknowledged bytes, as RFC 8085 section 3.1 asks. Like TCP's window, it starts
// small, doubles in each round trip until the first loss, halves at a loss, and then grows by a packet in each round trip.
type congestion struct {
	window, slowStartEnd int
	usedAt               time.Duration
}

func newCongestion() congestion { return congestion{window: firstWindow, slowStartEnd: mostWindow} }

// current returns the window.
func (c *congestion) current(now time.Duration) int {
	if now-c.usedAt > restartAfter {
		c.window = min(c.window, firstWindow)
	}
	return c.window
}

// sent is told of a batch that has brought the unacknowledged bytes to so many.
func (c *congestion) sent(unacknowledged int, now time.Duration) {
	if 2*unacknowledged >= c.window {
		c.usedAt = now
	}
}

// acknowledged is told that so many of the unacknowledged bytes have arrived.
func (c *congestion) acknowledged(bytes, of, packetSize int) {
	switch {
	case 2*of < c.window:
	case c.window < c.slowStartEnd:
		c.window = min(c.window+bytes, c.slowStartEnd)
	default:
		c.window = min(c.window+packetSize*bytes/c.window, mostWindow)
	}
}

func (c *congestion) lost() {
	c.window = max(c.window/2, leastWindow)
	c.slowStartEnd = c.window
}
