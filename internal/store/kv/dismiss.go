package kv

import (
	"context"
	"encoding/binary"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/base/outcome"
)

// Dismissal returns the request that dismisses a holder at one shard. A shard refuses the writes of a
// holder that has a session. This write never wins, and as a later try it leaves a session behind, on any
// shard and whatever its key. Unlike other sessions, that one never expires.
func Dismissal(holder uint64) *Request {
	return &Request{
		Ticket: Ticket{Client: holder, Sequence: 1, Settled: 1, Try: 1},
		Write:  Write{Key: Key{Space: nowhere}, If: 1, Delete: true},
	}
}

// nowhere is a space with no records.
const nowhere = "/nothing"

// Dismisses reports whether r is a Dismissal, and not the question that earlier clients asked about one.
func (r *Request) Dismisses() bool { return r.Key.Space == nowhere && r.Holder == 0 }

// PermitSpace has the permits, and cannot be the name of a table.
const PermitSpace = "/job-permits"

// Permit returns the key of the record without which a Client sends no write of a holder. Dismissals are not in
// backups, do not move to a new shard and go back with a shard that loses writes. A permit is deleted with
// the dismissal, and is an ordinary record.
func Permit(holder uint64) Key {
	return Key{Space: PermitSpace, Name: string(binary.BigEndian.AppendUint64(nil, holder))}
}

// HolderOf returns the holder of the permit with a name, or 0.
func HolderOf(permit string) uint64 {
	if len(permit) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64([]byte(permit))
}

// NewHolder returns a random holder whose Permit lies in the slot of name, so that the two never go back in time apart.
func NewHolder(name string) uint64 {
	var encoded [8]byte
	for slot := Slot(name); ; {
		holder := rand.Uint64() | 1
		if binary.BigEndian.PutUint64(encoded[:], holder); Slot(string(encoded[:])) == slot {
			return holder
		}
	}
}

// checkPermit returns how many shards may take a write. Any later dismissal of its holder reaches all of those.
func (c *Client) checkPermit(ctx context.Context, holder uint64) (shards int, _ error) {
	shards = len(c.routes.Load().links)
	permit, err := c.Get(ctx, Permit(holder))
	if err == nil && permit.Revision == 0 {
		err = ErrDismissed
	}
	return shards, err
}

// Dismiss implements Store.
func (c *Client) Dismiss(ctx context.Context, holder uint64) error {
	for {
		r := c.routes.Load()
		if len(r.links) == 0 {
			return outcome.Refused("store: %w", ErrNoShards)
		}
		var group errgroup.Group
		for _, l := range r.present {
			group.Go(func() error {
				a := c.newAttempts(ctx)
				return l.do(&a, func(p *path) error {
					answer, err := exchange(ctx, p, OpSwap, 0, Dismissal(holder).Append)
					c.SetMap(answer.Map)
					return err
				})
			})
		}
		if err := group.Wait(); err != nil {
			return outcome.Unknown("%w", err)
		}
		if len(c.routes.Load().links) == len(r.links) {
			return nil
		}
	}
}
