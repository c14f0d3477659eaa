package haproxy

import (
	"cmp"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/header"
)

// plainPattern splits a pattern of http.ServeMux into its method, host and path. One
// with other characters gets no rule, and its requests go to any gateway.
var plainPattern = regexp.MustCompile(`^(?:([A-Z]+)[ \t]+)?([A-Za-z0-9][A-Za-z0-9.-]*)?(/[A-Za-z0-9/{}$._~:@+=,-]*)$`)

// plainParam matches the names of keys that may be written into the file. A route with another is sent as if it had no key.
var plainParam = regexp.MustCompile(`^[A-Za-z0-9._~-]+$`)

// A rule is a route's pattern as a condition of HAProxy's.
type rule struct {
	route     int
	condition string
	// key is an expression for a request's key, or "" if the route has none that HAProxy can read.
	key string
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
func rulesOf(gateways *admin.Gateways) (rules []rule) {
	for route, pattern := range gateways.Routes {
		if parts := plainPattern.FindStringSubmatch(pattern); parts != nil && route < mostRoutes {
			r := newRule(route, parts[1], parts[2], parts[3])
			r.key = keyExpression(parts[3], keyOf(gateways, route).Param)
			rules = append(rules, r)
		}
	}
	slices.SortFunc(rules, func(a, b rule) int {
		return cmp.Or(slices.Compare(a.generality, b.generality), strings.Compare(a.condition, b.condition))
	})
	return rules
}

func keyOf(gateways *admin.Gateways, route int) admin.RouteKey {
	if route >= len(gateways.Keys) {
		return admin.RouteKey{}
	}
	return gateways.Keys[route]
}

// keyExpression reads a key as a gateway does: from the wildcard of that name, or else from the query.
func keyExpression(path, param string) string {
	if !plainParam.MatchString(param) {
		return ""
	}
	for i, segment := range strings.Split(path, "/") {
		switch segment {
		case "{" + param + "}":
			return fmt.Sprintf("path,field(%d,/),url_dec", i+1)
		case "{" + param + "...}":
			return fmt.Sprintf("path,field(%d,/,0),url_dec", i+1)
		}
	}
	return fmt.Sprintf("url_param(%s),url_dec(1)", param)
}

// forwardedLines is how many lines of X-Forwarded-For name a caller. Each proxy may add one, and so does the first of HAProxy's two passes.
const forwardedLines = 4

// callerRules returns the rules that name a request's caller. They tell apart any two that a gateway does, so that none is throttled for another.
// HAProxy cannot join a header's lines, so a request that has more than the rules read gets a name of its own, and is left to the gateway.
func callerRules(gateways *admin.Gateways) string {
	const rule = "    tcp-request content set-var-fmt(txn.caller) "
	var values, tests []string
	for _, name := range append([]string{"Authorization"}, gateways.CredentialHeaders...) {
		if plainParam.MatchString(name) {
			values, tests = append(values, "%[req.fhdr("+name+",1)]"), append(tests, "req.fhdr("+name+") -m found")
		}
	}
	var text, address string
	for _, name := range slices.Concat(header.Addresses, header.ClientAddresses) {
		lines := 1
		if name == header.ForwardedFor {
			lines = forwardedLines
		}
		for line := range lines {
			address += fmt.Sprintf(":%%[req.fhdr(%s,%d)]", name, line+1)
		}
		text += fmt.Sprintf("    acl unread_address req.fhdr_cnt(%s) gt %d\n", name, lines)
	}
	for _, test := range tests {
		text += "    acl has_credential " + test + "\n"
	}
	text += rule + "from:%[src]" + address + " unless has_credential\n"
	text += rule + "%[uuid] if !has_credential unread_address\n"
	text += rule + "with:" + strings.Join(values, ":") + " if has_credential\n"
	if name := gateways.CallerHeader; plainParam.MatchString(name) {
		text += rule + "named:%[req.fhdr(" + name + ")] if { req.fhdr(" + name + "),length gt 0 }\n"
		text += rule + "%[uuid] if { req.fhdr_cnt(" + name + ") gt 1 }\n"
	}
	return text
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
