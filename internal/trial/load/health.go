package load

import (
	"context"
	"net/http"
	"time"
)

// The health checks are those of deploy/haproxy.cfg.
const (
	checkEvery   = time.Second
	checksToFail = 2
)

// checkHealth keeps requests from a gateway while it fails its checks, until ctx ends. Without that, a
// gateway that has fallen silent would be sent its share of the traffic again after each avoidFor.
func (c *Client) checkHealth(ctx context.Context, g *gateway) {
	defer g.unhealthy.Store(false)
	request := []byte("GET /.placewell/health HTTP/1.1\r\nHost: " + g.host + "\r\n\r\n")
	for failed := 0; sleep(ctx, checkEvery); {
		failed++
		if a := c.exchange(g, request, checkEvery); a.Lost == "" && a.Status == http.StatusOK {
			failed = 0
		}
		g.unhealthy.Store(failed >= checksToFail)
	}
}
