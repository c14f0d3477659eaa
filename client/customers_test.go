package client_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// byCustomer is a gateway that tells callers apart by a header of the program's, and refuses only one of them.
type byCustomer struct{}

func (byCustomer) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header.Get("X-Api-Key") != "greedy" {
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Placewell-Outcome": {"done"}}, Body: http.NoBody}, nil
	}
	refusal := http.Header{"Placewell-Outcome": {"refused"}, "Placewell-Saturated": {"true"}, "Retry-After": {"1"}}
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Header: refusal, Body: http.NoBody}, nil
}

func TestOneCustomersRefusalsHoldBackNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		transport := &client.Transport{Base: byCustomer{}, Patience: time.Millisecond}
		served := func(customer string) bool {
			request := must.Have(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://gateway/book", nil))(t)
			request.Header.Set("X-Api-Key", customer)
			response, err := transport.RoundTrip(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}
		if !served("modest") {
			t.Fatal("a customer is not served before any refusal")
		}
		const rounds = 200
		held := 0
		for range rounds {
			for range 20 {
				served("greedy")
			}
			if !served("modest") {
				held++
			}
			time.Sleep(10 * time.Millisecond)
		}
		var wrong error
		if held > 0 {
			wrong = fmt.Errorf("%d of %d requests that the gateway would have served were never sent", held, rounds)
		}
		knownbug.Expect(t, "client-holds-back-other-customers", wrong)
	})
}
