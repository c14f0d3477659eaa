package gateway

import (
	"net/http"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/transport/header"
)

// headerRoles is what a program declares of its headers. The names are canonical.
type headerRoles struct {
	caller      string
	credentials []string
	perAttempt  []string
}

func canonical(names []string) []string {
	names = slices.Clone(names)
	for i, name := range names {
		names[i] = http.CanonicalHeaderKey(name)
	}
	return names
}

func rolesOf(program *control.Program) headerRoles {
	return headerRoles{http.CanonicalHeaderKey(program.CallerHeader), canonical(program.CredentialHeaders), canonical(program.AttemptHeaders)}
}

// compared reports whether a retry must repeat a header or trailer.
func (h *headerRoles) compared(name string) bool {
	return slices.Contains(h.credentials, name) || !isAttemptHeader(name) && !slices.Contains(h.perAttempt, name)
}

// identity is a keyed request as the ledger knows it. A replay skips the program's
// authentication, and the gateway cannot tell which header that reads. So a retry must
// repeat them all, but for those that are known to describe only one attempt.
type identity struct {
	*request
	// caller is set if a header that the program trusts names one. No credentials are compared then.
	caller string
	sum    ledger.BodySum
	// formType stands for the Content-Type if sum is that of a form. literal is set by asSent.
	formType string
	literal  bool
}

// errManyCallers rejects a caller that comes on several lines. A proxy may join them on a
// retry, which would then be another caller's request, and run again.
var errManyCallers = rejection(http.StatusBadRequest, "the header that names the caller is given more than once")

// identify reports false if the request names more than one caller.
func (q *request) identify() (id identity, ok bool) {
	name := q.version.headers.caller
	id = identity{request: q, caller: q.header.Joined(name)}
	if id.sum, id.formType = sumOfForm(q.header.Joined("Content-Type"), q.bodyRead()); id.formType == "" {
		id.sum = ledger.SumOf(q.bodyRead())
	}
	return id, len(q.header.Values(name)) <= 1
}

// fingerprint is what a retry must repeat. It leaves out the given cookies.
func (id *identity) fingerprint(without ...string) ledger.Fingerprint {
	var room [16]string
	// What was asked depends on nothing that a deploy can change, so a mismatch in it is certain.
	asked := id.sum.Digest(id.key, id.r.Method, id.r.URL.EscapedPath(), id.r.URL.RawQuery)
	parts := append(room[:0], id.key)
	if id.caller == "" {
		if slices.Contains(id.version.headers.credentials, "Host") {
			parts = append(parts, id.r.Host)
		}
		// No field has an empty name, so no header can pass for a trailer.
		parts = append(id.appendCredentials(parts, id.header, without), "", "")
		if len(id.r.Trailer) > 0 {
			parts = id.appendCredentials(parts, header.Of(id.r.Trailer, nil), without)
		}
	}
	return asked.From(id.appendSite(parts)...)
}

// differsInV05 reports whether a gateway of v0.5.0 would give the request another fingerprint, and so take its retry for a mismatch.
func (id *identity) differsInV05() bool {
	readOtherwise := func(f header.Field) bool {
		return id.ignoresValidator(f.Name) || baggageHeaders[f.Name] || f.Name == "Sw8-Correlation"
	}
	return id.formType != "" || len(id.appendSite(nil)) > 0 || id.caller == "" && slices.ContainsFunc(id.header, readOtherwise)
}

// appendCredentials adds names and values, in a form that is the same however
// proxies and versions of HTTP order, split and join them.
func (id *identity) appendCredentials(parts []string, fields header.List, withoutCookies []string) []string {
	for _, f := range fields {
		if len(f.Values) == 0 || !id.version.headers.compared(f.Name) || id.ignoresValidator(f.Name) {
			continue
		}
		switch name, value := f.Name, strings.Join(f.Values, ", "); {
		case name == "Content-Type" && id.formType != "":
			parts = append(parts, name, id.formType)
		case name == "Cookie":
			parts = appendCookies(parts, f.Values, withoutCookies)
		case name == "User-Agent" && !slices.Contains(id.version.headers.credentials, name):
			parts = appendProducts(parts, value)
		case baggageHeaders[name] && !slices.Contains(id.version.headers.credentials, name):
			parts = appendBaggage(parts, name, value)
		default:
			parts = append(parts, name, value)
		}
	}
	return parts
}

// appendCookies does not use net/http's parser, which drops the cookies that it finds
// malformed, although a program's own parser may read them.
func appendCookies(parts, lines, without []string) []string {
	nameOf := func(cookie string) string {
		name, _, _ := strings.Cut(cookie, "=")
		return name
	}
	cookies := make([]string, 0, 16)
	for _, line := range lines {
		for cookie := range strings.SplitSeq(line, ";") {
			if cookie = strings.TrimSpace(cookie); cookie != "" && !isAttemptCookie(nameOf(cookie)) && !slices.Contains(without, cookie) {
				cookies = append(cookies, cookie)
			}
		}
	}
	// Cookies of one name keep their order, since programs read the first.
	slices.SortStableFunc(cookies, func(a, b string) int { return strings.Compare(nameOf(a), nameOf(b)) })
	for _, cookie := range cookies {
		parts = append(parts, "Cookie", cookie)
	}
	return parts
}

// appendBaggage adds the pairs that are not a tracer's. Libraries write them in any order.
func appendBaggage(parts []string, name, baggage string) []string {
	var pairs []string
	for pair := range strings.SplitSeq(baggage, ",") {
		if pair = strings.TrimSpace(pair); pair != "" && !strings.HasPrefix(pair, tracerPrefix) {
			pairs = append(pairs, pair)
		}
	}
	slices.Sort(pairs)
	for _, pair := range pairs {
		parts = append(parts, name, pair)
	}
	return parts
}

// appendProducts adds a User-Agent without its version numbers. They change with an
// update, and Go's says which version of HTTP the attempt used.
func appendProducts(parts []string, agent string) []string {
	for word := range strings.FieldsSeq(agent) {
		if product, version, ok := strings.Cut(word, "/"); ok && strings.Trim(version, "0123456789.") == "" {
			word = product
		}
		parts = append(parts, "User-Agent", word)
	}
	return parts
}
