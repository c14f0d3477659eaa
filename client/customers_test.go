package client_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
)

// byCustomer is a gateway that refuses whatever names the greedy one anywhere.
type byCustomer struct{ refusals int }

func (g *byCustomer) RoundTrip(r *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(r.Body)
	if !strings.Contains(fmt.Sprint(r.URL, r.Header, string(body)), "greedy") {
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Placewell-Outcome": {"done"}}, Body: http.NoBody}, nil
	}
	g.refusals++
	refusal := http.Header{"Placewell-Outcome": {"refused"}, "Placewell-Saturated": {"true"}, "Retry-After": {"1"}}
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Header: refusal, Body: http.NoBody}, nil
}

func TestOneCustomersRefusalsHoldBackNoOther(t *testing.T) {
	for _, place := range []string{"header", "a header that only it has", "query", "body"} {
		bubble.Test(t, func(t *testing.T) {
			gateway, id := new(byCustomer), 0
			transport := &client.Transport{Base: gateway, Patience: time.Millisecond}
			served := func(customer string) bool {
				id++
				named := map[string]string{place: customer}
				url, body := fmt.Sprintf("http://gateway/book?id=%d&for=%s", id, named["query"]), fmt.Sprintf(`{"id":%d,"for":%q}`, id, named["body"])
				request := must.Have(http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body)))(t)
				request.Header.Set("Traceparent", fmt.Sprint(id))
				if place == "header" || named["a header that only it has"] == "greedy" {
					request.Header.Set("X-Api-Key", customer)
				}
				response, err := transport.RoundTrip(request)
				return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
			}
			const rounds, each = 400, 20
			held := 0
			for round := range rounds {
				for range each {
					served("greedy")
				}
				if !served(fmt.Sprint("modest", round)) {
					held++
				}
				time.Sleep(10 * time.Millisecond)
			}
			if held > 0 {
				t.Errorf("%s: %d of %d requests that the gateway would have served were never sent", place, held, rounds)
			}
			if gateway.refusals > rounds*each/5 {
				t.Errorf("%s: %d of the greedy customer's %d requests were sent only to be refused", place, gateway.refusals, rounds*each)
			}
		})
	}
}
