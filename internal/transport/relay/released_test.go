package relay

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/placewell/placewell/internal/transport/field"
)

// These are as v0.4.0 encodes them. The request is split where its path values begin.
const (
	releasedHead   = "\x01\x00\x03\x03PUT\x12https://host/a?q=1\bHTTP/1.1\x04host\x0e192.0.2.1:1234\x05/{id}\x05\x01\x83\x06\x04host\x01\x03One\x01\x011\x00"
	releasedTail   = "\x02id\x01abody"
	releasedAnswer = "\x01\x00\x00\xc9\x01\x01\x01A\x01\x011\x01\x01B\x01\x012body"
)

func TestAReleasedAnswerIsStillTheEncoding(t *testing.T) {
	a, err := DecodeAnswer([]byte(releasedAnswer))
	got := fmt.Sprintf("%d %v %v %s %v", a.Status, maps.Collect(a.Header.All), a.Trailer, a.Body, err)
	if got != "201 map[A:[1]] map[B:[2]] body <nil>" || string(a.Append(nil)) != releasedAnswer {
		t.Errorf("got %s, encoded as %q", got, a.Append(nil))
	}
}

func TestAReleasedGatewayIsServedAndSentNoInterimResponse(t *testing.T) {
	var x Exchange
	route, _, err := x.request.decode([]byte(releasedHead + "\x01" + releasedTail))
	if route != 3 || err != nil || x.request.PathValue("id") != "a" || x.Value(http.LocalAddrContextKey) == nil {
		t.Fatal(route, err, x.request.Request)
	}
	var sent bytes.Buffer
	x.stream = &sent
	if x.WriteHeader(http.StatusEarlyHints); sent.Len() > 0 {
		t.Errorf("it was sent %q", sent.String())
	}
}

func TestAReleasedProgramSeesOnlyOneMorePathValue(t *testing.T) {
	r := httptest.NewRequest(http.MethodPut, "https://host/a?q=1", nil)
	r.Header, r.Pattern, r.ContentLength = http.Header{"One": {"1"}}, "/{id}", 4
	r.TLS.CipherSuite = tls.TLS_AES_128_GCM_SHA256
	r.SetPathValue("id", "a")
	b := (&Request{Route: 3, HTTP: r, Wildcards: []string{"id"}, Body: []byte("body")}).Append(nil)
	rest, ok := bytes.CutPrefix(b, []byte(releasedHead+"\x02\x00"))
	after := field.Read(rest)
	if after.Bytes(); !ok || string(after.Rest()) != releasedTail {
		t.Errorf("the request is %q", b)
	}
}
