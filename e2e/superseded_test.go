package e2e

import (
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// A splitAddress leads to one server from some hosts, and to another from the rest.
type splitAddress struct {
	net.Listener
	mu     sync.Mutex
	target func(from netip.Addr) *local.Member
	open   map[net.Conn]*local.Member
}

func sourceOf(conn net.Conn) netip.Addr { return conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr() }

// lead ends the connections that now lead elsewhere.
func (s *splitAddress) lead(target func(from netip.Addr) *local.Member) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.target = target
	for conn, to := range s.open {
		if target(sourceOf(conn)) != to {
			conn.Close()
		}
	}
}

func (s *splitAddress) serve() {
	for near, err := s.Accept(); err == nil; near, err = s.Accept() {
		s.mu.Lock()
		to := s.target(sourceOf(near))
		s.open[near] = to
		s.mu.Unlock()
		go func() {
			defer near.Close()
			if far, err := net.Dial("tcp", to.Address); err == nil {
				go func() { _, _ = io.Copy(far, near); far.Close() }()
				_, _ = io.Copy(near, far)
			}
		}()
	}
}

func TestAMachineDoesNotUseAServerThatWasGivenUp(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{Lease: shortLease})
	far, old, next := c.Machines[0], c.NewMember("store", "old"), c.NewMember("store", "next")
	split := &splitAddress{Listener: must.Have(net.Listen("tcp", old.IP.String()+":0"))(t), open: map[net.Conn]*local.Member{}}
	defer split.Close()
	split.lead(func(netip.Addr) *local.Member { return old })
	go split.serve()
	address := split.Addr().String()
	flags := []string{"--advertise", address, "--replicas", address}
	c.add(old, flags...)
	c.ok("shard", "forget", "--accept-data-loss")
	c.ok("shard", "add", address)
	c.ok(c.deployment(`greeting = "one"`)...)
	c.awaitWrite()

	before := send(fresh, http.MethodGet, far.Gateway+"/greet").version
	old.Pause()
	must.Eventually(t, "the disk has been copied", func() bool { return os.RemoveAll(next.Dir) == nil && os.CopyFS(next.Dir, os.DirFS(old.Dir)) == nil })
	old.Resume()
	c.add(next, flags...)
	split.lead(func(from netip.Addr) *local.Member {
		if from == far.IP {
			return old
		}
		return next
	})
	must.Eventually(t, "the shard goes on from the copy", func() bool {
		_, _, err := c.try("shard", "resume", "--accept-data-loss")
		return err == nil
	})
	must.Eventually(t, "the next version serves", func() bool {
		greeting := send(fresh, http.MethodGet, far.Gateway+"/greet")
		return greeting.status == http.StatusOK && greeting.version > before
	})
	if send(fresh, http.MethodPost, far.Gateway+"/count/one").status == http.StatusOK {
		t.Fatal("the server that was given up has confirmed a write")
	}
	split.lead(func(netip.Addr) *local.Member { return next })
	c.awaitWrite()
}
