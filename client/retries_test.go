package client_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/placewell/placewell/client"
)

func TestRetriesAreCounted(t *testing.T) {
	counts := make(chan string, 3)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if counts <- r.Header.Get(client.RetryHeader); len(counts) < cap(counts) {
			w.Header().Set("Placewell-Outcome", "refused")
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	response, err := (&http.Client{Transport: &client.Transport{}}).Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	if got := []string{<-counts, <-counts, <-counts}; !slices.Equal(got, []string{"", "1", "2"}) {
		t.Errorf("the attempts were counted as %q", got)
	}
}
