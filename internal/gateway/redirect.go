package gateway

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/transport/relay"
)

// Clients repeat the Idempotency-Key when they follow a redirect. So a key names a
// chain of records in the ledger, one for each hop. A redirect is stored with its
// followers, the requests that it can lead to, and only one of those may claim the next
// record. A follower's credentials are its own, since a redirect may set a cookie or
// lead to another host. That gives nothing away: the program authenticates each hop
// that runs, and each record is replayed only to the credentials that claimed it.

// maxHops bounds a chain. Go follows 10 redirects, browsers 20 and curl 50.
const maxHops = 51

// hop is a request's place in its key's chain.
type hop struct {
	verdict ledger.Verdict
	attempt *ledger.Attempt // if the verdict is Claimed
	// sameCaller says of a mismatch that the key was used only with this request's credentials.
	sameCaller bool
}

// locate finds the record that a request has used, or claims the one that it may use.
// A request without a route does not claim the first, and may find that Free.
func (id *identity) locate(ctx context.Context, timeout time.Duration) (hop, error) {
	book, key, fingerprint := id.gateway.ledger, id.ledgerKey(), id.fingerprint()
	var passed []ledger.Verdict
	for mayClaim := id.match.entry != nil; len(passed) < maxHops; {
		var h hop
		var err error
		if mayClaim {
			h.attempt, h.verdict, err = book.Claim(ctx, key, fingerprint, timeout)
		} else {
			h.verdict, err = book.Look(ctx, key, fingerprint)
		}
		found := h.verdict
		switch {
		case err != nil:
			return h, err
		case found.Standing == ledger.Free && len(passed) > 0:
			return id.lastResort(passed, fingerprint), nil
		case found.Legacy():
			return hop{verdict: id.judgeLegacy(found)}, nil
		// A request that differs from this record's only in its origin is the next hop, not a retry.
		case found.Redirected() && found.LeadsTo(id.atOrigin(originOf(id.url()))):
			mayClaim = true
		case found.Standing != ledger.Mismatch:
			return h, nil
		case !found.Redirected():
			return id.lastResort(append(passed, found), fingerprint), nil
		default:
			mayClaim = id.follows(found)
		}
		passed, key = append(passed, found), found.Next(key)
	}
	return id.lastResort(passed, fingerprint), nil
}

// maxNewCookies bounds the cookies that lastResort leaves out, since it tries each subset of them.
const maxNewCookies = 6

// lastResort judges a request that matches no record of its chain as it is. It may be
// a retry from a client that has meanwhile kept the cookies which the chain set. If it
// matches without them, it has every credential that the first attempt had. That attempt
// may have had some of them already, as when an answer only prolongs a session.
func (id *identity) lastResort(chain []ledger.Verdict, fingerprint ledger.Fingerprint) hop {
	h := hop{verdict: ledger.Verdict{Standing: ledger.Mismatch}, sameCaller: true}
	sent := strings.Join(id.r.Header["Cookie"], ";")
	subsets := [][]string{nil}
	for _, record := range slices.Backward(chain) {
		answer, _ := relay.DecodeAnswer(record.ForOwner().Answer) // one that is not kept has no header
		for _, line := range valuesOf(answer.Header, "Set-Cookie") {
			cookie, _, _ := strings.Cut(line, ";")
			if cookie = strings.TrimSpace(cookie); strings.Contains(sent, cookie) && len(subsets) < 1<<maxNewCookies {
				for _, subset := range subsets {
					subsets = append(subsets, append(slices.Clip(subset), cookie))
				}
			}
		}
		for _, without := range subsets[1:] {
			if verdict := record.For(id.fingerprint(without...)); verdict.Standing != ledger.Mismatch {
				return hop{verdict: verdict}
			}
		}
		h.sameCaller = h.sameCaller && record.SameCaller(fingerprint)
	}
	return h
}

// followers returns the requests that a client may send on being given an encoded answer.
func (id *identity) followers(encoded []byte) []ledger.Digest {
	answer, err := relay.DecodeAnswer(encoded)
	if err != nil || !isRedirect(answer.Status) {
		return nil
	}
	location := valuesOf(answer.Header, "Location")
	if len(location) == 0 {
		return nil
	}
	from, method := id.url(), id.r.Method
	to, err := from.Parse(strings.TrimSpace(location[0]))
	if err != nil {
		return nil
	}
	var all []ledger.Digest
	target, origin := targetOf(to), originOf(to)
	sameTarget, sameOrigin := target == targetOf(from), origin == originOf(from)
	keepsMethod := answer.Status == http.StatusTemporaryRedirect || answer.Status == http.StatusPermanentRedirect
	if !keepsMethod {
		all = append(all, id.follower(ledger.BodySum{}, http.MethodGet, target))
	}
	// After 301 to 303, some clients keep the method too, with or without the body. To
	// the same target that would be a retry, which must not run.
	if !keepsMethod && !sameTarget {
		all = append(all, id.follower(ledger.BodySum{}, method, target))
	}
	if keepsMethod || !sameTarget {
		all = append(all, id.follower(id.sum, method, target))
	}
	if !sameOrigin && method != http.MethodGet { // after a GET, its own retry would pass for this
		all = append(all, id.follower(ledger.BodySum{}, http.MethodGet, anyTarget))
	}
	if !sameOrigin && sameTarget && (keepsMethod || method == http.MethodGet) {
		all = append(all, id.atOrigin(origin))
	}
	return all
}

// anyTarget stands for wherever another site, such as a payment page, sends a client back to.
const anyTarget = ""

// follows reports whether a stored redirect leads to this request.
func (id *identity) follows(redirect ledger.Verdict) bool {
	// A program behind a proxy that strips a prefix puts it back in its redirects.
	prefix := strings.TrimSuffix(id.r.Header.Get("X-Forwarded-Prefix"), "/")
	target := targetOf(id.r.URL)
	leadsTo := func(target string) bool { return redirect.LeadsTo(id.follower(id.sum, id.r.Method, target)) }
	return leadsTo(target) || leadsTo(prefix+target) || leadsTo(anyTarget)
}

func (id *identity) follower(body ledger.BodySum, method, target string) ledger.Digest {
	return body.Digest(id.key, method, target)
}

// atOrigin is the follower that is this very request, sent to the given origin.
func (id *identity) atOrigin(origin string) ledger.Digest {
	return id.sum.Digest(id.key, id.r.Method, targetOf(id.r.URL), origin)
}

// url returns the request's URL as its client has it.
func (id *identity) url() *url.URL {
	r, u := id.r, *id.r.URL
	if u.Scheme = "http"; r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
		u.Scheme = "https"
	}
	host, _, _ := strings.Cut(r.Header.Get("X-Forwarded-Host"), ",")
	u.Host = cmp.Or(host, r.Host)
	return &u
}

// targetOf returns a path and query without escapes, which clients add as they see fit.
func targetOf(u *url.URL) string {
	query, err := url.QueryUnescape(u.RawQuery)
	if err != nil {
		query = u.RawQuery
	}
	return cmp.Or(u.Path, "/") + "?" + query
}

func originOf(u *url.URL) string {
	usualPort := ":80"
	if u.Scheme == "https" {
		usualPort = ":443"
	}
	return u.Scheme + "://" + strings.TrimSuffix(strings.ToLower(u.Host), usualPort)
}

func isRedirect(status int) bool { return status/100 == 3 && status != http.StatusNotModified }

// valuesOf finds a header however the handler spelt its name.
func valuesOf(header relay.Fields, name string) (all []string) {
	for spelt, values := range header.All {
		if strings.EqualFold(spelt, name) {
			all = append(all, values...)
		}
	}
	return all
}
