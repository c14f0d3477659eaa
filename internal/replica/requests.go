package replica

import (
	"context"
	"sync/atomic"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/replica/consensus"
)

// Proposal is a command to commit.
type Proposal struct {
	Command  []byte // copied before Submit returns
	Term     uint64 // if not zero, it is refused unless this replica leads in that term
	Reclaims bool   // it frees space, so a nearly full disk takes it
	Relay    []byte // if not nil, it may go to a follower's Config.Relay, and must not be changed
}

// Pending is a request under way.
type Pending struct {
	group   *Group
	done    chan struct{}
	term    uint64
	result  any
	err     error
	relayed atomic.Bool
	then    atomic.Pointer[func()] // set by Then, or else by end
}

func (g *Group) newPending() *Pending { return &Pending{group: g, done: make(chan struct{})} }

// finish is called with Group.mu held.
func (p *Pending) finish(term uint64, err error) {
	p.term, p.err = term, err
	if then := p.end(); then != nil {
		go (*then)()
	}
}

var tooLate = new(func())

// end returns what must run next, if anything.
func (p *Pending) end() *func() {
	close(p.done)
	return p.then.Swap(tooLate)
}

// Then calls f once, with what Wait would return, and spares a goroutine the wait.
// F must be quick, since it usually runs where commands are applied. If the
// replica stops, it runs only when ctx ends.
func (p *Pending) Then(ctx context.Context, f func(any, error)) {
	run := func() { f(p.Wait(ctx)) }
	stop := context.AfterFunc(ctx, run)
	then := func() {
		if stop() {
			run()
		}
	}
	if !p.then.CompareAndSwap(nil, &then) {
		then()
	}
}

// wait returns why it gave up, or nil once the request has ended.
func (p *Pending) wait(ctx context.Context) error {
	select {
	case <-p.done:
		return nil
	case <-ctx.Done():
	case <-p.group.ctx.Done():
		ctx = p.group.ctx
	}
	select {
	case <-p.done:
		return nil
	default:
		return context.Cause(ctx)
	}
}

// Wait returns the command's result once State shows it. The error matches
// outcome.ErrRefused or outcome.ErrUnknown, and comes at once if the leader is
// deposed first.
func (p *Pending) Wait(ctx context.Context) (any, error) {
	if err := p.wait(ctx); err != nil {
		return nil, outcome.Unknown("%w", err)
	}
	return p.result, p.err
}

// Relayed reports, of a command that has committed, whether a follower has
// probably been given its Relay.
func (p *Pending) Relayed() bool { return p.relayed.Load() }

// Submit starts a proposal without waiting, or refuses it. Accepted proposals
// enter the log in the order of the calls: if one commits, so have all that
// were accepted before it in the same term. Waiting ones share one fsync.
func (g *Group) Submit(proposal Proposal) (*Pending, error) {
	if n := len(proposal.Command); n > MaxCommand {
		return nil, outcome.Refused("a command of %d bytes is over the limit of %d", n, MaxCommand)
	}
	p := g.newPending()
	var refusal error
	if err := g.with(func(c *consensus.Core) {
		if g.closing {
			refusal = outcome.Refused("%w: %w", errClosed, &NotLeader{})
			return
		}
		refusal = c.Propose(consensus.Proposal{
			Tag: p, Command: proposal.Command, Term: proposal.Term, Reclaims: proposal.Reclaims, Relay: proposal.Relay,
		})
	}); err != nil {
		return nil, err
	}
	if refusal != nil {
		return nil, refusal
	}
	return p, nil
}

// Propose is Submit and Wait.
func (g *Group) Propose(ctx context.Context, proposal Proposal) (any, error) {
	if ctx.Err() != nil {
		return nil, outcome.Refused("%w", context.Cause(ctx))
	}
	p, err := g.Submit(proposal)
	if err != nil {
		return nil, err
	}
	return p.Wait(ctx)
}

// Confirm proves, by a quorum round that began after the call, that this
// replica leads in the returned term, and waits until State shows everything
// committed before the call. Calls share rounds. An error is a refusal.
func (g *Group) Confirm(ctx context.Context) (term uint64, err error) {
	p := g.newPending()
	if err := g.with(func(c *consensus.Core) { c.Confirm(p) }); err != nil {
		return 0, err
	}
	if err := p.wait(ctx); err != nil {
		return 0, outcome.Refused("%w", err)
	}
	return p.term, p.err
}
