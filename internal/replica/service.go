package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/statedb"
	"github.com/placewell/placewell/internal/replica/wal"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// The names carry the protocol's version.
const (
	memberService   = "replica/1"
	operatorService = "replica-operator/1"
)

// Between members. The request is the sender's address, and a stream follows.
const opEnvelopes = rpc.Op[string, struct{}](1)

// Between members, for a copy of the state.
const (
	opInvite    = rpc.Op[invitation, struct{}](3)
	opListCopy  = rpc.Op[copyRequest, statedb.Listing](4)
	opFetchFile = rpc.Op[copyRequest, struct{}](5) // the file comes on the stream
	opEndCopy   = rpc.Op[copyRequest, struct{}](6)
)

// From an Operator.
const (
	opDescribe  = rpc.Op[struct{}, description](1)
	opFound     = rpc.Op[founding, struct{}](2)
	opRecover   = rpc.Op[[]string, struct{}](3)
	opReplace   = rpc.Op[replacement, struct{}](4)
	opBackup    = rpc.Op[bool, struct{}](5) // whether it must be current
	opCopyAhead = rpc.Op[copySource, struct{}](6)
)

type description struct {
	Status     Status
	Configured []string // Config.Members, sorted
	Heard      []string `cbor:",omitempty"` // the replicas that have written to it since it started
}

type founding struct {
	// Anew lets the replica give up an unclaimed seat.
	Anew    bool     `cbor:",omitempty"`
	Restore bool     // a backup follows on the stream
	First   []byte   // a command to apply before any other
	Members []string `cbor:",omitempty"`
}

// restoreGap is how far a restored group's indexes jump, so that none that was
// used after the backup is used again.
const restoreGap = 1 << 40

func (g *Group) serve() {
	g.config.Server.SetName(g.config.Address)
	g.config.Server.Handle(memberService, []pki.Role{g.config.Role}, func(_ context.Context, peer rpc.Peer) rpc.Handler {
		if status, _ := g.Status(); !status.Unclaimed() && peer.Group != 0 && peer.Group != status.Group {
			return nil
		}
		member := rpc.NewMux()
		opEnvelopes.Handle(member, func(ctx context.Context, from string) (struct{}, error) { return g.receive(ctx, from, peer.Release) })
		opInvite.Handle(member, g.acceptInvitation)
		opListCopy.Handle(member, g.listCopy)
		opFetchFile.Handle(member, g.sendFile)
		opEndCopy.Handle(member, g.endCopy)
		return member.Serve
	})

	roles := pki.Operators(pki.Manager, g.config.Role)
	g.config.Server.Handle(operatorService, roles, func(_ context.Context, peer rpc.Peer) rpc.Handler {
		operators := rpc.NewMux()
		opDescribe.Handle(operators, g.describe)
		opFound.Handle(operators, func(ctx context.Context, f founding) (struct{}, error) { return g.found(ctx, peer.Identity, f) })
		opRecover.Handle(operators, g.recover)
		opReplace.Handle(operators, g.replace)
		opBackup.Handle(operators, g.backup)
		opCopyAhead.Handle(operators, g.copyAhead)
		if peer.Role.Limited() {
			return operators.Only(func(op uint16) bool { return op == uint16(opDescribe) }, fmt.Errorf("a %s cannot change or copy a replica", peer.Role))
		}
		return operators.Serve
	})
}

func sorted(addresses []string) []string { return slices.Sorted(slices.Values(addresses)) }

func checkSeat(address string, members []string) error {
	if err := consensus.CheckAddresses(members); err != nil {
		return err
	}
	if !slices.Contains(members, address) {
		return fmt.Errorf("this replica's address %s is not one of the members %v", address, members)
	}
	return nil
}

func (g *Group) describe(context.Context, struct{}) (d description, err error) {
	err = g.with(func(*consensus.Core) { d = description{g.status(), sorted(g.config.Members), g.heard()} })
	return d, err
}

// found makes this replica the first of a new group.
func (g *Group) found(ctx context.Context, founder pki.Identity, f founding) (_ struct{}, err error) {
	if g.config.Found != nil {
		if f.First, err = g.config.Found(founder, f.First); err != nil {
			return struct{}{}, err
		}
	}
	if len(f.First) > MaxCommand {
		return struct{}{}, fmt.Errorf("the first command is over the limit of %d bytes", MaxCommand)
	}
	if err := checkSeat(g.config.Address, f.Members); err != nil {
		return struct{}{}, err
	}
	var backup io.Reader
	if f.Restore {
		r, release := g.incoming(ctx)
		defer release()
		backup = r
	}
	return struct{}{}, g.stage(backup, func(staged *statedb.Staged) error {
		var empty bool
		begin := func(c *consensus.Core) {
			if f.Anew && c.MayLeaveSeat() {
				g.leaveSeat()
			}
			empty = !g.core.Status().Bootstrapped
			g.founding = empty
		}
		if err := g.with(begin); err != nil {
			return err
		} else if !empty {
			return ErrBootstrapped
		}
		index := uint64(1)
		if f.Restore {
			index = staged.Checkpoint.Index + restoreGap
		}
		stored := consensus.Stored{Checkpoint: consensus.Genesis(newID(), index, sorted(f.Members))}
		if f.First != nil {
			stored.Entries = append(stored.Entries, consensus.FirstEntry(stored.Checkpoint, f.First))
		}
		if err := g.storeGenesis(staged, stored); err != nil {
			g.stop(fmt.Errorf("founding the group: %w", err))
			return err
		}
		return g.with(func(*consensus.Core) { g.core, g.founding = g.newCore(stored), false })
	})
}

// storeGenesis writes the log first: without the state it is discarded, so a
// crash leaves an empty replica. A core with no group has no work under way.
func (g *Group) storeGenesis(staged *statedb.Staged, stored consensus.Stored) error {
	if err := g.log.Append(wal.Record{Reset: true, Entries: stored.Entries}); err != nil {
		return err
	}
	if err := staged.Install(stored.Checkpoint); err != nil {
		return err
	}
	return g.machine.Restore(g.db.DB)
}

func (g *Group) recover(_ context.Context, dead []string) (_ struct{}, err error) {
	stopped := g.with(func(c *consensus.Core) { err = c.Recover(dead) })
	return struct{}{}, errors.Join(stopped, err)
}

func (g *Group) backup(ctx context.Context, current bool) (struct{}, error) {
	if current {
		if _, err := g.Confirm(ctx); err != nil {
			return struct{}{}, err
		}
	}
	// The pipe lets Close interrupt a copy whose reader has stalled.
	r, w := io.Pipe()
	defer r.Close()
	defer context.AfterFunc(g.ctx, func() { w.CloseWithError(errClosed) })()
	go func() { w.CloseWithError(g.use(func() error { return g.copyState(w) })) }()
	_, err := io.Copy(rpc.StreamOf(ctx), r)
	return struct{}{}, err
}
