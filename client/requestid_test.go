package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/placewell/placewell/client"
)

func TestAnErrorNamesTheAttemptThatRan(t *testing.T) {
	var attempts atomic.Int32
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		n := attempts.Add(1)
		w.Header().Set("Placewell-Request-Id", fmt.Sprint("attempt-", n))
		w.Header().Set("Placewell-Outcome", []string{"refused", "unknown", "unknown"}[n-1])
		if n == 2 { // It ran, and the third is a replay.
			w.Header().Set("Placewell-Version", "1")
		}
		w.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer gateway.Close()
	response, err := (&http.Client{Transport: &client.Transport{}}).Post(gateway.URL, "", nil)
	if err == nil {
		response.Body.Close()
	}
	if e, ok := errors.AsType[*client.Error](err); !ok || e.RequestID != "attempt-2" || attempts.Load() != 3 || !strings.Contains(e.Error(), "attempt-2") {
		t.Errorf("after %d attempts, got %v", attempts.Load(), err)
	}
}
