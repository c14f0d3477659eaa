package agent

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"net/http"
	"regexp"
	"strings"

	"github.com/placewell/placewell/internal/transport/relay"
)

// A lastMessage is where gRPC-Web and Connect put a stream's error, and their handlers cannot call Fail.
// It is held until the handler returns, so that an error can give way to unknown as any other does,
// and so that no client is told "unavailable", which means that nothing ran.
type lastMessage struct {
	flags    byte
	messages relay.Messages
	held     []byte
	// isText is set if the body is in base64, of which undecoded is the rest that fills no group of four.
	isText    bool
	undecoded []byte
}

const compressedFlag = 0x01

var (
	grpcWebOK          = regexp.MustCompile(`(?im)^grpc-status:[ \t]*0\s*$`)
	grpcWebUnavailable = regexp.MustCompile(`(?im)^(grpc-status:[ \t]*)14\b`)
	// grpcWebDetails repeats the code, so a client rejects it beside another.
	grpcWebDetails = regexp.MustCompile(`(?im)^grpc-status-details-bin:.*\n?`)
)

// lastMessageOf returns nil unless a body with that header has one.
func lastMessageOf(h http.Header) *lastMessage {
	switch kind := h.Get("Content-Type"); {
	case relay.HidesMessages(h):
	case strings.HasPrefix(kind, "application/connect+"):
		return &lastMessage{flags: relay.ConnectEnd}
	case strings.HasPrefix(kind, "application/grpc-web"):
		return &lastMessage{flags: relay.GRPCWebTrailers, isText: strings.HasPrefix(kind, "application/grpc-web-text")}
	}
	return nil
}

// keepLastMessageReadable removes a request's offers of the encodings that would hide its response's last message.
func keepLastMessageReadable(h http.Header) {
	if kind := h.Get("Content-Type"); !strings.HasPrefix(kind, "application/connect+") && !strings.HasPrefix(kind, "application/grpc-web") {
		return
	}
	h.Del("Accept-Encoding")
	for _, name := range []string{"Connect-Accept-Encoding", "Grpc-Accept-Encoding"} {
		if strings.Contains(strings.Join(h[name], ","), "gzip") {
			h.Set(name, "gzip")
		} else {
			h.Del(name)
		}
	}
}

// hold returns what comes before the last message in p.
func (l *lastMessage) hold(p []byte) (_ []byte, err error) {
	if l.isText {
		if p, err = l.decode(p); err != nil {
			return nil, err
		}
	}
	rest := p
	if len(l.held) == 0 {
		rest = l.messages.Pass(p, l.flags)
	}
	l.held = append(l.held, rest...)
	return l.encode(p[:len(p)-len(rest)]), nil
}

// decode takes one group at a time, since gRPC-Web allows padding after each.
func (l *lastMessage) decode(text []byte) (decoded []byte, err error) {
	const group = 4
	l.undecoded = append(l.undecoded, text...)
	for len(l.undecoded) >= group && err == nil {
		decoded, err = base64.StdEncoding.AppendDecode(decoded, l.undecoded[:group])
		l.undecoded = l.undecoded[group:]
	}
	return decoded, err
}

func (l *lastMessage) encode(p []byte) []byte {
	if l.isText {
		return base64.StdEncoding.AppendEncode(nil, p)
	}
	return p
}

// body returns nil if the message cannot be read.
func (l *lastMessage) body() []byte {
	body := l.held[min(relay.MessagePrefix, len(l.held)):]
	if l.held[0]&compressedFlag == 0 {
		return body
	}
	return gunzip(body)
}

// connectEnd is the last message of a Connect stream.
type connectEnd struct {
	Error    map[string]any  `json:"error"`
	Metadata json.RawMessage `json:"metadata,omitempty"`
}

// isSuccess reports whether the message can be read, and has no error.
func (l *lastMessage) isSuccess() bool {
	if l.flags == relay.GRPCWebTrailers {
		return grpcWebOK.Match(l.body())
	}
	var end connectEnd
	return json.Unmarshal(l.body(), &end) == nil && end.Error == nil
}

// withoutUnavailable returns the message, with the code for unknown in place of that for unavailable.
func (l *lastMessage) withoutUnavailable() []byte {
	var end connectEnd
	body := l.body()
	switch {
	case l.flags == relay.GRPCWebTrailers && grpcWebUnavailable.Match(body):
		body = grpcWebDetails.ReplaceAll(grpcWebUnavailable.ReplaceAll(body, []byte("${1}2")), nil)
	case l.flags == relay.ConnectEnd && json.Unmarshal(body, &end) == nil && end.Error["code"] == "unavailable":
		end.Error["code"] = "unknown"
		body, _ = json.Marshal(end) // It has just been decoded.
	default:
		return l.held
	}
	return append(binary.BigEndian.AppendUint32([]byte{l.flags}, uint32(len(body))), body...)
}

// inMessages reports whether the body has a last message to hold. It decides as the header is fixed.
func (w *response) inMessages() bool {
	if !w.wrote {
		w.wrote, w.last = true, lastMessageOf(w.Header())
		if w.last != nil {
			w.Header().Del("Content-Length") // The last message may change.
		}
	}
	return w.last != nil
}

// endMessages sends the last message of a handler that has returned, unless that is an error while something is in doubt.
func (w *response) endMessages() {
	if w.last == nil || len(w.last.held) == 0 {
		return
	}
	if r := w.scope.request; r.inDoubt() && !w.last.isSuccess() {
		r.SawUnknown()
		w.withheld = true
		return
	}
	_, _ = w.Exchange.Write(w.last.encode(w.last.withoutUnavailable())) // It fails only if the client has gone.
}
