package gateway

import (
	"strconv"

	"github.com/placewell/placewell/internal/transport/header"
)

// retryCounters are the headers in which clients and proxies count attempts, each with its value on the first.
// The first is package client's. None of them is compared under an idempotency key.
var retryCounters = [...]struct {
	header string
	first  int
}{{"Retry-Attempt", 0}, {"Grpc-Previous-Rpc-Attempts", 0}, {"X-Stainless-Retry-Count", 0}, {"X-Envoy-Attempt-Count", 1}}

// retriesOf returns how often a request says that it has been sent before. A count that is no number is 0.
func retriesOf(h header.List) (retries int) {
	for _, counter := range retryCounters {
		for _, line := range h.Values(counter.header) {
			if n, err := strconv.ParseUint(line, 10, 16); err == nil {
				retries += max(int(n)-counter.first, 0)
			}
		}
	}
	return retries
}
