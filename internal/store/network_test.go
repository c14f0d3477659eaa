package store_test

import (
	"net"
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

// A network carries connections through proxies, and can hold back what passes
// between two hosts. Each host has a loopback address of its own.
type network struct {
	mu      sync.Mutex
	changed sync.Cond
	blocked func(from, to string) bool
}

func newNetwork(t *testing.T) *network {
	n := new(network)
	n.changed.L = &n.mu
	t.Cleanup(func() { n.block(nil) })
	return n
}

func (n *network) block(rule func(from, to string) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.blocked = rule
	n.changed.Broadcast()
}

func (n *network) pass(from, to string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.blocked != nil && n.blocked(from, to) {
		n.changed.Wait()
	}
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func listen(t *testing.T, host string) net.Listener {
	t.Helper()
	listener := must.Have(net.Listen("tcp", host+":0"))(t)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// A filter sees each piece of one connection's traffic, and may end the connection.
type filter func(piece []byte, isReply bool) (keep bool)

// proxy listens on host and forwards to whatever target then returns.
func proxy(t *testing.T, host string, target func() string, newFilter func(from string) filter) string {
	listener := listen(t, host)
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", target())
			if err != nil {
				near.Close()
				continue
			}
			see := newFilter(hostOf(near.RemoteAddr().String()))
			go forward(far, near, see, false)
			go forward(near, far, see, true)
		}
	}()
	return listener.Addr().String()
}

func forward(to, from net.Conn, see filter, isReply bool) {
	defer to.Close()
	buf := make([]byte, 64<<10)
	for {
		n, err := from.Read(buf)
		if !see(buf[:n], isReply) || err != nil {
			return
		}
		if _, err := to.Write(buf[:n]); err != nil {
			return
		}
	}
}

// proxy returns an address on host that leads to target while the network allows.
func (n *network) proxy(t *testing.T, host string, target func() string) string {
	return proxy(t, host, target, func(from string) filter {
		return func(_ []byte, isReply bool) bool {
			if isReply {
				n.pass(host, from)
			} else {
				n.pass(from, host)
			}
			return true
		}
	})
}
