package manager_test

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/node/leasing"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func (p *puppet) withKeeper() *puppet {
	p.keeper = leasing.New(p.machine.Incarnation, func(rights lease.Rights) { p.with(func() { p.setRights(rights) }) })
	return p
}

// renew is for a puppet without a keeper. It asks only the leader, and only for whole grants.
func (p *puppet) renew(ctx context.Context, conn *rpc.Conn) error {
	p.mu.Lock()
	request := p.holder.Ask(clock.Now())
	p.mu.Unlock()
	grant, err := lease.Renew.Call(ctx, conn, request)
	if err == nil {
		p.with(func() {
			p.holder.Take(clock.Now(), grant)
			p.setRights(p.holder.Rights())
		})
	}
	return err
}

// setRights is called with mu held.
func (p *puppet) setRights(rights lease.Rights) {
	now, old := clock.Now(), p.rights
	p.noteHold(now)
	if p.rights = rights; old.Until != 0 {
		p.slack = min(p.slack, old.Until.Sub(now))
	}
	if wait := rights.Newer.From.Sub(now); wait > 0 && rights.Newer.From != old.Newer.From {
		time.AfterFunc(wait, func() { p.with(func() {}) })
	}
	p.rightsSince = now
}

// noteHold finds how long a gateway under endless requests would have held one, up to now.
func (p *puppet) noteHold(now clock.Time) {
	r := p.rights
	switch version, _, ok := r.Admit(now); {
	case !ok:
		p.open = 0
	case version == 0:
		p.open = max(p.open, r.Older.Until)
		if now >= r.Newer.From {
			p.open = max(p.open, r.Newer.Until)
		}
		p.hold = max(p.hold, now.Sub(p.open))
	default:
		if opened := max(r.Newer.From, p.rightsSince); version == r.Newer.Version && p.open != 0 && p.open < p.rightsSince+1 {
			p.hold = max(p.hold, opened.Sub(max(p.open, r.Older.Until)))
		}
		p.open = now
	}
}
