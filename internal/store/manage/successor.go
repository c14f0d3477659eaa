package manage

import (
	"context"
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/store/kv"
)

// SharesDatabase reports whether a shard's servers use a database, which fresh must then use too. Such a
// server holds nothing of its own, so it can take another's place at once. An embedded shard gives false.
func (c *Client) SharesDatabase(ctx context.Context, servers []string, fresh string) (bool, error) {
	describe := func(address string) (kv.Description, error) {
		ctx, cancel := context.WithTimeout(ctx, inspectFor)
		defer cancel()
		return c.Describe(ctx, address)
	}
	offered, silence := describe(fresh)
	for _, address := range servers {
		switch held, err := describe(address); {
		case err != nil:
		case held.Database != "" && silence != nil:
			return false, silence
		case held.Database != offered.Database:
			return false, fmt.Errorf("%s and %s do not use the same database", address, fresh)
		default:
			return held.Database != "", nil
		}
	}
	if offered.Database == "" {
		return false, nil
	}
	// No other server answers, so fresh can serve, and its database says whose it is.
	found := c.Inspect(ctx, []string{fresh})
	if !found.Answered() || !slices.ContainsFunc(found.Settings.Map.Shards[found.Settings.Index], func(s string) bool { return slices.Contains(servers, s) }) {
		return false, fmt.Errorf("the database of %s does not show that it holds the shard of %s", fresh, servers[0])
	}
	return true, nil
}
