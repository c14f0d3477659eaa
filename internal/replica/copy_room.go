package replica

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/placewell/placewell/internal/replica/statedb"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A copy lies beside the replica's old state until it is whole. That state may hold what no other
// disk does, so it is never deleted for room. The replica declines a copy that would not fit.

const (
	// A replica that lacks room asks for no copy for retryRoomAfter, since each costs its source a flush.
	retryRoomAfter = 5 * time.Second
	// shortageLasts is how long it says so, if it is offered no other.
	shortageLasts = time.Minute
)

// A shortage is the error for a copy that does not fit.
type shortage struct {
	missing, free uint64
	at            time.Time
}

func (s *shortage) Error() string {
	return fmt.Sprintf("its disk has no room for a copy of the state, which needs %d MiB and a reserve, with %d MiB free; "+
		"make room, or start it empty if its group serves", s.missing>>20, s.free>>20)
}

// shortageWithin returns the latest shortage if it is recent, or nil.
func (g *Group) shortageWithin(d time.Duration) *shortage {
	if s := g.shortage.Load(); s != nil && time.Since(s.at) < d {
		return s
	}
	return nil
}

// shortageFor returns nil if the disk can take so many more bytes. A disk that is
// nearly full already may take a small copy, which frees the old state.
func (g *Group) shortageFor(missing uint64) *shortage {
	usage, err := g.fs.GetDiskUsage(g.config.Dir)
	if err == nil && missing+min(missing, reserveOf(usage)) > usage.AvailBytes {
		return &shortage{missing, usage.AvailBytes, time.Now()}
	}
	return nil
}

// reviewShortage ends a shortage once room has been made.
func (g *Group) reviewShortage() {
	if s := g.shortageWithin(shortageLasts); s != nil && g.shortageFor(s.missing) == nil {
		g.shortage.CompareAndSwap(s, nil)
	}
}

// decline gives up a copy that does not fit, at both ends.
func (g *Group) decline(ctx context.Context, conn *rpc.Conn, listing statedb.Listing) error {
	releaseCopy(ctx, conn, listing)
	err := g.db.DiscardIncoming()
	g.shortage.Store(g.shortageFor(g.db.Missing(listing)))
	return err
}

// roomFor returns a check that the rest of a copy still fits, since others may be using the disk too.
func (g *Group) roomFor(listing statedb.Listing) func() error {
	end := g.fetched.Load() + g.db.Missing(listing)
	return func() error {
		if s := g.shortageFor(end - min(end, g.fetched.Load())); s != nil {
			return s
		}
		return nil
	}
}

// checkedWriter writes only if check returns nil.
type checkedWriter struct {
	io.Writer
	check func() error
}

func (w checkedWriter) Write(p []byte) (int, error) {
	if err := w.check(); err != nil {
		return 0, err
	}
	return w.Writer.Write(p)
}
