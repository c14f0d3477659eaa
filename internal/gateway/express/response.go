package express

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/placewell/placewell/internal/transport/header"
)

// appendResponse appends what net/http would send for a whole response, except that it always
// gives the length. It reports false for a response that is not plain.
func appendResponse(b []byte, status int, fields header.List, body []byte, now time.Time) ([]byte, bool) {
	reason := http.StatusText(status)
	bodyless := status == http.StatusNoContent || status == http.StatusNotModified
	if status < http.StatusOK || reason == "" || bodyless && len(body) > 0 {
		return b, false
	}
	b = append(append(b, "HTTP/1.1 "...), byte('0'+status/100), byte('0'+status/10%10), byte('0'+status%10), ' ')
	b = append(append(b, reason...), "\r\n"...)
	needsType, needsLength, needsDate := len(body) > 0, !bodyless, true
	for _, f := range fields {
		name, values, plain := f.Name, f.Values, true
		switch name {
		case "Content-Type":
			needsType, plain = false, status != http.StatusNotModified
		case "Content-Encoding":
			needsType = needsType && (len(values) == 0 || values[0] == "")
		case "Content-Length":
			needsLength, plain = false, !bodyless && len(values) == 1 && values[0] == strconv.Itoa(len(body))
		case "Date":
			needsDate = false
		case "Connection":
			plain = len(values) == 1 && values[0] == "close"
		case "Transfer-Encoding", "Trailer":
			plain = false
		}
		// A name with http.TrailerPrefix is not valid either.
		if !plain || !isUsualName(name) && (!httpguts.ValidHeaderFieldName(name) || name != http.CanonicalHeaderKey(name)) {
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
