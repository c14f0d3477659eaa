package rpc

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/rawsock"
)

const (
	// freshWait is how long a dial waits for a lookup when it could use the last one's answer.
	freshWait = 50 * time.Millisecond
	// attemptDelay is the head start that each of a host's addresses has over the next, as in RFC 8305.
	attemptDelay = 250 * time.Millisecond
)

// A nameCache keeps slow name servers out of dials. Every dial starts a lookup, which goes on when the
// dial gives up, and a dial that would have to wait uses the last answer instead, as in RFC 8767.
// An answer that is out of date is safe, since a connection proves whom it reached.
type nameCache struct {
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu    sync.Mutex
	hosts map[string]*host
}

// A host is what is known of one name. The cache's mutex guards it.
type host struct {
	addresses []netip.Addr
	err       error         // of the last lookup
	looking   chan struct{} // is closed when the lookup under way ends, or is nil
}

// names serves the whole process, since its dialers have the same name servers.
var names = &nameCache{lookUp: net.DefaultResolver.LookupNetIP}

// LookUp returns once the hosts of the addresses have each been looked up once, or ctx ends. It is for
// a caller whose own time limit is too short for a slow name server. Dials report the errors.
func (d *Dialer) LookUp(ctx context.Context, addresses ...string) {
	var looking sync.WaitGroup
	for _, address := range addresses {
		if name, _, err := net.SplitHostPort(address); err == nil && d.Network == nil && !names.knows(name) {
			looking.Go(func() { _, _ = names.resolve(ctx, name) })
		}
	}
	looking.Wait()
}

func (c *nameCache) knows(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.hosts[name] != nil && c.hosts[name].addresses != nil
}

func (c *nameCache) resolve(ctx context.Context, name string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(name); err == nil {
		return []netip.Addr{ip}, nil
	}
	c.mu.Lock()
	h := c.refresh(name)
	looking, wait := h.looking, openTimeout
	if h.addresses != nil {
		wait = freshWait
	}
	c.mu.Unlock()
	sleep.AtMost(ctx, wait, looking)

	c.mu.Lock()
	defer c.mu.Unlock()
	if h.addresses != nil {
		return h.addresses, nil
	}
	return nil, cmp.Or[error](h.err, &net.DNSError{Name: name, Err: "no name server has answered yet"})
}

// refresh sees that a lookup of name is under way. It is called with mu held.
func (c *nameCache) refresh(name string) *host {
	if c.hosts == nil {
		c.hosts = map[string]*host{}
	}
	if c.hosts[name] == nil {
		c.hosts[name] = new(host)
	}
	h := c.hosts[name]
	if h.looking == nil {
		h.looking = make(chan struct{})
		go c.update(name, h)
	}
	return h
}

// update keeps the last answer through any failure but the name servers' word that there is no such name.
func (c *nameCache) update(name string, h *host) {
	addresses, err := c.lookUp(context.Background(), "ip", name) // The resolver has its own time limits.
	c.mu.Lock()
	defer c.mu.Unlock()
	if failure, ok := errors.AsType[*net.DNSError](err); err == nil || ok && failure.IsNotFound {
		h.addresses = addresses
	}
	close(h.looking)
	h.err, h.looking = err, nil
	if h.addresses == nil {
		delete(c.hosts, name)
	}
}

// dial connects to whichever of a host's addresses accepts first. It dials from the
// given address only within that one's family, since no other could be reached from it.
func (c *nameCache) dial(ctx context.Context, from netip.Addr, address string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := c.resolve(ctx, cmp.Or(name, "localhost"))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	conns, failures := make(chan net.Conn), make(chan error, len(ips))
	try := func(ip netip.Addr) {
		dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
			rawsock.DelayFirstAcknowledgements(socket)
			return nil
		}}
		if from.IsValid() && from.Is4() == ip.Is4() {
			dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))
		}
		conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip.String(), port))
		if err != nil {
			failures <- err
			return
		}
		select {
		case conns <- conn:
		case <-ctx.Done():
			conn.Close()
			failures <- ctx.Err()
		}
	}
	var first error
	for begun, failed := 0, 0; failed < len(ips); {
		var headStart <-chan time.Time
		if begun < len(ips) {
			go try(ips[begun].Unmap())
			begun++
			headStart = time.After(attemptDelay)
		}
		select {
		case conn := <-conns:
			return conn, nil
		case err := <-failures:
			first = cmp.Or(first, err)
			failed++
		case <-headStart:
		}
	}
	return nil, first
}
