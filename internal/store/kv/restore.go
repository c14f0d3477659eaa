package kv

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
)

// startsWithin is how long a restore waits for servers that may have been started only a moment ago.
const startsWithin = 30 * time.Second

// Restore loads a backup into a store that no client has written to, whatever
// its engine and number of shards. Shards whose servers are empty are set up again.
// It checks the whole backup before it changes anything, and the store serves nobody
// from then until it has all of it. After an error, it may be run again.
func (c *Client) Restore(ctx context.Context, backup io.ReadSeeker) error {
	r := c.routes.Load()
	if len(r.links) == 0 {
		return errNoShards
	}
	if err := readBackup(backup, func(*Page) error { return nil }); err != nil {
		return err
	}
	if _, err := backup.Seek(0, io.SeekStart); err != nil {
		return err
	}
	if err := c.holdAll(ctx, &r.Map); err != nil {
		return err
	}
	err := readBackup(backup, func(p *Page) error {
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
	for shard := 0; err == nil && shard < len(r.links); shard++ {
		err = c.Claim(ctx, shard)
	}
	return err
}

// holdAll holds no shard unless all can be, so that a refusal leaves the store as it was.
func (c *Client) holdAll(ctx context.Context, m *Map) error {
	draw := func() Topology {
		return DiscoverTopology(m, func(servers []string) Inspection { return c.Inspect(ctx, servers) })
	}
	topology := draw()
	for end := time.Now().Add(startsWithin); topology.Silence() != "" && time.Now().Before(end) && sleep.For(ctx, maxPause); {
		topology = draw()
	}
	if silence := topology.Silence(); silence != "" {
		return fmt.Errorf("%s; start all its servers, empty if their disks are lost, or give up these addresses with `placewell shard forget`", silence)
	}
	if topology.Map.size() != m.size() || topology.Map.Generation() != m.Generation() {
		return fmt.Errorf("%w: the store has a later one; try again", ErrBadMap)
	}
	for i, in := range topology.Shards {
		if in.Used {
			return fmt.Errorf("%w, and %s was. A backup is of one instant, so it replaces every shard: "+
				"stop the servers of each, and start them empty", InUse.Err(), topology.Name(i))
		}
	}
	for i := range topology.Shards {
		if err := c.Hold(ctx, i); err != nil {
			return err
		}
	}
	return nil
}
