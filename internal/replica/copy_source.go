package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/diskwatch"
	"github.com/placewell/placewell/internal/replica/statedb"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A member that the log cannot bring up to date gets a copy of the state's files. The leader only
// invites it to take one. The member then fetches the files, so it can go on where it left off, and
// from the same source even if another replica leads by then.

// An invitation asks a member to install a copy. Its answer comes when the member has done so.
type invitation struct {
	From     string
	Envelope []byte // a snapshot envelope
	FirstLog uint64 // the sender's log has no entry before this, so a copy that ends earlier is of no use
}

// A copyRequest names a member's copy at its source.
type copyRequest struct {
	For, ID string
	Name    string // of a file, which is wanted from Offset on
	Offset  int64
}

const (
	snapshotRetry = 500 * time.Millisecond
	// exportIdle is how long the files of a copy are kept for a member that does not fetch them.
	exportIdle = 5 * time.Minute
)

// exports are the copies that this replica has set aside, at most one for each member.
type exports struct {
	mu       sync.Mutex
	byMember map[string]*export
}

type export struct {
	statedb.Listing
	member string
	used   atomic.Pointer[time.Time]
}

func (e *export) touch() { e.used.Store(new(time.Now())) }

// sendSnapshot has a member install a copy of the state, and tells the core how that ended.
func (g *Group) sendSnapshot(e consensus.Envelope) {
	var busy bool
	_ = g.with(func(*consensus.Core) { busy, g.sending[e.Address] = g.sending[e.Address], true })
	err := errors.New("another is under way")
	if !busy {
		err = g.invite(e)
	}
	if err != nil && sleep.For(g.ctx, snapshotRetry) {
		g.config.Logger.Warn("a member could not copy the state", "member", e.Address, "error", err)
	}
	_ = g.with(func(c *consensus.Core) {
		if !busy {
			delete(g.sending, e.Address)
		}
		c.SnapshotSent(e, err == nil)
	})
}

func (g *Group) invite(e consensus.Envelope) error {
	conn, err := g.dial(e.Address) // its own, so that heartbeats do not queue behind the copy
	if err != nil {
		return err
	}
	defer conn.Close()
	first, _ := g.log.Extent()
	_, err = opInvite.Call(g.ctx, conn, invitation{g.config.Address, e.Append(nil), first})
	return err
}

// listCopy returns the listing of the copy that a request names, if that is still here. If it names none, a new one is made.
func (g *Group) listCopy(_ context.Context, r copyRequest) (listing statedb.Listing, err error) {
	if r.ID != "" {
		if e := g.exportFor(r); e != nil {
			listing = e.Listing
		}
		return listing, nil
	}
	err = g.use(func() error {
		files, before, err := g.export()
		if err != nil {
			return err
		}
		after, _ := g.Status()
		listing = statedb.Listing{FileSet: files, Source: g.config.Address, Group: before.Group, Index: before.Applied, Term: after.Term}
		e := &export{Listing: listing, member: r.For}
		e.touch()
		g.exports.mu.Lock()
		former := g.exports.byMember[r.For]
		g.exports.byMember[r.For] = e
		g.exports.mu.Unlock()
		if former != nil {
			return g.db.Unexport(former.FileSet)
		}
		return nil
	})
	return listing, err
}

// export sets the state's files aside, and returns a status from before that. A replica that cannot
// give a whole copy has a failing disk: it gives way, so that an empty member can get one from another.
func (g *Group) export() (files statedb.FileSet, before Status, err error) {
	before, _ = g.Status()
	if err := g.storeHeld(); err != nil {
		return files, before, err
	}
	if files, err = g.db.Export(g.ctx); err == nil {
		err = g.db.CheckExport(files, before.Applied)
	}
	if err == nil {
		return files, before, nil
	}
	if g.ctx.Err() == nil && !diskwatch.Exhausted(err) {
		g.health.noteFailedRead(fmt.Errorf("%w: %w", statedb.ErrDamaged, err))
	}
	return files, before, errors.Join(err, g.db.Unexport(files))
}

func (g *Group) exportFor(r copyRequest) *export {
	g.exports.mu.Lock()
	defer g.exports.mu.Unlock()
	if e := g.exports.byMember[r.For]; e != nil && e.ID == r.ID {
		e.touch()
		return e
	}
	return nil
}

// sendFile streams one file of a copy. It uses only files, so it need not end before the replica does.
func (g *Group) sendFile(ctx context.Context, r copyRequest) (struct{}, error) {
	e := g.exportFor(r)
	if e == nil {
		return struct{}{}, fmt.Errorf("%s no longer has the copy", g.config.Address)
	}
	err := g.db.SendFile(progressWriter{rpc.StreamOf(ctx), func(int) { e.touch() }}, e.FileSet, r.Name, r.Offset)
	if errors.Is(err, statedb.ErrDamaged) {
		// The member must get a new copy, from whoever leads once this replica has given way.
		g.health.noteFailedRead(err)
		g.dropExports(func(other *export) bool { return other == e })
	}
	return struct{}{}, err
}

func (g *Group) endCopy(_ context.Context, r copyRequest) (struct{}, error) {
	g.dropExports(func(e *export) bool { return e.ID == r.ID })
	return struct{}{}, nil
}

// oldestExport returns the index after which the log must go on from the oldest copy that is set aside.
func (g *Group) oldestExport() uint64 {
	g.exports.mu.Lock()
	defer g.exports.mu.Unlock()
	oldest := uint64(math.MaxUint64)
	for _, e := range g.exports.byMember {
		oldest = min(oldest, e.Index)
	}
	return oldest
}

// dropExports removes the copies that are not wanted any more.
func (g *Group) dropExports(unwanted func(*export) bool) {
	var dropped []*export
	g.exports.mu.Lock()
	for member, e := range g.exports.byMember {
		if unwanted(e) {
			dropped = append(dropped, e)
			delete(g.exports.byMember, member)
		}
	}
	g.exports.mu.Unlock()
	for _, e := range dropped {
		if err := g.db.Unexport(e.FileSet); err != nil {
			g.config.Logger.Warn("a copy of the state stays on disk until the next start", "error", err)
		}
	}
}

// progressWriter calls progressed after each write.
type progressWriter struct {
	io.Writer
	progressed func(bytes int)
}

func (w progressWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	w.progressed(n)
	return n, err
}
