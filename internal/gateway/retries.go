package gateway

import (
	"net/http"
	"strconv"
)

// retryCounters are the headers in which clients and proxies count attempts, each with its value on the first.
// The first is package client's. None of them is compared under an idempotency key.
var retryCounters = [...]struct {
	header string
	first  int
}{{"Retry-Attempt", 0}, {"Grpc-Previous-Rpc-Attempts", 0}, {"X-Stainless-Retry-Count", 0}, {"X-Envoy-Attempt-Count", 1}}

// retriesOf returns how often a request says that it has been sent before. A count that is no number is 0.
func retriesOf(h http.Header) (retries int) {
	for _, counter := range retryCounters {
		if values := h[counter.header]; len(values) > 0 {
			if n, err := strconv.ParseUint(values[0], 10, 16); err == nil {
				retries += max(int(n)-counter.first, 0)
			}
		}
	}
	return retries
}
