package haproxy

import (
	"cmp"
	"net/http"
	"regexp"
	"slices"
	"strings"
)

// plainPattern splits a pattern of http.ServeMux into its method, host and path. One
// with other characters gets no rule, and its requests go to any gateway.
var plainPattern = regexp.MustCompile(`^(?:([A-Z]+)[ \t]+)?([A-Za-z0-9][A-Za-z0-9.-]*)?(/[A-Za-z0-9/{}$._~:@+=,-]*)$`)

// A rule is a route's pattern as a condition of HAProxy's.
type rule struct {
	route     int
	condition string
	// generality orders rules so that, of two which match a request, the first is the one that http.ServeMux prefers.
	generality []int
}

// The parts of a pattern, from the most specific.
const (
	literal = iota
	oneSegment
	anything
)

// rulesOf returns the rules for a program's patterns, in the order in which they must be tried.
func rulesOf(patterns []string) (rules []rule) {
	for route, pattern := range patterns {
		if parts := plainPattern.FindStringSubmatch(pattern); parts != nil {
			rules = append(rules, newRule(route, parts[1], parts[2], parts[3]))
		}
	}
	slices.SortFunc(rules, func(a, b rule) int {
		return cmp.Or(slices.Compare(a.generality, b.generality), strings.Compare(a.condition, b.condition))
	})
	return rules
}

func newRule(route int, method, host, path string) rule {
	r := rule{route: route}
	r.require(host != "", "req.hdr(host),field(1,:) -m str "+host)
	expression := "^"
	for segment := range strings.SplitSeq(path[1:], "/") {
		kind, matching := literal, regexp.QuoteMeta(segment)
		switch {
		case segment == "{$}":
			matching = ""
		case segment == "" || strings.HasSuffix(segment, "...}"):
			kind, matching = anything, ".*"
		case strings.HasPrefix(segment, "{"):
			kind, matching = oneSegment, "[^/]+"
		}
		expression += "/" + matching
		r.generality = append(r.generality, kind)
	}
	if method == http.MethodGet {
		method += " " + http.MethodHead
	}
	r.require(method != "", "method "+method)
	r.condition += "{ path_reg '" + expression + "$' }"
	return r
}

// require adds a test, if the pattern has that part.
func (r *rule) require(present bool, test string) {
	if present {
		r.condition += "{ " + test + " } "
		r.generality = append(r.generality, literal)
	} else {
		r.generality = append(r.generality, anything)
	}
}
