package relay

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"

	"github.com/placewell/placewell/internal/transport/header"
)

// Whole exchanges are tested through the gateway, with real clients.

func TestARequestSurvivesItsBuffer(t *testing.T) {
	sent := httptest.NewRequest(http.MethodPut, "https://host/a%2Fb?q=1", nil)
	sent.Header = http.Header{"One": {"1"}, "Two": {"2", ""}}
	sent.Pattern, sent.ContentLength = "/{id}", 4
	sent.SetPathValue("id", "a/b")
	b := (&Request{Route: 3, HTTP: sent, Header: header.Of(sent.Header, nil), Wildcards: []string{"id"}, Body: []byte("body")}).Append(nil)
	var got received
	route, streamed, err := got.decode(b)
	if route != 3 || streamed || err != nil {
		t.Fatal(route, streamed, err)
	}
	clear(b)
	got.Header.Add("One", "must not spill into Two")
	sent.Header.Add("One", "must not spill into Two")
	summary := func(r *http.Request) []any {
		return []any{
			r.Method, *r.URL, r.Proto, r.ProtoMinor, r.Host, r.RemoteAddr,
			r.Pattern, r.Header, r.ContentLength, *r.TLS, r.PathValue("id"),
		}
	}
	if body, _ := io.ReadAll(got.Body); string(body) != "body" || !reflect.DeepEqual(summary(&got.Request), summary(sent)) {
		t.Errorf("got %v with %q, want %v", summary(&got.Request), body, summary(sent))
	}
}

func FuzzRequest(f *testing.F) {
	seed := httptest.NewRequest(http.MethodPost, "https://host/path?q", nil)
	seed.Header.Set("Name", "value")
	f.Add((&Request{HTTP: seed, Header: header.Of(seed.Header, nil), Wildcards: []string{"id"}, Body: []byte("body")}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		var first, second received
		if _, _, err := first.decode(b); err != nil {
			return
		}
		_, _, err := second.decode((&Request{HTTP: &first.Request, Header: header.Of(first.Header, nil)}).Append(nil))
		if err != nil || !reflect.DeepEqual(first.Header, second.Header) || first.URL.String() != second.URL.String() {
			t.Fatalf("%v became %v, %v", first.Request, second.Request, err)
		}
	})
}

func TestAnAnswersHeaderSurvivesItsBuffer(t *testing.T) {
	for _, sent := range []http.Header{{}, {"One": {"1"}, "Two": {"2", ""}, "Date": nil}} {
		b := (&Answer{Status: 200, Header: FieldsOf(sent), Body: []byte("body")}).Append(nil)
		answer, err := DecodeAnswer(b)
		got, body := http.Header(maps.Collect(answer.Header.All)), string(answer.Body)
		if clear(b); err != nil || body != "body" || !reflect.DeepEqual(got, sent) {
			t.Errorf("%v became %v with %q, %v", sent, got, body, err)
		}
	}
}

func FuzzAnswer(f *testing.F) {
	f.Add((&Answer{
		Status: 200, Header: FieldsOf(http.Header{"A": {"1", "2"}, "Date": nil}),
		Trailer: http.Header{"B": {""}}, Body: []byte("body"),
	}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		first, err := DecodeAnswer(b)
		if err != nil {
			return
		}
		if second, err := DecodeAnswer(first.Append(nil)); !reflect.DeepEqual(first, second) {
			t.Fatalf("%v became %v, %v", first, second, err)
		}
	})
}

func FuzzChunks(f *testing.F) {
	f.Add(appendChunk(appendChunk(nil, chunkData, []byte("data")), chunkEnd, []byte{0}))
	f.Fuzz(func(t *testing.T, b []byte) {
		var got bytes.Buffer
		x := Exchange{stream: readerStream{bytes.NewReader(b)}}
		if _, err := x.receive(got.Write); got.Len() > len(b) || err == nil && !bytes.Contains(b, []byte{chunkEnd}) {
			t.Fatalf("%x gave %x, %v", b, got.Bytes(), err)
		}
	})
}
