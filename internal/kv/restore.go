package kv

import (
	"context"
	"io"
)

// Restore loads a backup into a store that no client has written to, whatever
// its engine and number of shards. It checks the whole backup before it loads
// any of it. After an error, it may be run again.
func (c *Client) Restore(ctx context.Context, backup io.ReadSeeker) error {
	r := c.routes.Load()
	if len(r.links) == 0 {
		return errNoShards
	}
	if err := readBackup(backup, func(*Page) error { return nil }); err != nil {
		return err
	}
	for shard := range r.links {
		if err := c.Load(ctx, shard, Load{Restore: true}); err != nil {
			return err
		}
	}
	if _, err := backup.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return readBackup(backup, func(p *Page) error {
		parts := map[int][]Entry{}
		for _, e := range p.Entries {
			shard := r.Owner(Slot(e.Name))
			parts[shard] = append(parts[shard], e)
		}
		for shard, entries := range parts {
			part := Page{Next: p.Next, Entries: entries}
			if err := c.Load(ctx, shard, Load{Page: part.Append(nil), Restore: true}); err != nil {
				return err
			}
		}
		return nil
	})
}
