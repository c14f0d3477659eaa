package relay

import (
	"net/http"
	"net/url"
	"strings"
)

// ParseTarget returns the URL of a request, as net/http's server does. That of a usual request
// is put in room, since package url would touch ten times the code and make an allocation.
func ParseTarget(method, target string, room *url.URL) (*url.URL, error) {
	path, query, hasQuery := strings.Cut(target, "?")
	switch {
	case isPlainPath(path) && (!hasQuery || isPlainQuery(query)):
		room.Path, room.RawQuery = path, query
		return room, nil
	case method == http.MethodConnect && !strings.HasPrefix(target, "/"):
		room.Host = target
		return room, nil
	}
	return url.ParseRequestURI(target)
}

// isPlainPath reports whether a path is absolute, and is the same escaped and unescaped.
func isPlainPath(path string) bool {
	for _, c := range []byte(path) {
		isLetter := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z'
		isDigitOrMark := '-' <= c && c <= '9' || c == '_' // the range holds "-./" and the digits
		if !isLetter && !isDigitOrMark {
			return false
		}
	}
	return strings.HasPrefix(path, "/")
}

// isPlainQuery reports whether a query has something in it, and no control character.
func isPlainQuery(query string) bool {
	for _, c := range []byte(query) {
		if c < ' ' || c == 0x7f {
			return false
		}
	}
	return query != ""
}
