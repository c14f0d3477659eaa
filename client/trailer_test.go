package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
)

// summed sets its trailer at the end of its body, as a checksum must.
type summed struct {
	io.Reader
	trailer http.Header
}

func (s summed) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	if err != nil {
		s.trailer.Set("Sum", "7")
	}
	return n, err
}

func TestARequestKeepsItsTrailer(t *testing.T) {
	got := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		got <- string(must.Get(io.ReadAll(r.Body))) + " " + r.Trailer.Get("Sum")
		w.Header().Set("Placewell-Outcome", "done")
	}))
	defer server.Close()
	trailer := http.Header{"Sum": nil}
	request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, summed{strings.NewReader("body"), trailer}))
	request.Trailer = trailer
	response, err := new(client.Transport).RoundTrip(request)
	must.Pass(t, err)
	defer response.Body.Close()
	if arrived := <-got; arrived != "body 7" {
		t.Errorf("the server got %q", arrived)
	}
}
