package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/transport/buffer"
	"github.com/placewell/placewell/internal/transport/header"
)

// The limits on what a client sends.
const (
	maxHeader = 64 << 10
	maxKey    = 255
	// maxInlineBody is the largest body that travels with its request, unless there is a key, for
	// which the whole body must be seen first. Larger ones are streamed, from the client or from the spool.
	maxInlineBody = 64 << 10
	maxKeyedBody  = 8 << 20
	// clientTimeout is how long a client has to send a head, to send a body that
	// is small or has a key, or to take a response that is not streamed.
	clientTimeout = 30 * time.Second
)

// ParseKey returns the key in the values of an Idempotency-Key header, which may be
// quoted or bare, or "" if there are none.
func ParseKey(values []string) (string, error) {
	if len(values) == 0 {
		return "", nil
	}
	if len(values) > 1 {
		return "", errors.New("it is given more than once")
	}
	key, err := unquote(values[0])
	switch {
	case err != nil:
		return "", err
	case key == "" || len(key) > maxKey:
		return "", fmt.Errorf("it must have 1 to %d characters", maxKey)
	case strings.ContainsFunc(key, func(c rune) bool { return c < ' ' || c > '~' }):
		return "", errors.New("it must be printable ASCII")
	}
	return key, nil
}

// unquote reads a string as RFC 8941 has it. Text without a quote stays as it is.
func unquote(text string) (string, error) {
	if !strings.HasPrefix(text, `"`) {
		return text, nil
	}
	var plain []byte
	for i := 1; i < len(text); i++ {
		switch {
		case text[i] == '"' && i == len(text)-1:
			return string(plain), nil
		case text[i] == '"':
			return "", errors.New("text follows its closing quote")
		case text[i] == '\\':
			if i++; i == len(text) || text[i] != '"' && text[i] != '\\' {
				return "", errors.New(`only \" and \\ may be escaped`)
			}
		}
		plain = append(plain, text[i])
	}
	return "", errors.New("its quote is not closed")
}

// takeIn checks the request and reads what must be read before it is admitted,
// so that a slow client holds neither a version nor a key.
func (q *request) takeIn() (problem notice, ok bool) {
	q.dropsTrailers = q.header.Values(dropsTrailersHeader) != nil
	q.throttled = throttledAs(q.header.Values(surplusHeader))
	q.header = withoutH2C(withoutOwnHeaders(q.header))
	dropOwnHeaders(q.r.Trailer)
	var err error
	if q.key, err = ParseKey(q.header.Values("Idempotency-Key")); err != nil {
		return rejection(http.StatusBadRequest, "bad Idempotency-Key: "+err.Error()), false
	}
	size := q.r.ContentLength
	knownSmall := size >= 0 && size <= maxInlineBody && len(q.r.Trailer) == 0
	switch {
	case knownSmall && size == 0:
	case q.key != "" && size > maxKeyedBody:
		return errBodyTooLarge, false
	case q.key != "" || knownSmall:
		if problem, ok = q.readBody(maxKeyedBody); !ok {
			return problem, false
		}
		return errBodyTooLarge, len(q.body.B) <= maxKeyedBody
	case q.r.ProtoMajor == 1 && !isIdempotent(q.r.Method):
		q.bodyAwaited = true
	default:
		q.bodyStreamed = true
		if q.r.ProtoMajor == 2 && size != 0 {
			return errOverloaded, q.holdWindow()
		}
	}
	return notice{}, true
}

var errBodyTooLarge = rejection(http.StatusRequestEntityTooLarge,
	fmt.Sprintf("a request with an Idempotency-Key may have a body of at most %d bytes", maxKeyedBody))

// limitReading bounds the wait for the body, which net/http also reads when nobody
// else has. It lifts the deadline at the body's end.
func (q *request) limitReading(d time.Duration) {
	if q.r.ContentLength != 0 && q.lane == nil {
		// A writer without deadlines is a test's, or belongs to a server with its own.
		_ = http.NewResponseController(q.w).SetReadDeadline(time.Now().Add(d))
	}
}

// readBody reads the body to its end, or until it has more than limit. It takes memory as the bytes come, not as the client promises them.
func (q *request) readBody(limit int) (problem notice, ok bool) {
	q.body = buffer.Get(0)
	for !q.bodyEnded && len(q.body.B) <= limit {
		q.body.B = buffer.Grow(q.body.B, 512)
		b := q.body.B
		n, err := q.readPiece(b[len(b):cap(b)])
		q.body.B = b[:len(b)+n]
		switch q.holdBytes(len(q.body.B)); {
		case !q.bytesWithinQuota():
			return errOverloaded, false
		case err != nil:
			return errBodyNotWhole, false
		}
	}
	return notice{}, true
}

func (q *request) bodyRead() []byte {
	if q.body == nil {
		return nil
	}
	return q.body.B
}

// isOwnHeader reports whether only the gateway may set a header. A handler can
// spell a name in any case, or as a trailer.
func isOwnHeader(name string) bool {
	name = strings.TrimPrefix(name, http.TrailerPrefix)
	return len(name) >= len(headerPrefix) && name[len(headerPrefix)-1] == '-' && strings.EqualFold(name[:len(headerPrefix)], headerPrefix)
}

func withoutOwnHeaders(l header.List) header.List {
	kept := l[:0]
	for _, f := range l {
		if !isOwnHeader(f.Name) {
			kept = append(kept, f)
		}
	}
	return kept
}

// withoutH2C declines an offer to change to HTTP/2. A handler that took it up would serve all of
// the client's later requests inside this one, past their keys and past any cut.
func withoutH2C(l header.List) header.List {
	if l.Values("Upgrade") == nil {
		return l
	}
	var others []string
	for offer := range strings.SplitSeq(l.Joined("Upgrade"), ",") {
		name, _, _ := strings.Cut(strings.ToLower(strings.TrimSpace(offer)), "/")
		if name != "h2c" && name != "h2" && name != "http" {
			others = append(others, strings.TrimSpace(offer))
		}
	}
	switch {
	case len(others) > strings.Count(l.Joined("Upgrade"), ","):
		return l
	case others == nil:
		return l.Without("Upgrade").Without("Http2-Settings")
	}
	return l.Set("Upgrade", []string{strings.Join(others, ", ")}).Without("Http2-Settings")
}

func dropOwnHeaders(h http.Header) {
	if len(h) == 0 { // even an empty map is dear to range over
		return
	}
	for name := range h {
		if isOwnHeader(name) {
			delete(h, name)
		}
	}
}
