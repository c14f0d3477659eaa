package rpc

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
)

// acrossANetwork returns a connection whose ends take it for a busy one with the given round trip.
func acrossANetwork(t *testing.T, roundTrip time.Duration, handler Handler) (*Conn, [2]*sender) {
	conn, server := connect(t, "tcp", handler)
	if _, err := conn.Call(t.Context(), 0, nil, nil); err != nil {
		t.Fatal(err)
	}
	ends := [2]*sender{conn.out}
	server.mu.Lock()
	defer server.mu.Unlock()
	for _, serving := range server.conns {
		ends[1] = serving.out
	}
	for _, out := range ends {
		out.mu.Lock()
		out.roundTrip = roundTrip
		out.mu.Unlock()
	}
	return conn, ends
}

func (s *sender) batches() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.taken
}

func TestDelayedCallsGetTheirOwnReplies(t *testing.T) {
	conn, _ := acrossANetwork(t, 2*time.Millisecond, echo)
	var wg sync.WaitGroup
	for seed := range uint64(8) {
		wg.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 200 {
				request := randomBytes(random, []int{0, 700, 700, 700, 8000, 40000}[random.IntN(6)])
				delay := time.Duration(random.IntN(4)) * time.Millisecond
				if reply, err := (Coalescing{Conn: conn, Delay: delay}).Call(t.Context(), 0, request, nil); err != nil || !bytes.Equal(reply, request) {
					t.Errorf("%d bytes came back as %d others, and %v", len(request), len(reply), err)
				}
			}
		})
	}
	wg.Wait()
}

func TestAMessageWaitsOnlyWhereItMayFindCompany(t *testing.T) {
	const delay = 2 * time.Millisecond
	for name, c := range map[string]struct {
		roundTrip, gap, delay time.Duration
		waits                 bool
	}{
		"busy":            {roundTrip: delay, delay: delay, waits: true},
		"urgent":          {roundTrip: delay},
		"a quiet link":    {roundTrip: delay, delay: delay, gap: 10 * delay},
		"a short link":    {roundTrip: leastDelay / 4, delay: delay},
		"within one host": {delay: delay},
	} {
		out := &sender{coalescer: coalescer{roundTrip: c.roundTrip, gap: c.gap, lastMessage: time.Since(epoch)}}
		out.mu.Lock()
		if waits := out.coalesce(c.delay); waits != c.waits {
			t.Errorf("%s: waits is %v", name, waits)
		}
		out.mu.Unlock()
	}
}

func TestAnUrgentMessageTakesWaitingOnesAlong(t *testing.T) {
	started := make(chan uint16, 2)
	conn, ends := acrossANetwork(t, time.Hour, func(_ context.Context, op uint16, _, _ []byte) ([]byte, error) {
		if op != 0 {
			started <- op
		}
		return nil, nil
	})
	out := ends[0]
	out.mu.Lock()
	out.queue = appendFrame(out.queue, header{kind: kindCall, op: 1, id: 1 << 30}, nil)
	out.gap, out.lastMessage = 0, time.Since(epoch)
	waits := out.coalesce(time.Hour)
	out.mu.Unlock()
	before := out.batches()
	if _, err := conn.Call(t.Context(), 2, nil, nil); err != nil || !waits {
		t.Fatal(waits, err)
	}
	if ops := <-started + <-started; ops != 3 || out.batches() != before+1 {
		t.Errorf("operations that add up to %d took %d batches", ops, out.batches()-before)
	}
}

func TestAMessageTakesAlongThoseThatWaitOnAnotherConnectionToItsPeer(t *testing.T) {
	started := make(chan struct{}, 1)
	server := newServer(t, func(_ context.Context, op uint16, _, _ []byte) ([]byte, error) {
		if op == 1 {
			started <- struct{}{}
		}
		return nil, nil
	})
	server.Datagrams = newPort(t)
	address, authority := listen(server, "tcp")
	dialer := Dialer{Credential: must.Get(authority.Issue(pki.Node, "client")), Datagrams: newPort(t)}
	urgent, patient := must.Get(dialer.Dial(t.Context(), address, testTarget)), must.Get(dialer.Dial(t.Context(), address, testTarget))
	defer urgent.Close()
	defer patient.Close()
	// The first rounds open the lanes, and the later ones go as bundles.
	for round := range uint32(50) {
		out := patient.out
		out.mu.Lock()
		out.queue = appendFrame(out.queue, header{kind: kindCall, op: 1, id: 1<<30 + round}, nil)
		out.roundTrip, out.gap, out.lastMessage = time.Hour, 0, time.Since(epoch)
		out.coalesce(time.Hour)
		out.mu.Unlock()
		must.Have(urgent.Call(t.Context(), 0, nil, nil))(t)
		must.Eventually(t, "the waiting call has started", func() bool { return len(started) > 0 })
		<-started
	}
}
