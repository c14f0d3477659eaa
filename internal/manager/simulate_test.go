package manager_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/testing/simnet"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// latency is the least time that a packet takes to leave or reach a simulated host.
const latency = 100 * time.Microsecond

// simulating is true while simulate runs a test. No other test runs meanwhile.
var simulating atomic.Bool

// simulate runs a test in simulated time, which passes only while every goroutine waits.
// So a wait costs nothing, and a busy host cannot make a lease lapse. The test's
// clusters use a network in memory and real disks. The test must not be parallel.
func simulate(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // A run is then alike with and without the race detector.
	simulating.Store(true)
	defer simulating.Store(false)
	today := time.Now()
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(today)) // A restore numbers versions by the date.
		// A bubble must end empty, and some goroutines end only at a timeout.
		t.Cleanup(func() { time.Sleep(time.Hour) })
		test(t)
	})
}

// freeAddress is on a loopback address of its own, so that it stays free while a
// server that restarts is down.
func (c *cluster) freeAddress() string {
	host := fmt.Sprintf("127.77.%d.%d", rand.N(256), 1+rand.N(254))
	if c.network != nil {
		return fmt.Sprint(host, ":", 1024+rand.N(60000))
	}
	listener := must(net.Listen("tcp", host+":0"))(c.T)
	defer listener.Close()
	return listener.Addr().String()
}

// listen takes an address, once the last server there has let go of it.
func (c *cluster) listen(address string) (listener net.Listener) {
	if c.network != nil {
		return c.addHost(address)
	}
	c.eventually(address+" is free", func() bool {
		var err error
		listener, err = net.Listen("tcp", address)
		return err == nil
	})
	return listener
}

func (c *cluster) dialer(role pki.Role) *rpc.Dialer {
	dialer := &rpc.Dialer{Credential: must(c.authority.Issue(role, "test"))(c.T)}
	if c.network != nil {
		dialer.Network = c.addHost(c.freeAddress()).Dial
	}
	return dialer
}

// addHost returns a host that outlives the test's context, so that servers can stop in good order.
func (c *cluster) addHost(address string) *simnet.Host {
	host := c.network.Join(context.Background(), address, latency)
	c.Cleanup(host.Kill)
	return host
}
