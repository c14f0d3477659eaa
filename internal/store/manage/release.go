package manage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/base/fanout"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/store/kv"
)

// Release asks which release a server runs.
func (c *Client) Release(ctx context.Context, address string) (release.Number, error) {
	conn, err := c.Pool().Get(ctx, address)
	if err != nil {
		return 0, err
	}
	return conn.Release(), nil
}

// Releases asks all the servers at once, and leaves out those that do not answer.
func (c *Client) Releases(ctx context.Context, servers []string) map[string]release.Number {
	return fanout.Answers(servers, func(address string) (release.Number, error) { return c.Release(ctx, address) })
}

// RequireRelease fails if a server of m runs an earlier release, which cannot read rows of RowFormat. One that
// is silent is passed over, since it will refuse those rows when it returns.
func (c *Client) RequireRelease(ctx context.Context, m *kv.Map) (err error) {
	ctx, cancel := context.WithTimeout(ctx, inspectFor/2)
	defer cancel()
	servers := slices.Concat(m.Shards...)
	releases := c.Releases(ctx, servers)
	for _, address := range servers {
		if runs, answered := releases[address]; answered && runs < release.Current {
			err = errors.Join(err, fmt.Errorf("every store server must run %s for this command, and %s runs %s; restart it with the new binary", release.Current, address, runs))
		}
	}
	return err
}
