package express

import (
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

// appendResponse appends what net/http would send for a whole response, except that it always
// gives the length. It reports false for a response that is not plain.
func appendResponse(b []byte, status int, header http.Header, body []byte, now time.Time) ([]byte, bool) {
	reason := http.StatusText(status)
	bodyless := status == http.StatusNoContent || status == http.StatusNotModified
	if status < http.StatusOK || reason == "" || bodyless && len(body) > 0 {
		return b, false
	}
	b = strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(status), 10)
	b = append(append(append(b, ' '), reason...), "\r\n"...)

	names := make([]string, 0, 16)
	for name := range header {
		names = append(names, name)
	}
	slices.Sort(names)
	needsType, needsLength, needsDate := len(body) > 0, !bodyless, true
	for _, name := range names {
		values, plain := header[name], true
		switch name {
		case "Content-Type":
			needsType, plain = false, status != http.StatusNotModified
		case "Content-Encoding":
			needsType = needsType && header.Get(name) == ""
		case "Content-Length":
			needsLength, plain = false, !bodyless && len(values) == 1 && values[0] == strconv.Itoa(len(body))
		case "Date":
			needsDate = false
		case "Connection":
			plain = asksToClose(header)
		case "Transfer-Encoding", "Trailer":
			plain = false
		}
		// A name with http.TrailerPrefix is not valid either.
		if !plain || !httpguts.ValidHeaderFieldName(name) || name != http.CanonicalHeaderKey(name) {
			return b, false
		}
		for _, value := range values {
			if !httpguts.ValidHeaderFieldValue(value) {
				return b, false
			}
			b = appendField(b, name, value)
		}
	}
	if needsDate {
		b = appendField(b, "Date", date(now))
	}
	if needsLength {
		b = append(strconv.AppendInt(append(b, "Content-Length: "...), int64(len(body)), 10), "\r\n"...)
	}
	if needsType {
		b = appendField(b, "Content-Type", http.DetectContentType(body))
	}
	return append(append(b, "\r\n"...), body...), true
}

func appendField(b []byte, name, value string) []byte {
	return append(append(append(append(b, name...), ": "...), value...), "\r\n"...)
}

func asksToClose(header http.Header) bool {
	values := header["Connection"]
	return len(values) == 1 && values[0] == "close"
}

type cachedDate struct {
	unix int64
	text string
}

var lastDate atomic.Pointer[cachedDate]

func date(now time.Time) string {
	last := lastDate.Load()
	if last == nil || last.unix != now.Unix() {
		last = &cachedDate{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(last)
	}
	return last.text
}
