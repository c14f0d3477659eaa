package gateway

import (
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
	vendors := strings.Fields(`b3 X-B3-TraceId X-B3-ParentSpanId uber-trace-id X-Amzn-Trace-Id X-Cloud-Trace-Context sentry-trace
		x-datadog-trace-id x-datadog-parent-id elastic-apm-traceparent ot-tracer-spanid Request-Id X-Correlation-ID
		x-ms-client-request-id CF-Ray CF-Connecting-IP X-Amz-Cf-Id Fastly-FF X-Azure-Ref X-Request-Start x-envoy-expected-rq-timeout-ms
		amz-sdk-request X-Retry-Count X-Attempt`)
	r := newRig(t, private)
	r.declare(private, func() { r.program.AttemptHeaders, r.program.AttemptCookies = []string{"X-Own"}, []string{"own"} })
	credentials := []string{keyHeader, "k", "Authorization", "alice"}
	send := func(more ...string) *httptest.ResponseRecorder {
		return r.post("/only", "order", slices.Concat(credentials, more)...)
	}
	steady := []string{"Cookie", "a=1; b=2", "Accept", "text/html, */*", "User-Agent", "shop/1.2 (Linux)", "Baggage", "a=1,b=2"}
	r.expect(send(append(steady, "Traceparent", "first", "X-Forwarded-For", "first")...), 200, "done")
	standard := strings.Fields(`traceparent tracestate X-Request-ID X-Forwarded-For X-Forwarded-Proto Forwarded Via X-Real-IP
		x-envoy-attempt-count X-Stainless-Retry-Count Retry-Attempt grpc-previous-rpc-attempts grpc-timeout Connection Accept-Encoding
		TE Expect Priority Date Referer`)
	for _, name := range slices.Concat(standard, vendors, r.program.AttemptHeaders) {
		if w := send(append(steady, name, "second")...); w.Body.String() != "secret" {
			t.Errorf("with another %s: %s", name, w.Body)
		}
	}
	r.expect(send(append(steady, "Baggage", "sentry-trace_id=second")...), 200, "done")
	r.expectWithheld(send(append(steady, "Baggage", "sentry-trace_id=second,tenant=globex")...), "credentials")
	r.expect(send(append(steady, "Cookie", "_ga_1=new; own=new")...), 200, "done")
	r.expectWithheld(send(append(steady, "Cookie", "other=undeclared")...), "credentials")
	r.expect(send("Cookie", "b=2;AWSALB=new", "Cookie", "a=1", "Accept", "text/html", "Accept", "*/*", "User-Agent", "shop/1.3 (Linux)",
		"Baggage", "b=2, a=1"), 200, "done")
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

func TestAnAnswerGoesOnlyToItsOwnSite(t *testing.T) {
	r := newRigWithCallers(t, private, "x-tenant")
	const gateway = "http://10.0.0.1:8080/only"
	sites := [][]string{
		{gateway},
		{"http://acme.example/only"},
		{"http://globex.example/only"},
		{"http://acme/only"},
		{gateway, "X-Forwarded-Host", "initech.example"},
		{gateway, "X-Forwarded-Host", "initech.example", "X-Forwarded-Host", "hooli.example"},
		{gateway, "Forwarded", "for=10.0.0.9", "Forwarded", `for=10.0.0.8; Host="hooli.example:443"`},
		{"http://acme.example/only", "X-Forwarded-Host", "globex.example"},
		{"http://globex.example/only", "X-Forwarded-Host", "acme.example"},
		{"http://acme.example/only", "X-Forwarded-Prefix", "/eu"},
		{"http://acme.example/only", "X-Forwarded-Prefix", "/eu", "X-Forwarded-Prefix", "/shop"},
	}
	for _, caller := range []string{"Authorization", "X-Tenant"} {
		for i, first := range sites {
			send := func(site []string) *httptest.ResponseRecorder {
				return r.post(site[0], "order", slices.Concat(site[1:], []string{keyHeader, fmt.Sprint(i), caller, "alice"})...)
			}
			r.expect(send(first), 200, "done")
			for _, other := range slices.Delete(slices.Clone(sites), i, i+1) {
				r.expectWithheld(send(other), "credentials")
			}
			r.expect(send(first), 200, "done", OriginalVersionHeader, "1")
		}
	}
	r.expectRuns(int32(2 * len(sites)))
}

func TestARetryMayReachItsSiteByAnyGateway(t *testing.T) {
	r := undeclaredRig(t, private)
	for _, host := range []string{"10.0.0.1:8080", "10.0.0.2", "[::1]:8080", "localhost", machineName()} {
		r.expect(r.post("http://"+host+"/only", "order", keyHeader, "direct"), 200, "done")
		r.expect(r.post("http://"+host+"/only", "order", keyHeader, "named", "X-Forwarded-Host", "acme.example"), 200, "done")
	}
	r.expect(r.post("http://ACME.example.:80/only", "order", keyHeader, "named"), 200, "done")
	r.expect(r.post("http://acme.example/only", "order", keyHeader, "named", "Forwarded", "host=acme.example;proto=https"), 200, "done")
	r.expectRuns(2)

	aliased := newRig(t, private)
	aliased.declare(private, func() { aliased.program.AttemptHeaders = []string{"host"} })
	for _, host := range []string{"one.example", "two.example"} {
		aliased.expect(aliased.post("http://"+host+"/only", "order", keyHeader, "k"), 200, "done")
	}
	aliased.expectRuns(1)
}

func TestACallerOnSeveralLinesIsRejected(t *testing.T) {
	r := newRigWithCallers(t, private, "x-tenant")
	r.expect(r.post("/only", "order", keyHeader, "k", "X-Tenant", "a, b"), 200, "done")
	r.expect(r.post("/only", "order", keyHeader, "k", "X-Tenant", "a", "X-Tenant", "b"), 400, "refused", RetryableHeader, "false")
	r.expectRuns(1)
}

func TestAnUnlistedHeaderTellsCallersApartWhateverItsName(t *testing.T) {
	r := undeclaredRig(t, private)
	prefixes := map[string]string{"Baggage": "sentry-user_id=", "Cookie": "_ga_session="}
	for name := range strings.FieldsSeq(`X-Guest-Request-Id X-Acme-Trace-Id X-Exam-Attempt X-Order-Correlation-Id X-Guest-Retry Baggage Cookie`) {
		r.expect(r.post("/only", "order", keyHeader, name, name, prefixes[name]+"ann"), 200, "done")
		r.expectWithheld(r.post("/only", "order", keyHeader, name, name, prefixes[name]+"bob"), "credentials")
		r.expectWithheld(r.post("/only", "order", keyHeader, name), "credentials")
	}
}
