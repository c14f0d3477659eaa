package relay

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/transport/header"
)

// These are as v0.8.0 encodes them. Its gateways and programs meet this release's.
const (
	releasedRequest = "\x02\x00\x03\x03PUT\x12https://host/a?q=1\bHTTP/1.1\x04host\x0e192.0.2.1:1234\x05/{id}\x05\x01\x83\x06\x04host\x01\x03One\x01\x011\x00" +
		"\x01\r\x00\x00\x00\x00\x00\a\x04name\x00\x01\x02id\x01abody"
	releasedAnswer = "\x01\x00\x00\xc9\x01\x01\x01A\x01\x011\x01\x01B\x01\x012body"
)

func TestAReleasedAnswerIsStillTheEncoding(t *testing.T) {
	a, err := DecodeAnswer([]byte(releasedAnswer))
	got := fmt.Sprintf("%d %v %v %s %v", a.Status, maps.Collect(a.Header.All), a.Trailer, a.Body, err)
	if got != "201 map[A:[1]] map[B:[2]] body <nil>" || string(a.Append(nil)) != releasedAnswer {
		t.Errorf("got %s, encoded as %q", got, a.Append(nil))
	}
}

func TestAReleasedRequestIsStillTheEncoding(t *testing.T) {
	var x Exchange
	route, _, err := x.request.decode([]byte(releasedRequest))
	if route != 3 || err != nil || x.request.PathValue("id") != "a" || x.Version() != 7 || x.RequestID() != "name" {
		t.Fatal(route, err, x.request.connDetails)
	}
	r := httptest.NewRequest(http.MethodPut, "https://host/a?q=1", nil)
	r.Header, r.Pattern, r.ContentLength = http.Header{"One": {"1"}}, "/{id}", 4
	r.SetPathValue("id", "a")
	request := Request{Version: 7, ID: "name", Route: 3, HTTP: r, Wildcards: []string{"id"}, Body: []byte("body"), StreamsEarly: true}
	request.Header = header.Of(r.Header, nil)
	if b := request.Append(nil); string(b) != releasedRequest {
		t.Errorf("the request is %q", b)
	}
	if _, _, err := new(received).decode([]byte("\x01" + releasedRequest[1:])); !strings.Contains(fmt.Sprint(err), "format") {
		t.Errorf("a request of v0.5.0 gave %v", err)
	}
}
