package relay

import (
	"cmp"
	"net/url"
	"strings"
)

// HostName returns a host without its port, in one spelling.
func HostName(hostPort string) string {
	u := url.URL{Host: strings.Trim(hostPort, " \t\"")}
	return strings.TrimSuffix(strings.ToLower(u.Hostname()), ".")
}

// TargetOf returns a path and query without escapes, which clients add as they see fit.
func TargetOf(u *url.URL) string {
	query, err := url.QueryUnescape(u.RawQuery)
	if err != nil {
		query = u.RawQuery
	}
	return cmp.Or(u.Path, "/") + "?" + query
}
