package sim

import (
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
)

// follower passes countdowns on.
type follower struct {
	*host
	bounds lease.Follower
	// A follower of v0.6.0 batches, and keeps no bounds. Each batch answers the requests that came before it began.
	batches bool
	waiting map[control.Version][]func(lease.Countdown)
	began   time.Duration
}

func (w *world) newFollowers(count int) (followers []*follower) {
	for range count {
		followers = append(followers, &follower{host: w.newHost(), waiting: map[control.Version][]func(lease.Countdown){}})
	}
	return followers
}

// count asks a follower, or else the leader, as a node's keeper does.
func (n *node) count(request lease.Request) {
	answer := func(from *host) func(lease.Countdown) {
		return func(c lease.Countdown) {
			from.inTurn(func() { n.send(from, n.host, func() { n.take(func() { n.holder.Tighten(n.clock(), request, c) }) }) })
		}
	}
	if l := n.leader; (n.holder.Delegates() || n.log.flaky && n.chance(0.5)) && len(n.followers) > 0 {
		n.turn++
		f := n.followers[(n.id>>1+n.turn)%uint64(len(n.followers))]
		n.send(n.host, f.host, func() { f.inTurn(func() { f.answer(l, request.Countdown, answer(f.host)) }) })
	} else {
		n.send(n.host, l.host, func() { l.inTurn(func() { l.count(request.Countdown, answer(l.host)) }) })
	}
}

// count needs no quorum round, so a leader that has been deposed answers too.
func (l *leader) count(green control.Version, answer func(lease.Countdown)) {
	if c, ok := l.driver.Leases.Countdown(l.clock(), green); ok {
		answer(c)
	}
}

func (f *follower) answer(l *leader, green control.Version, answer func(lease.Countdown)) {
	if f.batches {
		f.join(l, green, answer)
		return
	}
	sent := f.clock()
	own, known := f.bounds.Countdown(sent, green)
	if known {
		answer(own)
	}
	if due := f.bounds.Ask(sent); known && !due {
		return
	}
	f.askLeader(l, green, func(c lease.Countdown) {
		f.bounds.Take(sent, f.clock(), green, c)
		if !known {
			answer(c)
		}
	})
}

func (f *follower) askLeader(l *leader, green control.Version, take func(lease.Countdown)) {
	f.pass(f.host, l.host, func() {
		l.count(green, func(c lease.Countdown) { f.pass(l.host, f.host, func() { take(c) }) })
	})
}

func (f *follower) join(l *leader, green control.Version, answer func(lease.Countdown)) {
	if f.waiting[green] = append(f.waiting[green], answer); len(f.waiting[green]) > 1 {
		return
	}
	f.began = max(f.now, f.began+lease.RoundEvery)
	f.after(f.began-f.now, f.runs(func() {
		batch := f.waiting[green]
		delete(f.waiting, green)
		f.askLeader(l, green, func(c lease.Countdown) {
			for _, answer := range batch {
				answer(c)
			}
		})
	}))
}

// pass sends a message that takes its turn at both ends.
func (w *world) pass(from, to *host, deliver func()) {
	from.inTurn(func() { w.send(from, to, func() { to.inTurn(deliver) }) })
}
