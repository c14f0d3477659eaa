package kv

import (
	"cmp"
	"context"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
)

// OpTend takes a Chore, and gives an Answer whose Value is an encoded Page. It is harmless to repeat.
const OpTend uint16 = 62

// A Chore is a page's worth of upkeep on a table. The shard paces it, so that requests do not feel it.
//
// With KeepFor, it deletes the records from Page.Next on that were last written at least that long ago, by the shard's
// calendar and by Now. It answers with where to go on. Otherwise it gives each record of the Page its Value, if it has the
// Revision and no lock, and answers with the others. That does not count as a write of the record for its expiry.
//
// An index entry must not go before its record. So with KeepFor, the chore only answers with those that are old enough.
type Chore struct {
	// Version is as in a Write.
	Version uint64
	KeepFor time.Duration
	Now     Instant
	// Page.Next has the space, and a slot of the shard that is to do the chore.
	Page Page
}

// Append appends the encoding of c.
func (c *Chore) Append(buf []byte) []byte {
	buf = field.AppendUints(buf, c.Version, uint64(c.KeepFor), uint64(c.Now), uint64(c.Page.Next.Instant))
	page := c.Page
	page.Next.Instant = 0
	return page.Append(buf)
}

// Parse reverses Append. The Values refer to b.
func (c *Chore) Parse(b []byte) error {
	in := field.Read(b)
	c.Version, c.KeepFor, c.Now = in.Uint(), time.Duration(in.Int(int(MaxExpiry))), Instant(in.Uint())
	instant, err := Instant(in.Uint()), c.Page.Parse(in.Rest())
	c.Page.Next.Instant = instant
	return cmp.Or(in.End(), err)
}

// Tend implements Store.
func (c *Client) Tend(ctx context.Context, chore Chore) (page Page, _ error) {
	answer, err := c.run(ctx, &operation{listing: &chore.Page.Next, chore: &chore, op: OpTend, slot: chore.Page.Next.Slot})
	if err != nil {
		return page, err
	}
	if err := page.Parse(answer.Value); err != nil {
		return page, outcome.Refused("store: reading a page: %w", err)
	}
	return page, nil
}
