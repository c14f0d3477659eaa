package gateway

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/transport/relay"
)

// routeTable matches requests to the routes of a version. The ServeMux decides every match,
// but it is asked in advance about the paths that the patterns spell out in full.
type routeTable struct {
	http.ServeMux
	fixed map[string][]fixedMatch // by path
}

type fixedMatch struct {
	method string
	entry  *entry
}

// noteFixedPaths is called once the mux has all the entries.
func (t *routeTable) noteFixedPaths(entries []*entry) {
	if slices.ContainsFunc(entries, func(e *entry) bool { return e.namesHost }) {
		return
	}
	t.fixed = map[string][]fixedMatch{}
	for _, e := range entries {
		path := strings.TrimSuffix(e.Pattern[strings.Index(e.Pattern, "/"):], "{$}")
		if len(e.wildcards) > 0 || t.fixed[path] != nil {
			continue
		}
		for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
			var m match
			t.ServeMux.ServeHTTP(&m, &http.Request{Method: method, URL: &url.URL{Path: path}})
			if m.entry != nil && len(m.entry.wildcards) == 0 {
				t.fixed[path] = append(t.fixed[path], fixedMatch{method, m.entry})
			}
		}
	}
}

// ServeHTTP fills in m, and the request's pattern and path values.
func (t *routeTable) ServeHTTP(m *match, r *http.Request) {
	for _, fixed := range t.fixed[r.URL.Path] {
		if fixed.method == r.Method && r.URL.RawPath == "" {
			m.entry, r.Pattern = fixed.entry, fixed.entry.Pattern
			return
		}
	}
	t.ServeMux.ServeHTTP(m, r)
}

// match is given to a version's ServeMux. It ends up with either the route, or
// the mux's own answer: not found, method not allowed, or a redirect.
type match struct {
	entry  *entry
	status int
	header http.Header
	body   []byte
}

func (m *match) answer() *relay.Answer {
	return &relay.Answer{Status: m.status, Header: relay.FieldsOf(m.header), Body: m.body}
}

func (m *match) Header() http.Header {
	if m.header == nil {
		m.header = http.Header{}
	}
	return m.header
}

func (m *match) WriteHeader(status int) { m.status = status }

func (m *match) Write(p []byte) (int, error) {
	m.body = append(m.body, p...)
	return len(p), nil
}
