package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/workload"
)

// RecordsPath is the route by which the generated program reads counters.
const RecordsPath = "/trial/records"

// Read returns the counts of some records of a table, and the attempt that gave
// them. It tries until ctx ends.
func (c *Client) Read(ctx context.Context, table string, keys []string) (counts []int64, a history.Attempt, err error) {
	var g *gateway
	a, err = persist(ctx, func() history.Attempt {
		g = c.pick(g)
		return c.get(g, url.Values{"table": {table}, "key": keys})
	})
	if err == nil {
		err = json.Unmarshal(a.Body, &counts)
	}
	if err == nil && len(counts) != len(keys) {
		err = fmt.Errorf("got %d counts for %d keys", len(counts), len(keys))
	}
	return counts, a, err
}

func (c *Client) get(g *gateway, query url.Values) history.Attempt {
	return c.exchange(g, fmt.Appendf(nil, "GET %s?%s HTTP/1.1\r\nHost: %s\r\n\r\n", RecordsPath, query.Encode(), g.host), RetryFor)
}

// AwaitServing returns when every gateway serves that version or a later one.
func (c *Client) AwaitServing(ctx context.Context, version uint64) error {
	return errors.Join(c.atEach(nil, func(g *gateway) error {
		_, err := persist(ctx, func() history.Attempt {
			a := c.get(g, nil)
			if a.Answered() && a.Version < version {
				a.Outcome = "served by version " + strconv.FormatUint(a.Version, 10)
			}
			return a
		})
		return err
	})...)
}

// AwaitRecovery sends probes until each gateway that is not lost has answered
// each route, and returns what still fails when ctx ends.
func (c *Client) AwaitRecovery(ctx context.Context, w *workload.Workload, t Traffic, lost []string, record func(*history.Request)) []error {
	var count atomic.Int64
	return c.atEach(lost, func(g *gateway) error {
		for _, route := range w.Routes {
			_, err := persist(ctx, func() history.Attempt {
				n := count.Add(1)
				r := &history.Request{
					ID: fmt.Sprintf("%s-back-%d", t.Run, n), Route: route, Key: t.KeyBase + n%w.Traffic.Keys, Due: c.now(),
				}
				r.Attempts = append(r.Attempts, c.probe(r, g))
				record(r)
				return r.Attempts[0]
			})
			if err != nil {
				return fmt.Errorf("route %s: %w", route.Name, err)
			}
		}
		return nil
	})
}

func (c *Client) atEach(except []string, f func(*gateway) error) []error {
	errs := make([]error, len(c.gateways))
	var wg sync.WaitGroup
	for i, g := range c.gateways {
		if !slices.Contains(except, g.url) {
			wg.Go(func() { errs[i] = f(g) })
		}
	}
	wg.Wait()
	return slices.DeleteFunc(errs, func(err error) bool { return err == nil })
}

// persist tries until an attempt is answered or ctx ends.
func persist(ctx context.Context, try func() history.Attempt) (history.Attempt, error) {
	for {
		a := try()
		if a.Answered() {
			return a, nil
		}
		if !sleep(ctx, 250*time.Millisecond) {
			return a, errors.New(a.String())
		}
	}
}
