package rpc

import (
	"maps"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
)

// opener returns a function that opens a connection, and returns how many segments that took.
func opener(t testing.TB) func() int {
	address, authority := listen(newServer(t, echo), "tcp")
	dialer := Dialer{Credential: must.Get(authority.Issue(pki.Node, "client"))}
	return func() (segments int) {
		conn := must.Have(dialer.Dial(t.Context(), address, testTarget))(t)
		defer conn.Retire()
		must.Pass(t, conn.out.socket.raw.Control(func(fd uintptr) {
			info := must.Get(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO))
			segments = int(info.Segs_in + info.Segs_out)
		}))
		return segments
	}
}

func TestAConnectionCanOpenWithNoBareAcknowledgement(t *testing.T) {
	t.Parallel()
	// There are three round trips. A host that stalls for 40 ms adds a packet, so the best try counts.
	const least, tries = 6, 200
	open, fewest := opener(t), 100
	for try := 0; try < tries && fewest > least; try++ {
		fewest = min(fewest, open())
	}
	if fewest > least {
		t.Errorf("it took at least %d segments, want %d", fewest, least)
	}
}

func BenchmarkOpen(b *testing.B) {
	open, segments := opener(b), 0
	for b.Loop() {
		segments += open()
	}
	b.ReportMetric(float64(segments)/float64(b.N), "segments/op")
}

// A server's own samples include the client's cryptography, which on a short link is many times the round trip.
func TestAServerTakesItsLinkForNoLongerThanItsClientDoes(t *testing.T) {
	t.Parallel()
	server := newServer(t, echo)
	address, authority := listen(server, "tcp")
	dialer := Dialer{Credential: must.Get(authority.Issue(pki.Node, "client"))}
	conn := must.Have(dialer.Dial(t.Context(), address, testTarget))(t)
	defer conn.Close()
	must.Have(conn.Call(t.Context(), 1, nil, nil))(t)
	server.mu.Lock()
	defer server.mu.Unlock()
	served := slices.Collect(maps.Values(server.conns))[0]
	if served.out.roundTrip > conn.out.roundTrip {
		t.Errorf("the round trip is %v to the server, and %v to the client", served.out.roundTrip, conn.out.roundTrip)
	}
}
