package agent

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"strings"

	"github.com/placewell/placewell/internal/transport/relay"
)

// A lastMessage is where gRPC-Web and Connect put a stream's error, and their handlers cannot call Fail.
// It is held until the handler returns, so that an error can give way to unknown as any other does.
type lastMessage struct {
	flags    byte
	messages relay.Messages
	held     []byte
}

const compressedFlag = 0x01

var grpcWebOK = regexp.MustCompile(`(?im)^grpc-status: *0\s*$`)

// lastMessageOf returns nil unless a response with that header has one.
func lastMessageOf(h http.Header) *lastMessage {
	switch kind := h.Get("Content-Type"); {
	case relay.HidesMessages(h):
	case strings.HasPrefix(kind, "application/connect+"):
		return &lastMessage{flags: relay.ConnectEnd}
	case kind == "application/grpc-web" || strings.HasPrefix(kind, "application/grpc-web+"):
		return &lastMessage{flags: relay.GRPCWebTrailers}
	}
	return nil
}

// hold returns what comes before the last message in p.
func (l *lastMessage) hold(p []byte) []byte {
	rest := p
	if len(l.held) == 0 {
		rest = l.messages.Pass(p, l.flags)
	}
	l.held = append(l.held, rest...)
	return p[:len(p)-len(rest)]
}

// isSuccess reports whether the message can be read, and has no error.
func (l *lastMessage) isSuccess() bool {
	body := l.held[min(relay.MessagePrefix, len(l.held)):]
	if l.held[0]&compressedFlag != 0 {
		unzipped, err := gzip.NewReader(bytes.NewReader(body))
		if err == nil {
			body, err = io.ReadAll(unzipped)
		}
		if err != nil {
			return false
		}
	}
	if l.flags == relay.GRPCWebTrailers {
		return grpcWebOK.Match(body)
	}
	var end struct{ Error any }
	return json.Unmarshal(body, &end) == nil && end.Error == nil
}

// inMessages reports whether the body has a last message to hold. It decides at the first write.
func (w *response) inMessages() bool {
	if !w.wrote {
		w.wrote, w.last = true, lastMessageOf(w.Header())
	}
	return w.last != nil
}

// endMessages sends the last message of a handler that has returned, unless that is an error while something is in doubt.
func (w *response) endMessages() {
	if w.last == nil || len(w.last.held) == 0 {
		return
	}
	if r := w.scope.request; (r.calls.Load() > 0 || r.unknown.Load()) && !w.last.isSuccess() {
		r.SawUnknown()
		w.lastWithheld = true
		return
	}
	_, _ = w.Exchange.Write(w.last.held) // It fails only if the client has gone.
}
