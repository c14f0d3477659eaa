package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/statedb"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// filesAtOnce keeps the link busy while a file is checked at one end or synced at the other.
	filesAtOnce = 4
	// A copy that brings no bytes for this long is broken off, so that a source
	// that hangs cannot keep the next one out.
	copyTimeout = 30 * time.Second
)

var errSilentSource = errors.New("the source of the copy fell silent")

// offer is a received state that the core may decide to install.
type offer struct {
	install   func() error
	installed chan struct{}
}

// acceptInvitation returns once a copy is installed, or proves not to be needed.
func (g *Group) acceptInvitation(ctx context.Context, in invitation) (struct{}, error) {
	e, err := consensus.ParseEnvelope(in.From, in.Envelope)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, g.whileCopying(ctx, func(ctx context.Context) error { return g.takeCopy(ctx, in, e) })
}

// whileCopying runs f once no other copy is arriving. Its context also ends when the replica stops.
func (g *Group) whileCopying(ctx context.Context, f func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.ctx, cancel)()
	select {
	case g.copying <- struct{}{}:
		defer func() { <-g.copying }()
	case <-ctx.Done():
		return ctx.Err()
	}
	return g.use(func() error { return f(ctx) })
}

func (g *Group) takeCopy(ctx context.Context, in invitation, e consensus.Envelope) error {
	status, _ := g.Status()
	term := e.Raft.GetTerm()
	if status.Group != e.Group || status.Term > term {
		return fmt.Errorf("%s does not follow %s", g.config.Address, in.From)
	}
	listing := g.db.Incoming()
	if listing.Group != e.Group || !consensus.Admits(term, listing.Term) || listing.Index+1 < in.FirstLog || listing.Index <= status.Applied {
		listing = statedb.Listing{}
	}
	conn, listing, err := g.openCopy(ctx, in.From, listing)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := g.fetchFiles(ctx, conn, listing); err != nil {
		return err
	}
	at, err := g.db.Received(listing)
	if err != nil {
		return errors.Join(fmt.Errorf("the copy from %s does not open: %w", listing.Source, err), g.db.DiscardIncoming())
	}
	// If the sender has been deposed meanwhile, the copy stays for its successor's invitation.
	if !consensus.Admits(term, listing.Term) {
		return fmt.Errorf("%s no longer leads", in.From)
	}
	installed, err := g.offer(e, at, func() error { return g.db.InstallIncoming(listing) })
	if installed {
		g.hasIncoming.Store(false)
		releaseCopy(ctx, conn, listing)
	}
	return err
}

// releaseCopy tells the source that its files are no longer needed.
func releaseCopy(ctx context.Context, conn *rpc.Conn, listing statedb.Listing) {
	ctx, cancel := context.WithTimeout(ctx, linkTimeout)
	defer cancel()
	_, _ = opEndCopy.Call(ctx, conn, copyRequest{ID: listing.ID}) // Otherwise the source drops it once it is idle.
}

// openCopy returns a connection to the source of the copy that was begun, if that still has it.
// Otherwise it begins a new copy from the leader.
func (g *Group) openCopy(ctx context.Context, leader string, begun statedb.Listing) (*rpc.Conn, statedb.Listing, error) {
	if short := g.shortageWithin(retryRoomAfter); short != nil {
		return nil, begun, short
	}
	if begun.ID != "" {
		conn, listing, err := g.askForCopy(ctx, begun.Source, begun.ID)
		switch {
		case err == nil && listing.ID == begun.ID:
			return conn, begun, nil
		case err == nil:
			conn.Close()
		case begun.Source == leader:
			return nil, begun, err
		}
	}
	conn, listing, err := g.askForCopy(ctx, leader, "")
	if err != nil {
		return nil, listing, err
	}
	g.hasIncoming.Store(true)
	if err := g.db.Begin(listing); err != nil {
		conn.Close()
		return nil, listing, err
	}
	g.config.Logger.Info("copying the state", "source", leader, "files", len(listing.Sizes))
	return conn, listing, nil
}

func (g *Group) askForCopy(ctx context.Context, source, id string) (*rpc.Conn, statedb.Listing, error) {
	// A busy host may miss one dial, and a copy whose source seems to have stopped begins again.
	const redials = 2
	conn, err := g.dial(source)
	for try := 0; err != nil && id != "" && try < redials && ctx.Err() == nil; try++ {
		conn, err = g.dial(source)
	}
	if err != nil {
		return nil, statedb.Listing{}, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, copyTimeout, errSilentSource)
	defer cancel()
	listing, err := opListCopy.Call(ctx, conn, copyRequest{For: g.config.Address, ID: id})
	if err != nil {
		conn.Close()
	}
	return conn, listing, err
}

func (g *Group) fetchFiles(ctx context.Context, conn *rpc.Conn, listing statedb.Listing) error {
	err := g.fetchWhileRoom(ctx, conn, listing)
	if _, short := errors.AsType[*shortage](err); short {
		return errors.Join(err, g.decline(ctx, conn, listing))
	}
	return err
}

func (g *Group) fetchWhileRoom(ctx context.Context, conn *rpc.Conn, listing statedb.Listing) error {
	checkRoom := g.roomFor(listing)
	if err := checkRoom(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(copyTimeout, func() { cancel(errSilentSource) })
	defer silence.Stop()
	progressed := func(n int) {
		silence.Reset(copyTimeout)
		g.fetched.Add(uint64(n))
	}
	fetching, ctx := errgroup.WithContext(ctx)
	fetching.SetLimit(filesAtOnce)
	for name := range listing.Sizes {
		fetch := func(w io.Writer, offset int64) error {
			stream, err := opFetchFile.Open(ctx, conn, copyRequest{g.config.Address, listing.ID, name, offset})
			if err != nil {
				return err
			}
			defer stream.Close()
			_, err = io.CopyBuffer(checkedWriter{progressWriter{w, progressed}, checkRoom}, stream, make([]byte, sendSize))
			return err
		}
		fetching.Go(func() error {
			if err := context.Cause(ctx); err != nil {
				return err
			}
			return g.db.ReceiveFile(listing, name, fetch)
		})
	}
	return fetching.Wait()
}

// offer gives the core a received state. If the core takes it, offer waits until the log writer has run install.
func (g *Group) offer(e consensus.Envelope, at consensus.Checkpoint, install func() error) (installed bool, err error) {
	o := &offer{install, make(chan struct{})}
	err = g.with(func(c *consensus.Core) {
		g.offered = o
		c.Offer(e, at)
		installed = c.Installing()
	})
	if !installed {
		return false, err
	}
	select {
	case <-o.installed:
		return true, nil
	case <-g.ctx.Done():
		return false, errClosed
	}
}

func (g *Group) install() error {
	if err := g.storeHeld(); err != nil {
		return err
	}
	if err := g.offered.install(); err != nil {
		return err
	}
	return g.machine.Restore(g.db.DB)
}
