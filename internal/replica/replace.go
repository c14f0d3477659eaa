package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/statedb"
	"github.com/placewell/placewell/internal/transport/rpc"
)

type replacement struct {
	From, To    string
	Incarnation uint64 `cbor:",omitempty"` // of the replica at To
}

// Replace moves a member's seat to an empty replica at another address, and
// waits until that has caught up. The old member may be dead or alive. It is safe
// to repeat, and a repeat goes on with the copy that was begun.
func (o Operator) Replace(ctx context.Context, from, to string) error {
	if err := retry(ctx, func() error { return o.tryReplace(ctx, from, to) }); err != nil {
		return err
	}
	o.Members = append(slices.DeleteFunc(slices.Clone(o.Members), func(a string) bool { return a == from }), to)
	return retry(ctx, func() error {
		if err := checkRoomOf(o.describe(ctx, to).Status); err != nil {
			return err
		}
		// A group whose other disks are full cannot commit until a second member has been replaced.
		return o.checkHealth(ctx, []string{to}, consensus.CannotCommit)
	})
}

// checkRoomOf fails for a replica that cannot take the copy which it needs.
func checkRoomOf(s Status) error {
	if s.Full && s.Applied == 0 {
		return fmt.Errorf("%s lacks room for the state; make room on its disk, or choose another server (%s)", s.Address, s.Waiting)
	}
	return nil
}

// checkRelease fails for a replica that might stop at the group's first command, or at its state.
func checkRelease(address string, runs, leader release.Number) error {
	if runs < leader {
		return fmt.Errorf("%s runs %v, and the group's leader runs %v; upgrade it first", address, runs, leader)
	}
	return nil
}

func (o Operator) tryReplace(ctx context.Context, from, to string) error {
	leader, err := o.leader(ctx)
	if err != nil {
		return err
	}
	seats := addresses(leader.Members)
	old := slices.Index(seats, from)
	if slices.Contains(seats, to) && old < 0 {
		return nil
	}
	fresh := o.describe(ctx, to).Status
	switch {
	case fresh.Unreachable:
		return outcome.Refused("%s must be running, and gave %s", to, fresh.Waiting)
	case !fresh.Vacant():
		return fmt.Errorf("%s is not empty", to)
	case fresh.Address != to:
		return fmt.Errorf("the server at %s calls itself %s; give that address, or start it with another --advertise", to, fresh.Address)
	}
	if err := errors.Join(checkRoomOf(fresh), checkRelease(to, fresh.Release, leader.Release)); err != nil {
		return err
	}
	// A member that answers keeps its seat until its successor has the files, so that the group is not one short meanwhile.
	// It need not be healthy, which no member is for a moment after an election.
	// A leader is first refused, which makes it hand over: the files must come from the replica that will lead.
	if old >= 0 && leader.Members[old].Heard && from != leader.Address {
		if err := o.copyAhead(ctx, to, leader); err != nil {
			return err
		}
		// It stayed free for other groups during the copy, so one may have taken it.
		if now := o.describe(ctx, to).Status; !now.Vacant() || now.Incarnation != fresh.Incarnation {
			return outcome.Refused("%s has changed during its copy", to)
		}
	}
	err = o.on(ctx, leader.Address, func(conn *rpc.Conn) error {
		_, err := opReplace.Call(ctx, conn, replacement{from, to, fresh.Incarnation})
		return err
	})
	if errors.Is(err, outcome.ErrUnknown) {
		return outcome.Refused("%s may not have its seat yet (%v)", to, err) // The next try finds out.
	}
	return err
}

// copyAhead has an empty replica fetch the leader's files. It refuses after a while, so that the caller looks at the group again.
func (o Operator) copyAhead(ctx context.Context, to string, leader Status) error {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	if err := o.on(ctx, to, func(conn *rpc.Conn) error {
		_, err := opCopyAhead.Call(ctx, conn, copySource{leader.Address, leader.Group, leader.Term})
		return err
	}); err != nil {
		return outcome.Refused("%s has yet to copy the state (%v)", to, err)
	}
	return nil
}

// A copySource is a leader, in a term.
type copySource struct {
	Address     string
	Group, Term uint64
}

// copyAhead fetches a copy, and leaves it for an invitation. The replica stays empty, so it may yet be put to another use.
func (g *Group) copyAhead(ctx context.Context, leader copySource) (struct{}, error) {
	return struct{}{}, g.whileCopying(ctx, func(ctx context.Context) error {
		if status, _ := g.Status(); !status.Vacant() {
			return errors.New("it is not empty")
		}
		begun := g.db.Incoming()
		if begun.Group != leader.Group || !consensus.Admits(leader.Term, begun.Term) {
			begun = statedb.Listing{}
		}
		conn, listing, err := g.openCopy(ctx, leader.Address, begun)
		if err != nil {
			return err
		}
		defer conn.Close()
		return g.fetchFiles(ctx, conn, listing)
	})
}

func (g *Group) replace(ctx context.Context, r replacement) (struct{}, error) {
	conn, err := g.dial(r.To)
	if err != nil {
		return struct{}{}, err
	}
	conn.Close()
	if err := checkRelease(r.To, conn.Release(), release.Current); err != nil {
		return struct{}{}, err
	}
	p := g.newPending()
	err = g.with(func(c *consensus.Core) { c.Replace(p, r.From, r.To, r.Incarnation) })
	if err == nil {
		_, err = p.Wait(ctx)
	}
	return struct{}{}, err
}
