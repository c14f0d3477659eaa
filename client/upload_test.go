package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
)

func TestABodyOfAnotherLengthThanDeclaredIsNotSent(t *testing.T) {
	url, _ := serving(t, func(http.ResponseWriter, *http.Request) { t.Error("a request was sent") })
	for _, declared := range []int64{2, 4} {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPut, url, io.NopCloser(strings.NewReader("tea"))))
		request.ContentLength = declared
		if _, err := new(client.Transport).RoundTrip(request); !errors.Is(err, client.ErrRefused) { //nolint:bodyclose // there is no response
			t.Errorf("with a length of %d, got %v", declared, err)
		}
	}
}

func TestABodyThatMiddlewareHasReplacedIsTheOneSent(t *testing.T) {
	url, _ := serving(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, strings.Count(string(must.Get(io.ReadAll(r.Body))), "b"))
	})
	for _, size := range []int{3, 9 << 20} {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPut, url, strings.NewReader(strings.Repeat("a", size))))
		request.Body = io.NopCloser(strings.NewReader(strings.Repeat("b", size)))
		response, err := new(client.Transport).RoundTrip(request)
		must.Pass(t, err)
		if got := string(must.Get(io.ReadAll(response.Body))); got != fmt.Sprint(size) {
			t.Errorf("%s of the new body's %d bytes arrived", got, size)
		}
		response.Body.Close()
	}
}
