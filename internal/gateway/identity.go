package gateway

import (
	"net/http"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/header"
)

// identity is a keyed request as the ledger knows it. A replay skips the program's
// authentication, and the gateway cannot tell which header that reads. So a retry must
// repeat them all, but for those that are known to describe only one attempt. If none is
// known to be a credential, the program may go by the address, so it must repeat that too.
type identity struct {
	*request
	// caller is set if a header that the program trusts names one. No credentials are compared then.
	caller string
	sum    ledger.BodySum
	// bareKey is the key's record if callers are not told apart, and otherwise its binding. CallerKey is then the record.
	bareKey, callerKey kv.Key
	// formType stands for the Content-Type if sum is that of a form.
	formType string
	// withValidators is set for a 304, which suits only the validators that it answered.
	withValidators bool
	// withoutAddress is set to match a key of v0.6.0 or earlier, which recorded none.
	withoutAddress bool
}

// errManyCallers rejects a caller that comes on several lines. A proxy may join them on a
// retry, which would then be another caller's request, and run again.
var errManyCallers = rejection(http.StatusBadRequest, "the header that names the caller is given more than once")

// identify reports false if the request names more than one caller.
func (q *request) identify() (id identity, ok bool) {
	name := q.version.headers.caller
	id = identity{request: q, caller: q.header.Joined(name), bareKey: ledger.Key("", q.key)}
	if name != "" {
		id.callerKey = ledger.CallerKey(id.caller, q.key)
	}
	if id.sum, id.formType = sumOfForm(q.header.Joined("Content-Type"), q.bodyRead()); id.formType == "" {
		id.sum = ledger.SumOf(q.bodyRead())
	}
	return id, len(q.header.Values(name)) <= 1
}

// fingerprint is what a retry must repeat. It leaves out the given cookies.
func (id *identity) fingerprint(without ...string) ledger.Fingerprint {
	var room [24]string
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
	parts = id.appendSite(parts)
	if !id.withoutAddress && id.goesByAddress(without) {
		parts = id.appendAddresses(parts)
	}
	return asked.From(parts...)
}

// forms returns each way in which the request may have been recorded. This release never leaves out the
// address of a request that goes by it, so only an earlier one's key matches the forms without it.
func (id *identity) forms() (forms []identity) {
	form := *id
	for _, form.withValidators = range []bool{false, true} {
		for _, form.withoutAddress = range []bool{false, true} {
			forms = append(forms, form)
		}
	}
	return forms
}

// goesByAddress reports whether the address says who the caller is, because nothing else does or the program has declared that.
// A cookie that is left out of the comparison says nothing.
func (id *identity) goesByAddress(withoutCookies []string) bool {
	roles := &id.version.headers
	namesCaller := func(f header.Field) bool {
		if !roles.isCredential(f.Name) {
			return false
		}
		if f.Name == "Cookie" {
			return len(id.appendCookies(nil, f.Values, withoutCookies)) > 0
		}
		return len(f.Values) > 0 && f.Values[0] != ""
	}
	return slices.Contains(roles.credentials, forwardedFor) || id.caller == "" && !slices.ContainsFunc(id.header, namesCaller)
}

// unlessPerAttempt returns a header's lines, or nil if the program says that they may change.
func (id *identity) unlessPerAttempt(name string) []string {
	if slices.Contains(id.version.headers.perAttempt, name) {
		return nil
	}
	return id.header.Values(name)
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
			parts = id.appendCookies(parts, f.Values, withoutCookies)
		case name == "User-Agent" && !slices.Contains(id.version.headers.credentials, name):
			parts = appendProducts(parts, value)
		case slices.Contains(baggageHeaders, name) && !slices.Contains(id.version.headers.credentials, name):
			parts = appendBaggage(parts, name, f.Values)
		default:
			parts = append(parts, name, value)
		}
	}
	return parts
}

// appendCookies does not use net/http's parser, which drops the cookies that it finds
// malformed, although a program's own parser may read them.
func (id *identity) appendCookies(parts, lines, without []string) []string {
	nameOf := func(cookie string) string {
		name, _, _ := strings.Cut(cookie, "=")
		return name
	}
	cookies := make([]string, 0, 16)
	for _, line := range lines {
		for cookie := range strings.SplitSeq(line, ";") {
			cookie = strings.TrimSpace(cookie)
			if cookie != "" && id.version.headers.comparesCookie(nameOf(cookie)) && !slices.Contains(without, cookie) {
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
func appendBaggage(parts []string, name string, lines []string) []string {
	for _, pair := range slices.Sorted(slices.Values(appendItems(nil, lines))) {
		if pairName, _, _ := strings.Cut(pair, "="); pair != "" && !slices.Contains(tracerPairs, pairName) {
			parts = append(parts, name, pair)
		}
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
