package metrics

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// Foreign is a page of metrics that another process wrote.
type Foreign []*dto.MetricFamily

// ParseForeign reads a page in the text format, and adds labels to each series. They get the prefix that the page must not use.
func ParseForeign(text []byte, labels ...string) (page Foreign, err error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	for name, family := range families {
		if strings.HasPrefix(name, prefix) {
			return nil, fmt.Errorf("the name %q has the runtime's prefix", name)
		}
		for _, series := range family.Metric {
			for i := 0; i < len(labels); i += 2 {
				series.Label = append(series.Label, &dto.LabelPair{Name: new(prefix + labels[i]), Value: &labels[i+1]})
			}
		}
		page = append(page, family)
	}
	return page, nil
}

// Gather implements prometheus.Gatherer.
func (f Foreign) Gather() ([]*dto.MetricFamily, error) { return f, nil }

// SetForeign makes every later scrape include the pages that fetch returns.
func (r *Registry) SetForeign(fetch func() []Foreign) {
	if r != nil {
		r.foreign.Store(&fetch)
	}
}

// withForeign adds the foreign pages to a member's own. Where two clash, the earlier is kept.
func (r *Registry) withForeign(member prometheus.Gatherer) prometheus.GathererFunc {
	return func() ([]*dto.MetricFamily, error) {
		var pages []Foreign
		if fetch := r.foreign.Load(); fetch != nil {
			pages = (*fetch)()
		}
		own, err := member.Gather()
		var all prometheus.Gatherers
		// Two versions may describe one metric differently, and a page can hold only one description.
		described := map[string]*dto.MetricFamily{}
		for _, page := range append([]Foreign{own}, pages...) {
			for _, family := range page {
				if first := described[family.GetName()]; first != nil {
					family.Help = first.Help
				}
				described[family.GetName()] = family
			}
			all = append(all, page)
		}
		merged, _ := all.Gather() // It leaves out only what clashes, which must not hide the rest.
		return merged, err
	}
}
