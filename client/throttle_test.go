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

// shedding is a gateway that serves all bookings, and only a search in each interval.
type shedding struct {
	mu       sync.Mutex
	interval time.Duration
	next     time.Time
	refusals int
}

func (s *shedding) RoundTrip(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Placewell-Outcome": {"done"}}, Body: http.NoBody}
	switch {
	case r.URL.Path != "/search" || r.Header.Get("Authorization") != "":
	case time.Now().Before(s.next):
		s.refusals++
		response.StatusCode = http.StatusServiceUnavailable
		response.Header = http.Header{"Placewell-Outcome": {"refused"}, "Placewell-Saturated": {"true"}, "Retry-After": {"1"}}
	default:
		s.next = time.Now().Add(s.interval)
	}
	return response, nil
}

func TestRequestsThatWouldBeRefusedAreHeldBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		gateway := &shedding{interval: 20 * time.Millisecond}
		transport := &client.Transport{Base: gateway, Patience: time.Millisecond}
		answered := func(path, credential string) bool {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://gateway"+path, nil)
			request.Header.Set("Authorization", credential)
			response, err := transport.RoundTrip(request)
			if err != nil {
				if client.MayHaveRun(err) {
					t.Errorf("%v does not prove that nothing ran", err)
				}
				return false
			}
			return response.Body.Close() == nil
		}
		var searches atomic.Int32
		search := func(span time.Duration) int32 {
			searches.Store(0)
			for range span / time.Millisecond {
				if answered("/search", "") {
					searches.Add(1)
				}
				if !answered("/book", "") || !answered("/search", "another caller") {
					t.Fatal("a request was held back for the refusals of others")
				}
				time.Sleep(time.Millisecond)
			}
			return searches.Load()
		}
		if done := search(20 * time.Second); done < 400 || gateway.refusals > 2000 {
			t.Errorf("of 20,000 searches %d were done, and %d were sent only to be refused", done, gateway.refusals)
		}
		gateway.interval = 0
		if search(3 * time.Second); search(time.Second) != 1000 {
			t.Error("searches are held back 3 s after the last refusal")
		}
	})
}
