package datagram

import (
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

// call sends a batch, and pings until it has arrived. It reports whether the batch went as datagrams, and whether it needed the ping.
func (e *end) call(size int) (asDatagrams, pinged bool) {
	asDatagrams = e.send(make([]byte, size))
	settle(e, none)
	if pinged = len(e.peer.delivered) < len(e.sent); pinged {
		e.useStream(record{})
		settle(e, none)
	}
	e.peer.send([]byte("reply"))
	settle(e, none)
	return asDatagrams, pinged
}

func TestDatagramsFollowTheMTUOrGiveWay(t *testing.T) {
	for _, tcpKnows := range []bool{true, false} {
		a, _ := openPair(t, MaxSize)
		a.carries = 1448
		a.call(3000)
		if tcpKnows {
			a.size = a.carries
		}
		var asDatagrams, pinged bool
		for i := range 20 {
			*a.now += 1500 * time.Millisecond
			a.Acknowledge() // A small datagram that arrives must not open the lane.
			if asDatagrams, pinged = a.call(3000); pinged {
				t.Fatalf("call %d was lost too", i)
			}
		}
		if asDatagrams != tcpKnows {
			t.Errorf("TCP knows the MTU: %v, and the last call went as datagrams: %v", tcpKnows, asDatagrams)
		}
	}
}

// burst returns how many bytes the lane takes before it hears from the peer.
func (e *end) burst() (bytes int) {
	for e.send(make([]byte, 100)) {
		bytes += 100
	}
	settle(e, none)
	*e.now += restartAfter / 4
	e.call(1) // This probes the path again.
	return bytes
}

func TestTheWindowStartsSmallGrowsAndLearnsFromLoss(t *testing.T) {
	a, _ := openPair(t, 1448)
	grow := func() {
		for range 20 {
			for range a.sender.congestion.window / 1500 {
				a.send(make([]byte, 1000))
			}
			a.call(1)
		}
	}
	wantBurst := func(when string, window int) {
		t.Helper()
		if got := a.burst(); got > window || got < window-200 {
			t.Errorf("%s the lane took %d bytes at once, want about %d", when, got, window)
		}
	}
	if asDatagrams, _ := a.call(firstWindow/2 + 1); asDatagrams {
		t.Error("one batch took most of the first window")
	}
	wantBurst("at first", firstWindow)
	grow()
	wantBurst("after steady use", mostWindow)
	a.send([]byte("lost"))
	a.flying = nil
	for range 3 {
		a.call(1)
		*a.now += restartAfter / 8
	}
	wantBurst("after a loss", mostWindow/2)
	*a.now += 2 * restartAfter
	wantBurst("after a rest", firstWindow)
}

func TestThereIsNoPortInFIPSOnlyMode(t *testing.T) {
	const mode = "fips140=only"
	if os.Getenv("GODEBUG") != mode {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "GODEBUG="+mode)
		if output, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	listener := must.Have(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer listener.Close()
	if port := ListenBeside(listener); port != nil {
		port.Close()
		t.Error("there is a port, whose first datagram would panic")
	}
}
