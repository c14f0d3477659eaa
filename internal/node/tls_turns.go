package node

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// Handshakes may take usualTLSShare of each core's time, which lets the node read its sockets in between, and tightTLSShare in an overload.
	usualTLSShare, tightTLSShare = 0.8, 0.2
	// A busy node is slow to pass a turn on. With fewer than turnsPerCore, a pool of clients would wait seconds for its connections.
	turnsPerCore = 8
	// Rests are saved up to leastRest, since a timer cannot keep to less.
	leastRest = time.Millisecond
	// A turn counts for at most longestWork, since the rest was a stall. It ends by itself after longestTurn.
	longestWork, longestTurn = 5 * time.Millisecond, 100 * time.Millisecond
	// It is no passing burst if connections still come when crowdPerCore have waited for crowdTime.
	crowdPerCore, crowdTime = 512, 150 * time.Millisecond
	// waitersPerCore bounds their memory. In an overload none waits longer than tightWait, by when
	// its request has found another connection. They would otherwise prolong the overload.
	waitersPerCore, tightWait = 2048, time.Second
)

var (
	errTooManyHandshakes = errors.New("too many TLS handshakes are waiting")
	errClientLeft        = errors.New("the client left while its TLS handshake waited")
)

// tlsTurns keeps TLS handshakes from taking the CPU that open connections need.
//
// A client whose connections are all busy opens another for each request, and a handshake can cost more than a request.
// Done as they come, handshakes would delay the answers that end the dialling, and each would finish after its client had left.
// So only a few run on each core at a time, the newest first, with rests in between.
type tlsTurns struct {
	cores int
	// tight reports whether the gateway is refusing requests for want of CPU.
	tight func() bool

	mu          sync.Mutex
	free        int           // turns; it is 0 while any handshake waits
	waiters     []tlsWaiter   // oldest first
	owed        time.Duration // rest
	uncrowdedAt time.Time
}

func newTLSTurns(cores int, tight func() bool) *tlsTurns {
	return &tlsTurns{cores: cores, free: cores * turnsPerCore, tight: tight}
}

type tlsWaiter struct {
	turn  chan error
	since time.Time
}

// listen is tls.NewListener with handshakes that take turns.
func (t *tlsTurns) listen(inner net.Listener, config *tls.Config) net.Listener {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*turnConn).awaitTurn()
	}
	return tls.NewListener(turnListener{inner, t}, config)
}

// take returns with a turn, which must be given back, or with an error.
func (t *tlsTurns) take() (waited bool, err error) {
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
		return false, nil
	}
	if len(t.waiters) == t.cores*waitersPerCore {
		t.dropOldest()
	}
	turn := make(chan error, 1)
	t.waiters = append(t.waiters, tlsWaiter{turn, time.Now()})
	if len(t.waiters) <= t.cores*crowdPerCore {
		t.uncrowdedAt = time.Now()
	}
	t.mu.Unlock()
	return true, <-turn
}

// giveBack ends a turn that took that long.
func (t *tlsTurns) giveBack(took time.Duration) {
	if rest := t.restAfter(min(took, longestWork), t.tight()); rest > 0 {
		time.AfterFunc(rest, t.pass)
	} else {
		t.pass()
	}
}

func (t *tlsTurns) restAfter(work time.Duration, tight bool) (rest time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	share := usualTLSShare
	if tight {
		share = tightTLSShare
		for len(t.waiters) > 0 && time.Since(t.waiters[0].since) > tightWait {
			t.dropOldest()
		}
	}
	t.owed += time.Duration(float64(work) * (turnsPerCore/share - 1))
	if t.owed >= leastRest {
		rest, t.owed = t.owed, 0
	}
	return rest
}

// dropOldest is called with mu held.
func (t *tlsTurns) dropOldest() {
	t.waiters[0].turn <- errTooManyHandshakes
	t.waiters = t.waiters[1:]
}

func (t *tlsTurns) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	newest := len(t.waiters) - 1
	if newest < 0 {
		t.free++
		return
	}
	t.waiters[newest].turn <- nil
	t.waiters = t.waiters[:newest]
}

// crowded reports whether far more handshakes wait than can soon be done.
func (t *tlsTurns) crowded() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.waiters) > t.cores*crowdPerCore && time.Since(t.uncrowdedAt) > crowdTime
}

type turnListener struct {
	net.Listener
	turns *tlsTurns
}

func (l turnListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &turnConn{Conn: conn, turns: l.turns}, nil
}

// turnConn lies under a TLS connection. Its turn lasts from when the client's hello has been read until
// the reply or an alert is written. That covers the costly work, and no wait that a client could prolong.
type turnConn struct {
	net.Conn
	turns *tlsTurns
	// expiry is nil unless it has a turn.
	expiry *time.Timer
	began  time.Time
}

func (c *turnConn) awaitTurn() error {
	waited, err := c.turns.take()
	if err != nil {
		return err
	}
	if waited && hungUp(c.Conn) {
		c.turns.pass()
		return errClientLeft
	}
	c.began = time.Now()
	c.expiry = time.AfterFunc(longestTurn, c.turns.pass)
	return nil
}

func (c *turnConn) Write(p []byte) (int, error) {
	if c.expiry != nil && c.expiry.Stop() {
		c.turns.giveBack(time.Since(c.began))
	}
	c.expiry = nil
	return c.Conn.Write(p)
}

// NetConn lets the gateway find the socket.
func (c *turnConn) NetConn() net.Conn { return c.Conn }
