package replica

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/frame"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	linkQueue   = 1024 // envelopes; Raft sends again what does not fit
	maxEnvelope = MaxCommand + 2<<20
	sendSize    = 256 << 10 // a write takes waiting envelopes until it is this large
	directSize  = 24 << 10
	linkIdle    = 10 * time.Second
	// linkTimeout bounds dialling and silence. A new connection recovers from a
	// partition sooner than TCP's retransmissions do.
	linkTimeout = 2 * time.Second
	redialAfter = 50 * time.Millisecond
)

// link carries envelopes to one address, in order, on a stream with no replies.
type link struct {
	address string
	queue   chan consensus.Envelope

	// Group.mu guards these. While unsent is 0, the stream is anyone's to write.
	unsent int         // envelopes in queue, or taken from it and not yet written
	stream *rpc.Stream // nil until it is open
	buf    []byte
	used   bool // since the last check for idleness
}

// sendAll is called with mu held. Neighbours with one address share a packet.
func (g *Group) sendAll(envelopes []consensus.Envelope) {
	for len(envelopes) > 0 {
		first, n := envelopes[0], 1
		if first.IsSnapshot() {
			g.users.Go(func() { g.sendSnapshot(first) })
		} else {
			for n < len(envelopes) && envelopes[n].Address == first.Address && !envelopes[n].IsSnapshot() {
				n++
			}
			g.send(first.Address, envelopes[:n])
		}
		envelopes = envelopes[n:]
	}
}

func (g *Group) send(address string, envelopes []consensus.Envelope) {
	l := g.links[address]
	if l == nil {
		l = &link{address: address, queue: make(chan consensus.Envelope, linkQueue)}
		g.links[address] = l
		g.users.Go(func() { g.runLink(l) })
	}
	l.used = true
	if l.unsent == 0 && l.stream != nil && areSmall(envelopes) {
		l.buf = l.buf[:0]
		for _, e := range envelopes {
			l.buf = frame.Append(l.buf, 0, e.Append)
		}
		if l.stream.TryWrite(l.buf) {
			return
		}
	}
	for _, e := range envelopes {
		select {
		case l.queue <- e:
			l.unsent++
		default:
		}
	}
}

// areSmall reports whether writing the envelopes costs less than waking their link would.
func areSmall(envelopes []consensus.Envelope) bool {
	size := 0
	for _, e := range envelopes {
		size += len(e.Raft.GetContext())
		for _, entry := range e.Raft.GetEntries() {
			size += len(entry.Data)
		}
	}
	return size <= directSize
}

// runLink lasts as long as one connection. What is still queued then is lost,
// and the next envelope starts another link.
func (g *Group) runLink(l *link) {
	if err := g.pump(l); err != nil {
		g.config.Logger.Debug("lost a member", "member", l.address, "error", err)
		if retired, is := errors.AsType[release.MemberError](err); is {
			g.locked(func() { g.noteRetired(l.address, retired.Runs) })
		}
		_ = g.with(func(c *consensus.Core) { c.Unreachable(l.address) })
		sleep.For(g.ctx, redialAfter)
	}
	g.locked(func() { delete(g.links, l.address) })
}

func (g *Group) locked(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f()
}

func (g *Group) dial(address string) (*rpc.Conn, error) {
	ctx, cancel := context.WithTimeout(g.ctx, linkTimeout)
	defer cancel()
	status, _ := g.Status()
	if status.Unclaimed() {
		status.Group = 0 // It may fetch a copy from any group.
	}
	// Followers dial each other only in an election, which must not wait for a name server.
	go g.config.Dialer.LookUp(g.ctx, addresses(status.Members)...)
	return g.config.Dialer.Dial(ctx, address, rpc.Target{
		Role: g.config.Role, Service: memberService, ByName: true, Group: status.Group,
		Patience: rpc.Patience{Suspect: linkTimeout / 2, GiveUp: linkTimeout},
	})
}

func (g *Group) pump(l *link) error {
	conn, err := g.dial(l.address)
	if err != nil {
		return err
	}
	defer conn.Close()
	stream, err := opEnvelopes.Open(g.ctx, conn, g.config.Address)
	if err != nil {
		return err
	}
	defer stream.Close()
	g.locked(func() { l.stream = stream })
	idle := time.NewTicker(linkIdle)
	defer idle.Stop()
	var buf []byte
	for {
		select {
		case e := <-l.queue:
			taken := 1
			for buf = frame.Append(buf[:0], 0, e.Append); len(l.queue) > 0 && len(buf) < sendSize; taken++ {
				buf = frame.Append(buf, 0, (<-l.queue).Append)
			}
			if _, err := stream.Write(buf); err != nil {
				return err
			}
			g.locked(func() { l.unsent -= taken })
		case <-idle.C:
			var used bool
			if g.locked(func() { used, l.used = l.used, false }); !used {
				return nil
			}
		case <-conn.Done():
			return conn.Err()
		case <-g.ctx.Done():
			return nil
		}
	}
}

// readEnvelope reads one envelope, using and returning buf.
func readEnvelope(r io.Reader, from string, buf []byte) (consensus.Envelope, []byte, error) {
	buf, err := frame.Read(r, 0, maxEnvelope, buf)
	if err != nil {
		return consensus.Envelope{}, nil, err
	}
	e, err := consensus.ParseEnvelope(from, buf)
	return e, buf, err
}

// receive serves the other end of a link.
func (g *Group) receive(ctx context.Context, from string, runs release.Number) (struct{}, error) {
	defer g.with(func(c *consensus.Core) { c.Disconnected(from) }) //nolint:errcheck // a stopped replica need not know
	var arrived bytes.Buffer
	var buf []byte
	noted := false
	return struct{}{}, rpc.Consume(ctx, func(more []byte) (err error) {
		for arrived.Write(more); err == nil && frame.Ready(arrived.Bytes(), maxEnvelope); {
			var e consensus.Envelope
			e, buf, err = readEnvelope(&arrived, from, buf)
			if !noted {
				g.locked(func() { g.releases[from] = runs })
				noted = true
			}
			if err == nil {
				err = g.with(func(*consensus.Core) { g.deliver(e) })
			}
		}
		if err == nil && arrived.Len() > directSize {
			err = g.with(func(c *consensus.Core) { c.Arriving(from) })
		}
		return err
	})
}

// deliver gives the core an envelope. The caller holds mu.
func (g *Group) deliver(e consensus.Envelope) {
	if g.founding {
		return
	}
	if g.core.ClaimedBy(e) {
		g.leaveSeat()
	}
	g.core.Receive(e)
}
