package drive

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/workload"
)

// Callers has that many clients send the first route to one gateway, each one
// request after another. It returns the module calls made in a second.
func (d *Driver) Callers(ctx context.Context, callers int, length time.Duration) (float64, error) {
	route, gateway := d.system.Workload.Routes[0], d.system.Gateways[0][0]
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: callers}}
	defer client.CloseIdleConnections()
	var requests, calls atomic.Int64
	g, ctx := errgroup.WithContext(ctx)
	began := time.Now()
	for range callers {
		g.Go(func() error {
			for time.Since(began) < length {
				key := requests.Add(1)
				answer, err := get(ctx, client, fmt.Sprintf("%s/r/%s?key=%d&id=c", gateway, route.Name, key))
				if err != nil {
					return err
				}
				want := route.Expect(check.FirstBuild, key, "c")
				if answer.Digest != want.Digest {
					return fmt.Errorf("key %d has the digest %s, not %s", key, answer.Digest, want.Digest)
				}
				calls.Add(int64(want.Runs - 1))
			}
			return nil
		})
	}
	err := g.Wait()
	return float64(calls.Load()) / time.Since(began).Seconds(), err
}

func get(ctx context.Context, client *http.Client, url string) (answer workload.Answer, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return answer, err
	}
	response, err := client.Do(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return answer, fmt.Errorf("%s: %s", url, response.Status)
	}
	return answer, json.NewDecoder(response.Body).Decode(&answer)
}
