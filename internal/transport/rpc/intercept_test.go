package rpc

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
)

func TestTakenCallsAreAnsweredTogether(t *testing.T) {
	const handled, echoed, refused = 1, 2, 3
	const conns, rounds = 2*flushGroup + 1, 2
	sizes := []int{0, 100, maxPayload, maxPayload + 1, 3 * maxPayload}
	server, taken := newServer(t, echo), make(chan Taken, conns*rounds*(len(sizes)+1))
	server.Intercept("test", func(call Taken) bool {
		if call.Op() != handled {
			taken <- call
			return true
		}
		return false
	})

	var callers sync.WaitGroup
	random := rand.New(rand.NewPCG(1, 1))
	for range conns {
		near, far := net.Pipe()
		go server.ServeConn(far)
		conn := must.Get(new(Dialer).Connect(t.Context(), near, testTarget))
		defer conn.Close()
		call := func(op uint16, request []byte) {
			reply, err := conn.Call(t.Context(), op, request, nil)
			if op == refused && !errors.Is(err, outcome.ErrRefused) || op != refused && (err != nil || !bytes.Equal(reply, request)) {
				t.Errorf("operation %d with %d bytes gave %d bytes and %v", op, len(request), len(reply), err)
			}
		}
		for range rounds {
			callers.Go(func() { call(refused, nil) })
			for _, size := range sizes {
				request := randomBytes(random, size)
				callers.Go(func() { call(echoed, request) })
			}
		}
		call(handled, []byte("passes those that are held"))
	}

	var replies Replies
	for range cap(taken) {
		if call := <-taken; call.Op() == refused {
			replies.Add(call, nil, outcome.Refused("no"))
		} else {
			reply := bytes.Clone(call.Request())
			replies.Add(call, reply, nil)
			clear(reply)
		}
	}
	replies.Flush()
	callers.Wait()
}
