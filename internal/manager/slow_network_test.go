package manager_test

import (
	"context"
	"net"
	"sync"
	"time"
)

// A slowNetwork stands for one machine's network device, which takes a fixed time over each
// read and write, one at a time. On loopback a manager's packets cost it almost nothing.
type slowNetwork struct {
	net.Listener
	packet time.Duration

	mu        sync.Mutex
	busyUntil time.Time
}

func (n *slowNetwork) Accept() (net.Conn, error) {
	conn, err := n.Listener.Accept()
	return slowConn{conn, n}, err
}

func (n *slowNetwork) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	return slowConn{conn, n}, err
}

func (n *slowNetwork) takeTurn() {
	n.mu.Lock()
	wait := max(time.Until(n.busyUntil), 0)
	n.busyUntil = time.Now().Add(wait + n.packet)
	n.mu.Unlock()
	time.Sleep(wait)
}

type slowConn struct {
	net.Conn
	network *slowNetwork
}

func (c slowConn) Read(b []byte) (int, error) {
	defer c.network.takeTurn()
	return c.Conn.Read(b)
}

func (c slowConn) Write(b []byte) (int, error) {
	c.network.takeTurn()
	return c.Conn.Write(b)
}
