package gateway

import (
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/relay"
)

func private(w http.ResponseWriter, _ *http.Request) {
	w.Header().Add("Set-Cookie", "session=secret; HttpOnly")
	fmt.Fprint(w, "secret")
}

// declare serves a second version, with the program as change leaves it.
func (r *rig) declare(handler http.HandlerFunc, change func()) {
	r.program.CallerHeader, r.program.CredentialHeaders = "", nil
	change()
	r.add(2, handler)
	r.SetRights(lease.Rights{Until: forever, Newer: lease.Window{Version: 2, Until: forever}})
}

func undeclaredRig(t testing.TB, handler http.HandlerFunc) *rig {
	r := newRig(t, handler)
	r.declare(handler, func() {})
	return r
}

func (r *rig) expectWithheld(w *httptest.ResponseRecorder, differs string) {
	r.t.Helper()
	r.expect(w, 422, "mismatch", MismatchHeader, differs, "Set-Cookie", "")
	if text := w.Body.String(); strings.Contains(text, "secret") || !strings.Contains(text, "under another key it could run twice") {
		r.t.Errorf("a mismatch says %q", text)
	}
}

func TestACredentialInAnyHeaderFailsClosed(t *testing.T) {
	r := undeclaredRig(t, private)
	names := strings.Fields(`X-Auth-Token Authorization Proxy-Authorization Cookie X-Api-Key Api_key X-Amz-Security-Token User-Agent
		X-Forwarded-User X-Forwarded-Email X-Forwarded-Client-Cert X-Forwarded-Access-Token X-Auth-Request-User X-Auth-Request-Id
		Remote-User Cf-Access-Jwt-Assertion Cloudfront-Viewer-Cert-Subject X-Amzn-Oidc-Identity X-Envoy-Peer-Metadata L5d-Client-Id
		X-Goog-Iap-Jwt-Assertion X-Ms-Client-Principal X-Ssl-Client-Dn Client-Cert X-B3-Token X-Datadog-Api-Key
		X-Session-Trace-Id X-Oauth-Request-Id Sec-Websocket-Protocol Origin Accept X-Entry`)
	for _, name := range names {
		as := func(values ...string) *httptest.ResponseRecorder {
			headers := []string{keyHeader, name}
			for _, value := range values {
				headers = append(headers, name, value)
			}
			return r.post("/only", "order", headers...)
		}
		r.expect(as("alice"), 200, "done")
		for _, other := range [][]string{{"bob"}, {}, {""}, {"bob", "alice"}, {"Alice"}} {
			r.expectWithheld(as(other...), "credentials")
		}
		r.expect(as("alice"), 200, "done", OriginalVersionHeader, "2")
	}
	r.expectRuns(int32(len(names)))
}

func TestOnlyEqualHeadersGetAReplay(t *testing.T) {
	r := undeclaredRig(t, private)
	headers := rapid.MapOfN(rapid.SampledFrom([]string{"A", "Ab", "B", "X-A"}), rapid.StringMatching(`[abAB]{0,2}`), 0, 3)
	keys := 0
	rapid.Check(t, func(t *rapid.T) {
		keys++
		send := func(h map[string]string) string {
			pairs := []string{keyHeader, fmt.Sprint(keys)}
			for name, value := range h {
				pairs = append(pairs, name, value)
			}
			return r.post("/only", "", pairs...).Body.String()
		}
		first, second := headers.Draw(t, "first"), headers.Draw(t, "second")
		same := fmt.Sprintf("%q", first) == fmt.Sprintf("%q", second)
		if send(first); (send(second) == "secret") != same || send(first) != "secret" {
			t.Fatal("the wrong request got the answer")
		}
	})
	r.expectRuns(int32(keys))
}

func TestAnHonestRetryIsReplayedHoweverItTravels(t *testing.T) {
	r := undeclaredRig(t, private)
	credentials := []string{keyHeader, "k", "X-Auth-Token", "alice"}
	send := func(more ...string) *httptest.ResponseRecorder {
		return r.post("/only", "order", slices.Concat(credentials, more)...)
	}
	steady := []string{"Cookie", "a=1; b=2", "Accept", "text/html, */*", "User-Agent", "shop/1.2 (Linux)"}
	r.expect(send(append(steady, "Traceparent", "first", "X-Forwarded-For", "first")...), 200, "done")
	for name := range strings.FieldsSeq(`traceparent tracestate baggage b3 X-B3-TraceId X-B3-ParentSpanId uber-trace-id X-Amzn-Trace-Id
		X-Cloud-Trace-Context sentry-trace x-datadog-trace-id x-datadog-parent-id elastic-apm-traceparent ot-tracer-spanid Request-Id
		X-Request-ID X-Correlation-ID X-Acme-Trace-Id x-ms-client-request-id X-Forwarded-For X-Forwarded-Proto X-Forwarded-Host Forwarded
		Via X-Real-IP CF-Ray CF-Connecting-IP X-Amz-Cf-Id Fastly-FF X-Azure-Ref X-Request-Start x-envoy-attempt-count
		x-envoy-expected-rq-timeout-ms amz-sdk-request X-Stainless-Retry-Count X-Retry-Count Retry-Attempt grpc-previous-rpc-attempts
		grpc-timeout Connection Accept-Encoding TE Expect Priority Date Referer`) {
		if w := send(append(steady, name, "second")...); w.Body.String() != "secret" {
			t.Errorf("with another %s: %s", name, w.Body)
		}
	}
	r.expect(send("Cookie", "b=2;AWSALB=new", "Cookie", "a=1", "Accept", "text/html", "Accept", "*/*", "User-Agent", "shop/1.3 (Linux)"), 200, "done")
	r.expect(send(append(steady, "Cookie", "session=secret")...), 200, "done") // as the answer set it
	r.expectWithheld(send(append(steady, "Cookie", "session=other")...), "credentials")
	r.expectWithheld(send(append(steady[2:], "Cookie", "session=secret")...), "credentials")
	r.expectRuns(1)
}

func TestARetryMayHaveTheCookiesThatItsAnswerAdded(t *testing.T) {
	r := undeclaredRig(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header()["Set-Cookie"] = []string{"session=alice; Max-Age=60", "flash=paid", "role=guest"}
	})
	r.post("/only", "", keyHeader, "k", "Cookie", "session=alice")
	r.expect(r.post("/only", "", keyHeader, "k", "Cookie", "flash=paid; role=guest; session=alice"), 200, "done")
	r.expectWithheld(r.post("/only", "", keyHeader, "k", "Cookie", "flash=paid; role=guest"), "credentials")

	r.post("/only", "", keyHeader, "logout", "Cookie", "role=secret")
	r.expectWithheld(r.post("/only", "", keyHeader, "logout", "Cookie", "role=guest"), "credentials")
	r.expectRuns(2)
}

func TestARetryMayUseAnotherProtocolAndGatewayButNotAnotherTrailer(t *testing.T) {
	r := undeclaredRig(t, private)
	send := func(major int, key string, trailer http.Header) string {
		address, client := r.listen(major)
		request := must.Get(http.NewRequest(http.MethodPost, "http://"+address+"/only", strings.NewReader("order")))
		request.Header = http.Header{keyHeader: {key}, "Cookie": {"a=1; b=2"}}
		if request.Trailer = trailer; trailer != nil {
			request.ContentLength = -1
		}
		response, err := client.Do(request)
		must.Pass(t, err)
		defer response.Body.Close()
		return string(must.Get(io.ReadAll(response.Body)))
	}
	if first, retry := send(1, "plain", nil), send(2, "plain", nil); first != "secret" || retry != first {
		t.Errorf("got %q and then %q", first, retry)
	}
	send(1, "signed", http.Header{"X-Signature": {"alice"}})
	for major := 1; major <= 2; major++ {
		for signature, replayed := range map[string]bool{"alice": true, "bob": false} {
			if got := send(major, "signed", http.Header{"X-Signature": {signature}}); (got == "secret") != replayed {
				t.Errorf("over HTTP/%d, %s got %q", major, signature, got)
			}
		}
		if send(major, "signed", nil) == "secret" {
			t.Errorf("over HTTP/%d, a request without the trailer got the answer", major)
		}
	}
	r.expectRuns(2)
}

func TestAProgramMayDeclareWhatItsHeadersMean(t *testing.T) {
	r := newRig(t, private)
	r.declare(private, func() {
		r.program.CredentialHeaders, r.program.AttemptHeaders = []string{"x-real-ip", "host"}, []string{"x-nonce"}
	})
	r.expect(r.post("/only", "", keyHeader, "k", "X-Real-Ip", "a", "X-Nonce", "1"), 200, "done")
	r.expect(r.post("/only", "", keyHeader, "k", "X-Real-Ip", "a", "X-Nonce", "2"), 200, "done")
	r.expectWithheld(r.post("/only", "", keyHeader, "k", "X-Real-Ip", "b"), "credentials")
	r.expectWithheld(r.post("http://other.test/only", "", keyHeader, "k", "X-Real-Ip", "a"), "credentials")
	r.expectRuns(1)
}

func TestAMismatchTellsAStrangerNothingOfTheRequest(t *testing.T) {
	r := undeclaredRig(t, private)
	r.post("/only", "order", keyHeader, "k", "Authorization", "alice")
	r.expectWithheld(r.post("/only", "other", keyHeader, "k", "Authorization", "alice"), "request")
	r.expectWithheld(r.post("/only", "other", keyHeader, "k", "Authorization", "bob"), "credentials")
	r.expectWithheld(r.post("/only", "order", keyHeader, "k", "Authorization", "bob"), "credentials")
}

// releasedKeys are the records that v0.4.0 stored for POST /only with the body "order", the
// rig's program and the handler private, each under the key of its name.
var releasedKeys = map[string]struct {
	headers  []string
	replayed bool
	head     string
}{
	"bearer":     {[]string{"Authorization", "alice"}, true, "01039408a36547235ee2d70653c835f50520adaa88fa"},
	"declared":   {[]string{"X-Token", "alice"}, true, "01032a23302e5d8e50924e4458ae0c4b5f7a32e1b0f3"},
	"scoped":     {[]string{"X-Tenant", "alice", "X-Auth-Token", "alice"}, true, "0103b687096bba0f933f859a87497b2d930c5c82a0af"},
	"undeclared": {[]string{"X-Auth-Token", "alice"}, false, "0103de81b819bff5d72b1cf366210f3be05fd4ed3ad9"},
	"shared":     {[]string{"X-Api-Key", "app", "X-Auth-Token", "alice"}, false, "01032f555168735390f6de79b46483f7e3355c33c9d6"},
	"proxied":    {[]string{"Authorization", "proxy", "X-Forwarded-User", "alice"}, false, "01034ac62a72b7c3f7d5d421f9d72ef3e65ecea1516c"},
}

// releasedTail is the version and the answer, which follow each head.
const releasedTail = "0100000000000000010000c801010a5365742d436f6f6b6965011873657373696f6e3d7365637265743b20487474704f6e6c7900736563726574"

func TestKeysOfAnEarlierReleaseNeverRunAgainAndGiveCookiesOnlyToANamedCaller(t *testing.T) {
	r := newRig(t, private)
	for key, c := range releasedKeys {
		send := func(headers ...string) *httptest.ResponseRecorder {
			return r.post("/only", "order", append(slices.Clone(headers), keyHeader, key, "Traceparent", "new", "Accept", "*/*")...)
		}
		scope, strangers := "", [][]string{nil, {"X-Auth-Token", "bob"}, {"X-Api-Key", "app"}, {"Authorization", "proxy", "X-Forwarded-User", "bob"}}
		if key == "scoped" {
			scope, strangers = "alice", nil // whose keys are other records
		}
		_, _, err := r.store.Swap(t.Context(), kv.Write{Key: ledger.Key(scope, key), Value: must.Get(hex.DecodeString(c.head + releasedTail))})
		must.Pass(t, err)
		if c.replayed {
			r.expect(send(c.headers...), 200, "done", OriginalVersionHeader, "1", "Set-Cookie", "session=secret; HttpOnly")
		} else {
			r.expect(send(c.headers...), 504, "unknown", "Set-Cookie", "")
		}
		for _, stranger := range strangers {
			if w := send(stranger...); w.Header().Get(OutcomeHeader) == "done" || w.Header().Get(MismatchHeader) == "request" {
				t.Errorf("with the key %s, %v got %v", key, stranger, w)
			}
		}
	}
	r.expectRuns(0)
}

func TestAnEarlierReleasesAnswerIsReplayedWithoutCredentialsUnlessItIsPersonal(t *testing.T) {
	const key = "undeclared" // Its head is also that of a request without headers.
	for caching, replayed := range map[string]bool{"": true, "no-cache": true, "max-age=5, Private": false, "no-store": false} {
		r := newRig(t, private)
		answer := relay.Answer{Status: 200, Header: relay.FieldsOf(http.Header{"Cache-Control": {caching}}), Body: []byte("booked")}
		head := must.Get(hex.DecodeString(releasedKeys[key].head + releasedTail[:16]))
		_, _, err := r.store.Swap(t.Context(), kv.Write{Key: ledger.Key("", key), Value: answer.Append(head)})
		must.Pass(t, err)
		if w := r.post("/only", "order", keyHeader, key, "User-Agent", "curl"); (w.Body.String() == "booked") != replayed {
			t.Errorf("with Cache-Control %q, a retry got %v", caching, w)
		}
		r.expect(r.post("/only", "order", keyHeader, key, "X-Auth-Token", "bob"), 504, "unknown")
		r.expectWithheld(r.post("/only", "order", keyHeader, key, "Cookie", "session=bob"), "credentials")
		r.expectRuns(0)
	}
}

func TestAKeyIsStoredWithTheHeadThatAnEarlierReleaseExpects(t *testing.T) {
	r := newRig(t, private)
	for key, c := range releasedKeys {
		scope := map[string]string{"scoped": "alice"}[key]
		r.expect(r.post("/only", "order", append(slices.Clone(c.headers), keyHeader, key)...), 200, "done")
		got := hex.EncodeToString(must.Get(r.store.Get(t.Context(), ledger.Key(scope, key))).Value)
		// The attempt, which is random, lies between the state and the digest.
		if want := c.head + releasedTail[:16]; got[:4] != want[:4] || !strings.HasPrefix(got[20:], want[20:]) {
			t.Errorf("the key %s is stored as %s, want a head like %s", key, got, want)
		}
	}
}
