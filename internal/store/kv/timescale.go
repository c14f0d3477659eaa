package kv

import (
	"context"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// OpTimescale asks a server to read its timescale.
const OpTimescale = rpc.Op[struct{}, TimescaleReading](74)

// A TimescaleReading is the time on a timescale, which is a clock that is never set. Each server keeps
// one on its monotonic clock. When it needs another time, it begins another timescale with a new name.
type TimescaleReading struct {
	Name string
	Time Instant
	// Slow means that the timescale runs at half speed, to let the time of day catch up with it.
	Slow bool `cbor:",omitempty"`
}

// Timescale asks a server to read its timescale.
func (c *Client) Timescale(ctx context.Context, address string) (TimescaleReading, error) {
	return callServer(ctx, c, address, OpTimescale)
}

// Timescales lists the names of some timescales, with dots between them.
type Timescales string

// TimescalesOf returns the list of some names.
func TimescalesOf(names []string) Timescales { return Timescales(strings.Join(names, ".")) }

// List reverses TimescalesOf.
func (t Timescales) List() []string {
	return strings.FieldsFunc(string(t), func(r rune) bool { return r == '.' })
}

// An Agreement lists the timescales on which a shard dates its commits, from the commit At until its next Agreement.
// Shards that date their commits on one timescale give them instants in the order of real time.
//
// What has changed since the last Agreement holds for every commit that follows the one at After. The first of those is at From.
type Agreement struct {
	At, After, From Instant
	Timescales      Timescales
}

// ShareAName reports whether some name is in all of the lists. It does if there are none.
func ShareAName(lists [][]string) bool {
	inAll := func(name string) bool {
		return !slices.ContainsFunc(lists, func(list []string) bool { return !slices.Contains(list, name) })
	}
	return len(lists) == 0 || slices.ContainsFunc(lists[0], inAll)
}
