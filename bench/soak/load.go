package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
)

// A load is open: latency counts from when a request was due. It makes no retry.
type load struct {
	gateways []string
	client   *http.Client

	mu           sync.Mutex
	recent       []time.Duration
	sent, failed int
	firstFailure error
}

func newLoad(gateways []string) *load {
	return &load{gateways: gateways, client: &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 16}}}
}

func (l *load) run(ctx context.Context, rate int) {
	sailings := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 999)
	for n, due := 0, time.Now(); sleep.For(ctx, time.Until(due)); n++ {
		go l.send(ctx, n, sailings.Uint64(), due)
		due = due.Add(time.Second / time.Duration(rate))
	}
}

func (l *load) send(ctx context.Context, n int, sailing uint64, due time.Time) {
	err := l.book(ctx, fmt.Sprintf("%s/book/%d/", l.gateways[n%len(l.gateways)], sailing), fmt.Sprint("booking-", n))
	if ctx.Err() != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recent = append(l.recent, time.Since(due))
	l.sent++
	if err != nil {
		l.failed++
		l.firstFailure = cmp.Or(l.firstFailure, err)
	}
}

func (l *load) book(ctx context.Context, url, id string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+id, http.NoBody)
	if err != nil {
		return err
	}
	request.Header.Set("Idempotency-Key", id)
	response, err := l.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && string(body) != id {
		return fmt.Errorf("%s was answered with %s: %q", id, response.Status, body)
	}
	return err
}

// drain returns the latencies since the last call.
func (l *load) drain() []time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	recent := l.recent
	l.recent = nil
	return recent
}

func (l *load) verdict() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	fmt.Printf("%d of %d requests failed\n", l.failed, l.sent)
	return l.firstFailure
}
