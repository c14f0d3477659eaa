// Package metricstest reads a member's metrics in tests.
package metricstest

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/placewell/placewell/internal/base/metrics"
	"github.com/placewell/placewell/internal/base/must"
)

// Counter returns the sum of a counter over its labels, or 0 if there is none of that name.
func Counter(t must.Test, source *metrics.Registry, name string) (sum float64) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(source)
	for _, family := range must.Have(registry.Gather())(t) {
		if family.GetName() == name {
			for _, m := range family.GetMetric() {
				sum += m.GetCounter().GetValue()
			}
		}
	}
	return sum
}
