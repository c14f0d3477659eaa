// Package uri parses the target of an HTTP request into memory that its caller has.
package uri

import (
	"net/url"
	"strings"
)

// Parse is url.ParseRequestURI. It allocates nothing unless the path has to be escaped or unescaped.
func Parse(target string, u *url.URL) error {
	if path, query, asks := strings.Cut(target, "?"); plainPath(path) && (!asks || plainQuery(query)) {
		*u = url.URL{Path: path, RawQuery: query}
		return nil
	}
	parsed, err := url.ParseRequestURI(target)
	if err == nil {
		*u = *parsed
	}
	return err
}

func plainPath(path string) bool {
	for _, c := range []byte(path) {
		if letter := c | 0x20; (letter < 'a' || letter > 'z') && (c < '-' || c > '9') && c != '_' {
			return false
		}
	}
	return strings.HasPrefix(path, "/")
}

func plainQuery(query string) bool {
	for _, c := range []byte(query) {
		if c <= ' ' || c > '~' {
			return false
		}
	}
	return query != ""
}
