package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/trial/workload"
)

const (
	warmUp  = 2 * time.Second
	measure = 4 * time.Second
)

// bestRate tries few callers and many, since longer queues make larger batches.
func bestRate(ctx context.Context, gateways []string, w *workload.Workload) float64 {
	return max(closedRate(ctx, gateways, w, 64), closedRate(ctx, gateways, w, 256))
}

// closedRate is the answers in a second to callers who each send one request after
// another, in the first phase's mix. A caller does not wait for a route that sleeps.
func closedRate(ctx context.Context, gateways []string, w *workload.Workload, callers int) float64 {
	var deck []*workload.Route
	for _, r := range w.Routes {
		for range int(w.Traffic.Phases[0].Mix[r.Name]) {
			deck = append(deck, r)
		}
	}
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4 * callers}}
	defer client.CloseIdleConnections()
	var sent, done atomic.Int64
	var wg sync.WaitGroup
	began := time.Now()
	for caller := range callers {
		wg.Go(func() {
			for time.Since(began) < warmUp+measure && ctx.Err() == nil && len(deck) > 0 {
				n := sent.Add(1)
				route := deck[n*7919%int64(len(deck))] // a prime stride spreads the routes out
				call := func() {
					ok := send(ctx, client, gateways[caller%len(gateways)], route, fmt.Sprintf("best%d-%d", callers, n), n)
					if at := time.Since(began) - warmUp; ok && at >= 0 && at < measure {
						done.Add(1)
					}
				}
				if route.Wait > 0 {
					wg.Go(call)
				} else {
					call()
				}
			}
		})
	}
	wg.Wait()
	return float64(done.Load()) / measure.Seconds()
}

func send(ctx context.Context, client *http.Client, gateway string, route *workload.Route, id string, key int64) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/r/%s?key=%d&id=%s", gateway, route.Name, key, id), nil)
	if err != nil {
		return false
	}
	if route.Keyed {
		request.Method = http.MethodPost
		request.Header.Set("Idempotency-Key", id)
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}
