package express

import (
	"bytes"
	"net/http"
	"net/textproto"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/placewell/placewell/internal/transport/buffer"
	"github.com/placewell/placewell/internal/transport/relay"
)

// maxFields bounds the cost of keeping a header in order.
const maxFields = 100

type body struct{ strings.Reader }

func (*body) Close() error { return nil }

// parse reads the head at the start of b, and returns the size of the whole request. It
// reports false unless the head is complete, and so plain that it has only one reading.
func (x *Exchange) parse(b []byte) (size int, ok bool) {
	const end = "\r\n\r\n"
	size = bytes.Index(b, []byte(end)) + len(end)
	if size < len(end) {
		return 0, false
	}
	x.head = buffer.Text(b[:size])
	line, rest := cutLine(x.head)
	for ok = x.parseRequestLine(line); ok && rest != "\r\n"; ok = x.parseField(line) {
		line, rest = cutLine(rest)
	}
	size += int(x.Request.ContentLength)
	return size, ok && x.Request.Host != "" && size <= maxRequest
}

// cutLine is given at least one line end. A line that ends in a bare LF comes back empty, and so is never plain.
func cutLine(s string) (line, rest string) {
	end := strings.IndexByte(s, '\n')
	if end == 0 || s[end-1] != '\r' {
		return "", ""
	}
	return s[:end-1], s[end+1:]
}

func (x *Exchange) parseRequestLine(line string) bool {
	r := &x.Request
	line, ok := strings.CutSuffix(line, " HTTP/1.1")
	space := strings.IndexByte(line, ' ')
	if !ok || space < 0 {
		return false
	}
	r.Method, r.RequestURI = line[:space], line[space+1:]
	switch r.Method {
	case http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete:
	default:
		return false
	}
	if !strings.HasPrefix(r.RequestURI, "/") || strings.IndexByte(r.RequestURI, ' ') >= 0 {
		return false
	}
	var err error
	r.URL, err = relay.ParseTarget(r.Method, r.RequestURI, &x.url)
	return err == nil
}

// isUsualName reports whether a field's name is canonical, and has only letters, digits and hyphens.
func isUsualName(name string) bool {
	first := byte('A')
	for i := range len(name) {
		switch c := name[i]; {
		case c == '-':
			first = 'A'
		case c-first < 26, c-'0' < 10:
			first = 'a'
		default:
			return false
		}
	}
	return name != ""
}

func (x *Exchange) parseField(line string) bool {
	r, colon := &x.Request, strings.IndexByte(line, ':')
	if colon < 0 || len(x.values) == maxFields {
		return false
	}
	name, value := line[:colon], line[colon+1:]
	if !httpguts.ValidHeaderFieldValue(value) {
		return false
	}
	if !isUsualName(name) {
		if !httpguts.ValidHeaderFieldName(name) {
			return false
		}
		name = textproto.CanonicalMIMEHeaderKey(name)
	}
	value = textproto.TrimString(value)
	earlier, ok := x.Fields.Values(name), true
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
	x.values = append(x.values, value)
	n := len(x.values)
	values := x.values[n-1 : n : n]
	if earlier != nil {
		values = append(earlier, value)
	}
	x.Fields = x.Fields.Set(name, values)
	return ok
}

// takeBody is given the whole request.
func (x *Exchange) takeBody(whole []byte) {
	if len(whole) > len(x.head) {
		x.content = buffer.Text(whole[len(x.head):])
		x.body.Reset(x.content)
		x.Request.Body = &x.body
	}
}
