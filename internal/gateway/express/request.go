package express

import (
	"bytes"
	"context"
	"crypto/tls"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// request is the memory of a connection's present request.
type request struct {
	http.Request
	// blank is what all of the connection's requests have in common.
	blank *http.Request
	// head and content are as they came, in case net/http must read them again.
	head, content string
	body          body
	values        []string
}

type body struct{ strings.Reader }

func (*body) Close() error { return nil }

func (r *request) init(ctx context.Context, client string, secure *tls.ConnectionState) {
	r.blank = (&http.Request{
		Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Header: http.Header{}, Body: http.NoBody, RemoteAddr: client, TLS: secure,
	}).WithContext(ctx)
}

// parse reads the head at the start of b, and returns the size of the whole request. It
// reports false unless the head is complete, and so plain that it has only one reading.
func (r *request) parse(b []byte) (size int, ok bool) {
	const end = "\r\n\r\n"
	if size = bytes.Index(b, []byte(end)) + len(end); size < len(end) {
		return 0, false
	}
	r.Request, r.head, r.values = *r.blank, string(b[:size]), r.values[:0]
	clear(r.Header)
	line, rest, _ := strings.Cut(r.head, "\r\n")
	for ok = r.parseTarget(line); ok && rest != "\r\n"; ok = r.parseField(line) {
		line, rest, _ = strings.Cut(rest, "\r\n")
	}
	size += int(r.ContentLength)
	return size, ok && r.Host != "" && size <= maxRequest
}

func (r *request) parseTarget(line string) bool {
	line, ok := strings.CutSuffix(line, " HTTP/1.1")
	r.Method, r.RequestURI, _ = strings.Cut(line, " ")
	switch r.Method {
	case http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete:
	default:
		return false
	}
	if !ok || !strings.HasPrefix(r.RequestURI, "/") || strings.Contains(r.RequestURI, " ") {
		return false
	}
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	return err == nil
}

func (r *request) parseField(line string) bool {
	name, value, ok := strings.Cut(line, ":")
	if !ok || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
		return false
	}
	name, value = textproto.CanonicalMIMEHeaderKey(name), textproto.TrimString(value)
	earlier := r.Header[name]
	switch name {
	case "Host":
		first := r.Host == ""
		r.Host = value
		return first && value != "" && httpguts.ValidHostHeader(value)
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 16)
		r.ContentLength, ok = int64(length), err == nil && earlier == nil
	case "Connection":
		ok = value == "keep-alive" || value == "Keep-Alive"
	case "Transfer-Encoding", "Trailer", "Expect", "Upgrade", "Pragma": // net/http acts on these
		return false
	}
	if r.values = append(r.values, value); earlier == nil {
		n := len(r.values)
		r.Header[name] = r.values[n-1 : n : n]
	} else {
		r.Header[name] = append(earlier, value)
	}
	return ok
}

// takeBody is given the whole request.
func (r *request) takeBody(whole []byte) {
	if r.content = string(whole[len(r.head):]); r.content != "" {
		r.body.Reset(r.content)
		r.Body = &r.body
	}
}
