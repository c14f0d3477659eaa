package gateway

import (
	"net"
	"slices"
	"time"
)

const (
	// Responses are followed only if their requests queued for over slowQueue, so steady traffic pays nothing.
	slowQueue = 50 * time.Millisecond
	// All of followedResponses must be late, since any one may have lost a packet.
	followedResponses = 3
	// They are late after lateAcknowledgement, which is more than Linux delays one by, and are followed for at most longestFollowing.
	lateAcknowledgement, longestFollowing = 45 * time.Millisecond, time.Second
)

// socketState is what the kernel knows of a connection.
type socketState struct {
	acknowledged uint64        // bytes
	roundTrip    time.Duration // the shortest so far
}

type followedResponse struct {
	socket *net.TCPConn
	before socketState
}

// follow takes a request that has ended. The caller holds mu.
//
// Clients with many spare connections can fill the machine's queue of packets before they first dial,
// and their handshakes then never finish. So responses that go unacknowledged count as late handshakes.
func (g *Gateway) follow(q *request) {
	if q.queued <= slowQueue || len(g.followed) == followedResponses || q.r.ProtoMajor != 1 || q.stream != nil {
		return
	}
	socket := socketOf(q.r)
	state, open := g.stateOf(socket)
	if !open || slices.ContainsFunc(g.followed, func(r followedResponse) bool { return r.socket == socket }) {
		return
	}
	g.followed = append(g.followed, followedResponse{socket, state})
	if len(g.followed) == followedResponses {
		go g.awaitAcknowledgement(g.followed)
	}
}

func (g *Gateway) awaitAcknowledgement(responses []followedResponse) {
	arrived := func(r followedResponse) bool {
		state, open := g.stateOf(r.socket)
		return !open || state.acknowledged > r.before.acknowledged
	}
	time.Sleep(responses[0].before.roundTrip + lateAcknowledgement)
	for late := lateAcknowledgement; late < longestFollowing && !slices.ContainsFunc(responses, arrived); late += reviewEvery {
		g.NoteHandshake(late)
		time.Sleep(reviewEvery)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.followed = nil
}
