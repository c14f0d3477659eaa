package main

import (
	"math/rand/v2"
	"sync"
)

// A keyedPattern is the way in which a keyed request waits for its writes. Each includes the savings of those before it.
type keyedPattern int

const (
	inSeries    keyedPattern = iota
	overlap                  // the claim and the answer run beside the hops to and from the process
	firstBeside              // a booking's own write runs beside its calls
	deferred                 // the sailing's write goes beside the commit
	early                    // the handler starts beside its claim, which could run it twice
)

var keyedPatterns = map[string]keyedPattern{"overlap": overlap, "atomic": firstBeside, "deferred": deferred, "early": early}

// A request that overlaps its writes has a random tag, from firstTag up. The IDs of its messages are that plus one of these.
const (
	claimTag = iota
	replyTag
	answerTag
	legTag
	tagsEach

	firstTag = 1 << 31
)

// receipt returns the channel for a message that may come before anyone waits for it.
func (m *machine) receipt(id uint32) chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.waiting[id] == nil {
		m.waiting[id] = make(chan struct{}, 1)
	}
	return m.waiting[id]
}

func (m *machine) await(id uint32) {
	<-m.receipt(id)
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.waiting, id)
}

// post sends a write whose receipt goes to another member.
func (r request) post(shard, to int, id uint32) {
	r.send(shard, frame{kind: kindWrite, design: r.design, urgent: r.urgent, origin: to, id: id, size: 200}, nil)
}

// legs returns the shards of a request's last writes. The first has its key.
func (r request) legs(route uint8, tag uint32) []int {
	home, other := leader(int(tag/tagsEach)%*shards), leader(int(tag>>16)%*shards)
	if designs[r.design].keyed < deferred || route == invoice || other == home {
		return []int{home}
	}
	return []int{home, other}
}

// admitOverlapped is the gateway's part.
func (r request) admitOverlapped(route uint8) {
	tag, peer := firstTag+rand.Uint32N(firstTag/tagsEach)*tagsEach, r.entry(route)
	legs := r.legs(route, tag)
	r.post(legs[0], peer, tag+claimTag)
	if peer == r.self {
		r.runKeyed(route, tag, r.self)
	} else {
		r.send(peer, frame{kind: kindCall, op: route, design: r.design, urgent: r.urgent, origin: r.self, id: tag, size: sizes[route][0]}, nil)
		r.await(tag + replyTag)
	}
	for i := range legs {
		r.await(tag + answerTag + uint32(i))
	}
}

// runKeyed is the process's part.
func (r request) runKeyed(route uint8, tag uint32, gateway int) {
	if designs[r.design].keyed < early {
		r.await(tag + claimTag)
		r.run(route)
	} else {
		r.run(route)
		r.await(tag + claimTag)
	}
	for i, shard := range r.legs(route, tag) {
		r.post(shard, gateway, tag+answerTag+uint32(i))
	}
}

// writeFirst starts a handler's own write, and returns the function that the handler calls as it ends.
func (r request) writeFirst() (end func()) {
	if designs[r.design].keyed < firstBeside {
		r.write()
		return func() {}
	}
	var written sync.WaitGroup
	written.Go(r.write)
	return written.Wait
}
