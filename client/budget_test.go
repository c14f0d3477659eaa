package client_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// saturatedUntil is a gateway that refuses everything at once, until a time.
type saturatedUntil struct {
	until    time.Time
	refusals atomic.Int32
}

func (s *saturatedUntil) RoundTrip(*http.Request) (*http.Response, error) {
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Placewell-Outcome": {"done"}}, Body: http.NoBody}
	if time.Now().Before(s.until) {
		s.refusals.Add(1)
		response.StatusCode = http.StatusServiceUnavailable
		response.Header = http.Header{"Placewell-Outcome": {"refused"}, "Placewell-Saturated": {"true"}, "Retry-After": {"1"}}
	}
	return response, nil
}

func TestRetriesToASaturatedGatewayHaveABudget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const requests = 2000
		gateway := &saturatedUntil{until: time.Now().Add(30 * time.Second)}
		c := &http.Client{Transport: &client.Transport{Base: gateway}}
		var callers sync.WaitGroup
		for range requests {
			callers.Go(func() {
				response, err := c.Get("http://gateway/")
				if err != nil {
					t.Error(err)
					return
				}
				response.Body.Close()
			})
		}
		callers.Wait()
		if retries, late := gateway.refusals.Load()-requests, time.Since(gateway.until); retries > 500 || late > 10*time.Second {
			t.Errorf("%d retries were refused, and the last answer came %v after the overload", retries, late)
		}
	})
}
