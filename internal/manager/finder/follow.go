package finder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// searchTime is how long Follow looks for a leader before it says why it has none.
	searchTime = 20 * time.Second
	// watchEvery is how often it looks at whether the leader is silent.
	watchEvery = 250 * time.Millisecond
	// overlap is how long a connection stays open once another has taken its place. A
	// leader that saw it end before the next session began would take the node for dead.
	overlap = 2 * time.Second
)

// Link is what one session of Follow may use.
type Link struct {
	Leader *rpc.Conn
	// Address is the leader's.
	Address string
	// Via is the follower whose tunnel carries Leader, or "" if that is direct.
	Via string
	// Followers returns the working connections to the other managers, in a steady order.
	Followers func() []*rpc.Conn
	// ReachesMost reports whether the network leads to most of the managers before ctx ends. It works after the session too.
	ReachesMost func(ctx context.Context, managers []string) bool
}

// Follow runs session on a connection to whichever manager leads, again and
// again until ctx ends. It tells lost why each session or search ended. A
// connection may carry one session after another, with an OpLeader before each.
func (f Finder) Follow(ctx context.Context, session func(context.Context, Link) error, lost func(error)) {
	managers := newLinks(f)
	defer managers.close()
	go managers.standBy(ctx)
	var link answer
	for ctx.Err() == nil {
		var err error
		if link.conn == nil {
			search, cancel := context.WithTimeout(ctx, searchTime)
			link, err = managers.find(search, link.address, "")
			cancel()
		}
		if err == nil {
			link, err = managers.stay(ctx, link, session)
		}
		if ctx.Err() == nil {
			lost(err)
			time.Sleep(rand.N(50 * time.Millisecond))
		}
	}
}

// stay runs one session. It returns a connection to the leader's successor, or a better
// one to the leader, if that was found meanwhile, and otherwise the address that is likeliest to lead.
func (l *links) stay(ctx context.Context, link answer, session func(context.Context, Link) error) (answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	successor := make(chan answer)
	go func() {
		next := l.awaitSuccessor(ctx, link)
		cancel()
		successor <- next
	}()
	err := session(ctx, Link{link.conn, link.address, link.via, func() []*rpc.Conn { return l.others(link.address) }, l.reachesMost})
	cancel()
	if next := <-successor; next.conn != nil {
		// The silent manager may still think that the session is on.
		l.release(link.conn)
		if next.address == link.address {
			return next, fmt.Errorf("changing to another path to %s", next.address)
		}
		return next, fmt.Errorf("the leader is now %s", next.address)
	}
	if link.via != "" {
		link.conn.Close()
	}
	return answer{address: link.address}, err
}

// awaitSuccessor looks for another leader, or another path, for as long as this link
// is silent, and for a direct path while it is a tunnel. The connection stays open meanwhile,
// since a leader that is only busy would be finished off by a whole fleet reconnecting.
func (l *links) awaitSuccessor(ctx context.Context, link answer) answer {
	for sleep.For(ctx, watchEvery) {
		avoid := link.address
		if link.via != "" {
			if next := l.direct(ctx, link.address); next.conn != nil {
				return next
			}
			avoid = ""
		}
		if link.conn.Responsive() {
			continue
		}
		search, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			for !link.conn.Responsive() && sleep.For(search, watchEvery) {
				continue
			}
		}()
		next, err := l.find(search, "", avoid)
		if cancel(); err == nil {
			return next
		}
	}
	return answer{}
}
