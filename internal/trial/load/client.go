// Package load sends a workload's traffic. It is open-loop: a request is sent
// when it falls due, however many are waiting, and is timed from then.
package load

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/trial/history"
)

const (
	// RetryFor is how long after its first attempt a request may be tried again.
	RetryFor = 10 * time.Second
	// A crowd honours Retry-After, and makes crowdAttempts. Otherwise its requests in flight would outgrow the clients.
	crowdAttempts = 3
	// avoidFor is how long a gateway is left alone after it fails a client.
	avoidFor = time.Second
	// A keyed request's connection is silent after its route's waits and silentAfter.
	// Any other cannot be retried, so it gets RetryFor instead.
	silentAfter = 4 * time.Second
)

// Client reaches a cluster's gateways as a plain load balancer would.
type Client struct {
	// Origin is time 0 of the attempts that it records.
	Origin time.Time
	// Once leaves every request at its first attempt.
	Once bool
	// CountsRetries makes it say how often it has sent a request before, as package client does.
	CountsRetries bool

	gateways []*gateway
	starved  atomic.Int64 // connects that failed for lack of this host's own resources
	// plenty is the number of sockets beyond which idle ones make way for new ones.
	plenty int
}

// NewClient takes the gateways' URLs. Its Origin is now.
func NewClient(urls []string) (*Client, error) {
	if len(urls) == 0 {
		return nil, errors.New("there are no gateways")
	}
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return nil, err
	}
	c := &Client{Origin: time.Now(), plenty: int(min(descriptors.Cur, math.MaxInt32) / 4 * 3)}
	dials := make(chan struct{}, dialsPerCore*runtime.GOMAXPROCS(0))
	room := make(chan struct{}, min(descriptors.Cur, math.MaxInt32)/16*15)
	for _, url := range urls {
		g, err := newGateway(url, dials, room)
		if err != nil {
			return nil, err
		}
		c.gateways = append(c.gateways, g)
	}
	return c, nil
}

// Gateways lists the URLs that the client was given.
func (c *Client) Gateways() (urls []string) {
	for _, g := range c.gateways {
		urls = append(urls, g.url)
	}
	return urls
}

// Connect opens a connection to each gateway that will take one.
func (c *Client) Connect() {
	c.atEach(nil, func(g *gateway) error {
		conn := g.take()
		if conn == nil {
			conn, _ = g.dial() // the first request will find out why
		}
		if conn != nil {
			g.release(conn)
		}
		return nil
	})
}

// Close closes the idle connections.
func (c *Client) Close() {
	for _, g := range c.gateways {
		g.closeIdle(math.MaxInt)
	}
}

// makeRoom closes idle connections if descriptors run short. Clients that are refused
// move on together, so each gateway's pool would otherwise grow to hold them all.
func (c *Client) makeRoom() {
	excess := 1 - c.plenty
	for _, g := range c.gateways {
		excess += int(g.sockets.Load())
	}
	for i, first := 0, rand.N(len(c.gateways)); excess > 0 && i < len(c.gateways); i++ {
		excess -= c.gateways[(first+i)%len(c.gateways)].closeIdle(excess)
	}
}

func (c *Client) now() time.Duration { return time.Since(c.Origin) }

// pick draws a gateway other than last, if there is one, and prefers one that
// has not just failed.
func (c *Client) pick(last *gateway) *gateway {
	now, fallback := c.now(), last
	for try, at := 0, 0; try < 8+len(c.gateways); try++ {
		if at++; try < 8 { // then a scan, for when nearly all have failed
			at = rand.N(len(c.gateways))
		}
		if g := c.gateways[at%len(c.gateways)]; g != last {
			if time.Duration(g.avoidUntil.Load()) <= now && !g.unhealthy.Load() {
				return g
			}
			fallback = g
		}
	}
	return fallback
}

// do makes attempts at a request, starting at g, until one may not be retried.
func (c *Client) do(ctx context.Context, r *history.Request, g *gateway) {
	for pause := time.Duration(0); ; pause = min(2*pause+2*time.Millisecond, 400*time.Millisecond) {
		a := c.attemptAfter(len(r.Attempts), r, g)
		r.Attempts = append(r.Attempts, a)
		retry := a.RanNothing() || a.Outcome == history.Running || r.Route.Keyed && a.Lost != ""
		if r.InCrowd {
			retry, pause = retry && len(r.Attempts) < crowdAttempts, 2*time.Second
		}
		if !retry || c.Once || c.now()+pause > r.Attempts[0].Sent+RetryFor || !sleep(ctx, pause/2+rand.N(pause/2+1)) {
			return
		}
		g = c.pick(g)
	}
}

// attempt sends r once. It does not read r.Attempts.
func (c *Client) attempt(r *history.Request, g *gateway) history.Attempt {
	return c.attemptAfter(0, r, g)
}

func (c *Client) attemptAfter(earlier int, r *history.Request, g *gateway) history.Attempt {
	b, patience := append(make([]byte, 0, 192), "GET"...), RetryFor
	if r.Route.Keyed {
		b, patience = append(b[:0], "POST"...), silentAfter
	}
	b = append(append(append(b, " /r/"...), r.Route.Name...), "?key="...)
	b = append(append(strconv.AppendInt(b, r.Key, 10), "&id="...), r.ID...)
	b = append(append(b, " HTTP/1.1\r\nHost: "...), g.host...)
	if r.Route.Keyed || r.Customer != "" {
		b = append(append(b, "\r\nAuthorization: "...), cmp.Or(r.Customer, "trial")...)
	}
	if r.Route.Keyed {
		b = append(append(b, "\r\nContent-Length: 0\r\nIdempotency-Key: "...), r.ID...)
	}
	if c.CountsRetries && earlier > 0 {
		b = strconv.AppendInt(append(b, "\r\nRetry-Attempt: "...), int64(earlier), 10)
	}
	if r.InCrowd { // It stands for other clients, whose refusals these do not hear of.
		return c.exchangeOnly(g, append(b, "\r\n\r\n"...), patience+r.Route.Wait)
	}
	return c.exchange(g, append(b, "\r\n\r\n"...), patience+r.Route.Wait)
}

// exchange avoids a gateway that fails it.
func (c *Client) exchange(g *gateway, request []byte, patience time.Duration) history.Attempt {
	a := c.exchangeOnly(g, request, patience)
	if a.Lost != "" || a.Outcome == history.Refused {
		g.avoidUntil.Store(int64(a.Ended + avoidFor))
	}
	return a
}

func (c *Client) exchangeOnly(g *gateway, request []byte, patience time.Duration) history.Attempt {
	conn := g.take() // any wait for it counts as the generator's lag
	a := history.Attempt{Gateway: g.url, Sent: c.now()}
	var err error
	if conn == nil {
		c.makeRoom()
		conn, err = g.dial()
	}
	if err != nil {
		a.Lost, a.Body = history.NoConnect, []byte(err.Error())
	} else {
		g.exchange(conn, request, patience, &a)
	}
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
		c.starved.Add(1)
	}
	a.Ended = c.now()
	return a
}

// sleep reports whether ctx is still live after d.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
