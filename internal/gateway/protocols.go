package gateway

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"strings"

	"github.com/placewell/placewell/internal/transport/header"
	"github.com/placewell/placewell/internal/transport/relay"
)

// A protocol is a way of calling over HTTP that has its own words for an error. Its clients would
// read both 503 and 504 as "unavailable", which they may send again, and a broken stream as "internal".
type protocol uint8

const (
	plainHTTP protocol = iota
	grpcProtocol
	// grpcWeb and connectStream end a response with a last message, and not with trailers.
	grpcWeb
	connectStream
	connectUnary
)

// These are the outcomes in each protocol's words.
var (
	grpcCodes    = [...]string{refused: "14", failed: "13", unknown: "2", running: "10", mismatch: "3"}
	connectCodes = [...]string{refused: "unavailable", failed: "internal", unknown: "unknown", running: "aborted", mismatch: "invalid_argument"}
)

func protocolOf(r *http.Request, asked header.List) protocol {
	switch kind := asked.Joined("Content-Type"); {
	case strings.HasPrefix(kind, "application/grpc-web"):
		return grpcWeb
	case strings.HasPrefix(kind, "application/grpc"):
		return grpcProtocol
	case strings.HasPrefix(kind, "application/connect+"):
		return connectStream
	case asked.Values("Connect-Protocol-Version") != nil, r.Method == http.MethodGet && r.URL.Query().Get("connect") == "v1":
		return connectUnary
	}
	return plainHTTP
}

// code returns the outcome whose code stands for the notice.
func (n notice) code() outcomeName {
	if n.retryable == "false" {
		return mismatch
	}
	return n.outcome
}

// connectError returns an error as Connect has it in a body.
func connectError(code outcomeName, text string) []byte {
	encoded, _ := json.Marshal(map[string]string{"code": connectCodes[code], "message": text}) // strings always encode
	return encoded
}

// lastMessage returns the message with which a response of grpcWeb or connectStream ends in an error.
func (p protocol) lastMessage(n notice) []byte {
	flags, body := byte(relay.ConnectEnd), fmt.Appendf(nil, `{"error":%s,"metadata":{%q:[%q]}}`, connectError(n.code(), n.text), OutcomeHeader, n.outcomeText())
	if p == grpcWeb {
		flags = relay.GRPCWebTrailers
		body = fmt.Appendf(nil, "grpc-status: %s\r\ngrpc-message: %s\r\nplacewell-outcome: %s\r\n", grpcCodes[n.code()], n.text, n.outcomeText())
	}
	return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(body))), body...)
}

// streamProtocol returns the protocol of a response that can still end with an error after its head, or plainHTTP.
func (q *request) streamProtocol(status int) protocol {
	p, kind := protocolOf(q.r, q.header), q.w.Header().Get("Content-Type")
	speaks := strings.HasPrefix(kind, "application/grpc") || strings.HasPrefix(kind, "application/connect+")
	speaks = speaks && !relay.HidesMessages(q.w.Header())
	if p == connectUnary || !speaks || status != http.StatusOK || strings.HasPrefix(kind, "application/grpc-web-text") || !q.r.ProtoAtLeast(1, 1) {
		return plainHTTP
	}
	return p
}

// endInError ends a stream of whole messages with a notice. Writes fail only if the client has gone.
func (q *request) endInError(p protocol, n notice) {
	if p != grpcProtocol {
		_, _ = q.w.Write(p.lastMessage(n))
		return
	}
	q.setTrailer(http.Header{"Grpc-Message": {n.text}, "Grpc-Status": {grpcCodes[n.outcome]}})
	q.w.Header().Set(http.TrailerPrefix+OutcomeHeader, n.outcome.String())
}

// noteGRPCStatus takes the code with which a handler ends its response, whose HTTP status is 200 whatever happened.
func (q *request) noteGRPCStatus(grpcStatus []string) {
	if len(grpcStatus) == 0 {
		return
	}
	switch grpcStatus[0] {
	case "0":
	case "2", "4", "12", "13", "14", "15": // These are the codes that stand for a 5xx status.
		q.grpcStatus = http.StatusInternalServerError
	default:
		q.grpcStatus = http.StatusBadRequest
	}
}

// isUnavailable reports whether a handler's own status is the one that says that nothing ran.
func isUnavailable(grpcStatus []string) bool {
	return len(grpcStatus) > 0 && grpcStatus[0] == grpcCodes[refused]
}

// grpcDetails repeats the code, so a client rejects it beside another.
const grpcDetails = "Grpc-Status-Details-Bin"

// withoutConnectCode replaces the body of a handler's 503, in which a Connect client would find "unavailable".
func withoutConnectCode(answer *relay.Answer) *relay.Answer {
	var original struct{ Message string }
	_ = json.Unmarshal(answer.Body, &original) // A body that is compressed, or no error, has no message to keep.
	head := http.Header(maps.Collect(answer.Header.All))
	head.Del("Content-Length")
	head.Del("Content-Encoding")
	head.Set("Content-Type", "application/json")
	replaced := *answer
	replaced.Header, replaced.Body = relay.FieldsOf(head), connectError(unknown, "the handler answered unavailable: "+original.Message)
	return &replaced
}
