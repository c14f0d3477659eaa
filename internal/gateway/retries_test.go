package gateway

import (
	"net/http"
	"testing"

	"github.com/placewell/placewell/internal/transport/header"
)

func TestRetriesAreReadFromCounters(t *testing.T) {
	for want, h := range []http.Header{
		0: {"Retry-Attempt": {"-3"}, "Grpc-Previous-Rpc-Attempts": {"many"}, "X-Envoy-Attempt-Count": {"1"}},
		1: {"Retry-Attempt": {"1"}, "X-Envoy-Attempt-Count": {"0"}},
		2: {"X-Stainless-Retry-Count": {"2"}},
		3: {"Grpc-Previous-Rpc-Attempts": {"2"}, "X-Envoy-Attempt-Count": {"2"}},
	} {
		if got := retriesOf(header.Of(h, nil)); got != want {
			t.Errorf("%v counts %d retries, want %d", h, got, want)
		}
	}
	for _, counter := range retryCounters {
		if !isAttemptHeader(counter.header) {
			t.Errorf("a retry that changes %s would be a mismatch", counter.header)
		}
	}
}
