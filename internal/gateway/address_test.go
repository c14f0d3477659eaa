package gateway

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/transport/relay"
)

// A way is how a request reaches a gateway: from a peer, to a port, with a Host and with more headers.
type way struct {
	peer    string
	port    int
	host    string
	headers []string
}

func fromPeer(peer string, headers ...string) way {
	return way{peer: peer, port: 8080, host: "shop.example", headers: headers}
}

func toPort(port int, host string, headers ...string) way {
	return way{peer: "192.0.2.1:1", port: port, host: host, headers: headers}
}

func (r *rig) sendBy(w way, headers ...string) *httptest.ResponseRecorder {
	ctx := context.WithValue(r.t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv4(10, 0, 1, 1), Port: w.port})
	request, response := httptest.NewRequestWithContext(ctx, http.MethodPost, "http://"+w.host+"/only", nil), httptest.NewRecorder()
	request.RemoteAddr = w.peer
	for pair := range slices.Chunk(slices.Concat(w.headers, headers), 2) {
		request.Header.Add(pair[0], pair[1])
	}
	r.ServeHTTP(response, request)
	return response
}

// expectClasses requires that an answer goes to just those ways that are in the class of the first attempt's.
func (r *rig) expectClasses(classes [][]way, headers ...string) {
	r.t.Helper()
	runs := r.runs.Load()
	for i, class := range classes {
		for _, first := range class {
			runs++
			keyed := slices.Concat(headers, []string{keyHeader, fmt.Sprint(runs)})
			r.expect(r.sendBy(first, keyed...), 200, "done")
			for j, other := range classes {
				for _, retry := range other {
					got, want := r.sendBy(retry, keyed...), map[bool]string{true: "done", false: "mismatch"}[i == j]
					if got.Header().Get(OutcomeHeader) != want || (got.Body.String() == "secret") != (i == j) {
						r.t.Errorf("with %v, after %v, %v got %d %s", headers, first, retry, got.Code, got.Body)
					}
				}
			}
		}
	}
	r.expectRuns(runs)
}

func TestWithoutACredentialAnAnswerGoesOnlyToItsAddress(t *testing.T) {
	for _, headers := range [][]string{nil, {"Cookie", "theme=dark"}, {"X-Undeclared", "1"}, {"Authorization", ""}} {
		newRig(t, private).expectClasses([][]way{
			{fromPeer("192.0.2.1:1"), fromPeer("192.0.2.1:2"), fromPeer("[::ffff:192.0.2.1]:3")},
			{fromPeer("192.0.2.2:1")},
			{fromPeer("[2001:db8::1]:1")},
			{fromPeer("192.0.2.2:1", forwardedFor, "192.0.2.1")},
			// The clients of a proxy that is not trusted are still told apart.
			{fromPeer("10.0.0.1:1", forwardedFor, "192.0.2.1"), fromPeer("10.0.0.1:2", "Forwarded", `for="192.0.2.1:7"`)},
			{fromPeer("10.0.0.1:1", forwardedFor, "192.0.2.2"), fromPeer("10.0.0.1:1", "X-Real-Ip", "192.0.2.2")},
			{fromPeer("10.0.0.1:1", forwardedFor, "192.0.2.1, 192.0.2.2")},
			{fromPeer("10.0.0.2:1", forwardedFor, "192.0.2.1")},
		}, headers...)
	}
}

func TestAProductsOwnHeaderTellsItsClientsApart(t *testing.T) {
	for _, name := range clientHeaders {
		first, second := fromPeer("10.0.0.1:1", name, "192.0.2.1"), fromPeer("10.0.0.1:1", name, "192.0.2.2")
		r := newRig(t, private)
		r.config.Proxies = must.Get(ParseProxies([]string{"10.0.0.0/24"}))
		r.expectClasses([][]way{{first, fromPeer("10.0.0.1:2", name, "10.0.0.3, 192.0.2.1:7")}, {second}})
		newRig(t, private).expectClasses([][]way{{first}, {second}})
		newRig(t, private).expectClasses([][]way{{first, second}}, "Authorization", "alice")
	}
}

func TestATrustedProxyReportsItsClientsAddress(t *testing.T) {
	r := newRig(t, private)
	r.config.Proxies = must.Get(ParseProxies([]string{"10.0.0.0/24", "2001:db8::7"}))
	r.expectClasses([][]way{
		{
			fromPeer("192.0.2.1:1"), fromPeer("10.0.0.1:1", forwardedFor, "192.0.2.1"), fromPeer("[2001:db8::7]:1", forwardedFor, "192.0.2.1:9"),
			fromPeer("10.0.0.2:1", forwardedFor, "192.0.2.1, 10.0.0.3", forwardedFor, "10.0.0.4"),
			fromPeer("10.0.0.2:1", "Forwarded", "for=192.0.2.1;by=10.0.0.3, for=10.0.0.3"),
			fromPeer("10.0.0.2:1", forwardedFor, "192.0.2.1", "X-Real-Ip", "192.0.2.1"),
			// The second proxy of a chain gives the first as the real address.
			fromPeer("10.0.0.2:1", forwardedFor, "192.0.2.1, 10.0.0.3", "X-Real-Ip", "10.0.0.3"),
			fromPeer("10.0.0.2:1", forwardedFor, "192.0.2.1, 10.0.0.4", "X-Real-Ip", "10.0.0.4"),
		},
		{fromPeer("10.0.0.1:1", forwardedFor, "192.0.2.2")},
		{fromPeer("10.0.0.1:1", "Forwarded", `for="[2001:db8::1]"`), fromPeer("[2001:db8::1]:1")},
		// Another client names the first, in each place that it can.
		{
			fromPeer("192.0.2.2:1", forwardedFor, "192.0.2.1"), fromPeer("10.0.0.1:1", forwardedFor, "192.0.2.1, 192.0.2.2"),
			fromPeer("10.0.0.1:1", "Forwarded", `for="192.0.2.1, for=192.0.2.2`),
		},
		{fromPeer("10.0.0.1:1", forwardedFor, "192.0.2.2", "Forwarded", "for=192.0.2.1")},
		// A proxy's machine may be a client too.
		{fromPeer("10.0.0.5:1"), fromPeer("10.0.0.1:1", forwardedFor, "10.0.0.5")},
		{fromPeer("10.0.0.6:1"), fromPeer("10.0.0.1:1", forwardedFor, "10.0.0.6")},
	})
}

func TestARetryWithACredentialMayComeFromAnyAddress(t *testing.T) {
	anywhere := []way{fromPeer("192.0.2.1:1"), fromPeer("192.0.2.2:1"), fromPeer("10.0.0.1:1", forwardedFor, "192.0.2.3")}
	for _, name := range []string{"Authorization", "X-Token", "X-Tenant"} {
		newRigWithCallers(t, private, "x-tenant").expectClasses([][]way{anywhere}, name, "alice")
	}
	r := newRig(t, private)
	r.declare(private, func() { r.program.CredentialHeaders = []string{"Host", forwardedFor} })
	r.expectClasses([][]way{{fromPeer("192.0.2.1:1")}, {fromPeer("192.0.2.2:1")}}, "Authorization", "alice")
}

func TestOnlyACredentialThatIsComparedStandsInForTheAddress(t *testing.T) {
	apart := [][]way{{fromPeer("192.0.2.1:1")}, {fromPeer("192.0.2.2:1")}}
	for name, value := range map[string]string{"Cookie": "AWSALB=1", "User-Agent": "curl/8", "Baggage": "a=1", "If-None-Match": `"1"`} {
		r := newRig(t, private)
		r.declare(private, func() { r.program.CredentialHeaders, r.program.AttemptCookies = []string{name}, []string{"AWSALB"} })
		r.expectClasses(apart, name, value)
	}
	r := newRig(t, private)
	r.declare(private, func() { r.program.CallerHeader, r.program.CredentialHeaders = "X-Tenant", []string{forwardedFor} })
	r.expectClasses(apart, "X-Tenant", "acme")
}

// A browser's first request has no cookie. Its retry has those that the answer and the load balancer set.
func TestAVisitorsRetryMayHaveGainedItsFirstCookies(t *testing.T) {
	r := newRig(t, private)
	r.declare(private, func() { r.program.CredentialHeaders, r.program.AttemptCookies = []string{"Cookie"}, []string{"AWSALB"} })
	r.expect(r.sendBy(fromPeer("192.0.2.1:1"), keyHeader, "k"), 200, "done")
	for _, cookies := range []string{"session=secret", "AWSALB=1", "AWSALB=1; session=secret"} {
		r.expect(r.sendBy(fromPeer("192.0.2.1:2"), keyHeader, "k", "Cookie", cookies), 200, "done")
		r.expectWithheld(r.sendBy(fromPeer("192.0.2.2:1"), keyHeader, "k", "Cookie", cookies), "credentials")
	}
	r.expectRuns(1)
}

func TestSitesAreToldApartByTheirPortsAndGatewaysAreNot(t *testing.T) {
	proxied := func(port int, host string, headers ...string) way {
		return toPort(port, host, append(headers, forwardedFor, "192.0.2.9")...)
	}
	for _, caller := range []string{"Authorization", "X-Tenant"} {
		newRigWithCallers(t, private, "x-tenant").expectClasses([][]way{
			{
				toPort(8080, "shop.example:8080"), toPort(8081, "shop.example:8081"), proxied(8080, "shop.example"), proxied(8080, "shop.example:443"),
				proxied(8081, "10.0.1.1:8081", "X-Forwarded-Host", "shop.example", "X-Forwarded-Port", "443"),
			},
			{
				toPort(8080, "shop.example:8001"), proxied(8081, "shop.example:8001"), proxied(8080, "shop.example", "X-Forwarded-Port", "8001"),
				proxied(8081, "10.0.1.1:8081", "X-Forwarded-Host", "shop.example:8001", "X-Forwarded-Port", "8001"),
				proxied(8080, "shop.example", "Fly-Forwarded-Port", "8001"),
			},
			{toPort(8080, "shop.example:8002"), proxied(8080, "10.0.1.1:8080", "Forwarded", `host="shop.example:8002"`)},
			{proxied(8080, "shop.example:8080")},
			{toPort(8080, "10.0.1.1:8080"), toPort(8080, "10.0.1.2:9090"), toPort(8081, "localhost:8081"), proxied(8080, "10.0.0.100")},
			{proxied(8080, "10.0.0.100:8001"), toPort(8080, "localhost:8001")},
			{proxied(8080, "10.0.0.100:8002")},
		}, caller, "alice")
	}
}

func TestProxiesMustBeNamedByAddress(t *testing.T) {
	for _, text := range []string{"", "proxy.example", "10.0.0.1:80", "10.0.0.0/33", "0.0.0.0/0", "::/0"} {
		if _, err := ParseProxies([]string{text}); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

// The fingerprints are made as v0.6.0 made them. Its gateways compare theirs with those that are stored now, and the reverse.
func TestKeysAreSharedWithGatewaysOfV06(t *testing.T) {
	r := undeclaredRig(t, private)
	ofV06 := func(key string, headers ...string) ledger.Fingerprint {
		asked := ledger.SumOf(nil).Digest(key, http.MethodPost, "/only", "")
		return asked.From(slices.Concat([]string{key}, headers, []string{"", "", ":host", "shop.example"})...)
	}
	for key, c := range map[string]struct {
		headers []string
		want    ledger.Standing
	}{"bearer": {[]string{"Authorization", "alice"}, ledger.Answered}, "nobody": {nil, ledger.Mismatch}} {
		r.expect(r.sendBy(fromPeer("10.0.0.1:1", forwardedFor, "192.0.2.1"), append(c.headers, keyHeader, key)...), 200, "done")
		if got := must.Get(r.ledger.Look(t.Context(), ledger.Key("", key), ofV06(key, c.headers...))); got.Standing != c.want {
			t.Errorf("a gateway of v0.6.0 finds that the key of %s has the standing %d", key, got.Standing)
		}
		key += " before"
		attempt, _, err := r.ledger.Claim(t.Context(), ledger.Key("", key), ofV06(key, c.headers...), routeTimeout)
		must.Pass(t, err)
		retry := slices.Concat(c.headers, []string{keyHeader, key})
		r.expect(r.sendBy(fromPeer("192.0.2.1:1"), retry...), 409, "running")
		must.Pass(t, r.ledger.Settle(attempt, 1, (&relay.Answer{Status: 201}).Append(nil)))
		r.expect(r.sendBy(fromPeer("192.0.2.1:1"), retry...), 201, "done")
		r.expectWithheld(r.sendBy(fromPeer("192.0.2.1:1", "X-Auth-Token", "bob"), retry...), "credentials")
	}
	r.expectRuns(2)
}
