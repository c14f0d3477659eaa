package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/load"
	"github.com/placewell/placewell/internal/trial/workload"
)

// A stock client gives up on an attempt stockTimeout after its route's own sleep, and makes up to stockAttempts.
const stockTimeout, stockAttempts = time.Second, 3

// A sender sends a workload's phases, with rate as load 1, and returns when every request has been recorded.
type sender func(ctx context.Context, urls []string, w *workload.Workload, rate float64, id string, record func(*history.Request)) error

var senders = map[string]sender{"impatient": stockSender(false, nil), "retrying": stockSender(true, nil), "trial": sendAsTrial}

func sendAsTrial(ctx context.Context, urls []string, w *workload.Workload, rate float64, id string, record func(*history.Request)) error {
	client, err := load.NewClient(urls)
	if err != nil {
		return err
	}
	defer client.Close()
	return client.Send(ctx, w, load.Traffic{Rate: rate, Seed: 1, Run: id}, record)
}

// stockSender sends as the given customer, or as none.
func stockSender(retriesRefusals bool, customer func(key int64) string) sender {
	return func(ctx context.Context, urls []string, w *workload.Workload, rate float64, id string, record func(*history.Request)) error {
		c := newStockClient(urls, w)
		defer c.close()
		c.customer = customer
		var wg sync.WaitGroup
		var due, end time.Duration
		for _, phase := range w.Traffic.Phases {
			if end += workload.Seconds(phase.Seconds); phase.Load == 0 {
				due = end
			}
			for ; due < end && ctx.Err() == nil; due += workload.Seconds(rand.ExpFloat64() / rate / phase.Load) {
				time.Sleep(due - time.Since(c.origin))
				r := c.newRequest(id, due)
				wg.Go(func() {
					c.do(ctx, r, retriesRefusals)
					record(r)
				})
			}
		}
		wg.Wait()
		return nil
	}
}

// closedRate is the answers in a second to callers who each send one request after another,
// over the last two thirds of d. A caller does not wait for a route that sleeps.
func closedRate(ctx context.Context, urls []string, w *workload.Workload, callers int, d time.Duration) float64 {
	c := newStockClient(urls, w)
	defer c.close()
	var done atomic.Int64
	var wg sync.WaitGroup
	call := func(r *history.Request) {
		if a := c.attempt(ctx, r, time.Minute); a.Answered() && a.Ended >= d/3 && a.Ended < d {
			done.Add(1)
		}
	}
	for range callers {
		wg.Go(func() {
			for time.Since(c.origin) < d {
				if r := c.newRequest("best"+strconv.Itoa(callers), 0); r.Route.Wait > 0 {
					wg.Go(func() { call(r) })
				} else {
					call(r)
				}
			}
		})
	}
	wg.Wait()
	return float64(done.Load()) / (d - d/3).Seconds()
}

// stockClient is net/http's, with as large a pool of connections as a load balancer has.
type stockClient struct {
	http.Client
	urls     []string
	deck     []*workload.Route // each as often as the mix has it
	keys     int64
	origin   time.Time
	sent     atomic.Int64
	endDials func()
	// customer, if set, names the sender of each request.
	customer func(key int64) string
}

func newStockClient(urls []string, w *workload.Workload) *stockClient {
	c := &stockClient{urls: urls, keys: w.Traffic.Keys, origin: time.Now()}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.Proxy, transport.MaxIdleConns, transport.MaxIdleConnsPerHost = nil, 0, 10_000
	transport.TLSClientConfig = &tls.Config{InsecureSkipVerify: true} // the rig signs its own certificate
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	// A dial outlives the request that began it, but must not outlive the run.
	var life context.Context
	life, c.endDials = context.WithCancel(context.Background())
	transport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		return (&net.Dialer{Timeout: 30 * time.Second}).DialContext(life, network, address)
	}
	c.Transport = transport
	for _, r := range w.Routes {
		for range int(w.Traffic.Phases[0].Mix[r.Name]) {
			c.deck = append(c.deck, r)
		}
	}
	return c
}

func (c *stockClient) close() {
	c.endDials()
	c.CloseIdleConnections()
}

func (c *stockClient) newRequest(id string, due time.Duration) *history.Request {
	return &history.Request{ID: fmt.Sprint(id, c.origin.UnixMilli(), "-", c.sent.Add(1)), Route: c.deck[rand.N(len(c.deck))], Key: rand.N(c.keys), Due: due}
}

func (c *stockClient) do(ctx context.Context, r *history.Request, retriesRefusals bool) {
	for {
		a := c.attempt(ctx, r, r.Route.Wait+stockTimeout)
		r.Attempts = append(r.Attempts, a)
		later := retriesRefusals && (a.Outcome == history.Refused || a.Outcome == history.Running)
		if len(r.Attempts) == stockAttempts || a.Lost == "" && !later {
			return
		}
		if later {
			sleep.For(ctx, time.Second) // as Retry-After says
		}
	}
}

func (c *stockClient) attempt(ctx context.Context, r *history.Request, timeout time.Duration) history.Attempt {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	a := history.Attempt{Gateway: c.urls[rand.N(len(c.urls))], Sent: time.Since(c.origin)}
	if err := c.exchange(ctx, r, &a); err != nil {
		a.Lost = history.Silent
	}
	a.Ended = time.Since(c.origin)
	return a
}

func (c *stockClient) exchange(ctx context.Context, r *history.Request, a *history.Attempt) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/r/%s?key=%d&id=%s", a.Gateway, r.Route.Name, r.Key, r.ID), nil)
	if err != nil {
		return err
	}
	if r.Route.Keyed {
		request.Method = http.MethodPost
		request.Header.Set("Idempotency-Key", r.ID)
	}
	if c.customer != nil {
		request.Header.Set("Authorization", c.customer(r.Key))
	}
	response, err := c.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if a.Body, err = io.ReadAll(response.Body); err == nil {
		a.Status, a.Outcome = response.StatusCode, response.Header.Get("Placewell-Outcome")
	}
	return err
}
