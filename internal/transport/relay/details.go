package relay

import (
	"crypto/tls"
	"math"
	"net"
	"net/http"
	"net/netip"

	"github.com/placewell/placewell/internal/transport/field"
)

// detailsName is the path wildcard under which connDetails travel. No pattern can have it,
// so a program that does not know it keeps the value where no handler looks. Fields may be
// added at the end, and neither side need know the other's release.
const detailsName = ""

// connDetails is what a gateway tells of the client's connection.
type connDetails struct {
	// takesInterim is set if the gateway knows chunkInterim, as all do that send details.
	takesInterim bool
	localAddr    string // a netip.AddrPort in binary, or empty
	version      uint64
	id, token    string
	streamsEarly bool
}

const tokenSize = 32

// TookTrailer tells the gateway, as a time.Duration, how long the handler of a sampled request ran.
const TookTrailer = "Placewell-Took"

func appendDetails(b []byte, request *Request) []byte {
	r := request.HTTP
	var local []byte
	if addr, ok := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr); ok {
		local, _ = addr.AddrPort().AppendBinary(make([]byte, 0, 32)) // never fails
	}
	details := field.AppendUints(make([]byte, 0, 160), field.Flags(r.Close, len(r.TransferEncoding) > 0, r.TLS != nil && r.TLS.DidResume))
	if details = field.AppendBytes(details, local); r.TLS != nil {
		details = field.AppendUints(details, uint64(r.TLS.CipherSuite), uint64(r.TLS.CurveID))
		details = field.AppendBytes(details, r.TLS.NegotiatedProtocol)
	}
	details = field.AppendBytes(field.AppendUints(details, request.Version), request.ID)
	token := request.Token[:0]
	if request.Token != [tokenSize]byte{} {
		token = request.Token[:]
	}
	if details = field.AppendBytes(details, token); request.StreamsEarly {
		details = field.AppendUints(details, 1)
	}
	return field.AppendBytes(b, details)
}

func (h *received) decodeDetails(d decoder) {
	var chunked, resumed bool
	if d.Flags(&h.Close, &chunked, &resumed); chunked {
		h.TransferEncoding = []string{"chunked"}
	}
	if h.takesInterim, h.localAddr = true, d.text(); h.TLS != nil {
		h.TLS.DidResume, h.TLS.CipherSuite = resumed, uint16(d.Int(math.MaxUint16))
		h.TLS.CurveID, h.TLS.NegotiatedProtocol = tls.CurveID(d.Int(math.MaxUint16)), d.text()
	}
	if d.More() {
		h.version = d.Uint()
	}
	if d.More() {
		h.id, h.token = d.text(), d.text()
	}
	h.streamsEarly = d.More() && d.Uint()&1 != 0
}

// RequestID returns the request's ID, or "" if its gateway does not say.
func (x *Exchange) RequestID() string { return x.request.id }

// Token returns the bytes of the request's ledger.Token, or "" if it has none.
func (x *Exchange) Token() string { return x.request.token }

// Version returns the version that the request is pinned to, or 0 if its gateway does not say.
func (x *Exchange) Version() uint64 { return x.request.version }

// gatewayAddr returns the address that the client connected to, or an empty one.
func (c *connDetails) gatewayAddr() net.Addr {
	var addr netip.AddrPort
	_ = addr.UnmarshalBinary([]byte(c.localAddr)) // leaves it empty
	return net.TCPAddrFromAddrPort(addr)
}

// server stands for the gateway's. Libraries take its presence to mean that they may panic
// with http.ErrAbortHandler, and read its timeouts, of which it has none.
var server = new(http.Server)

// Value returns what net/http puts in a handler's context under key, or nil.
func (x *Exchange) Value(key any) any {
	switch key {
	case http.ServerContextKey:
		return server
	case http.LocalAddrContextKey:
		return x.request.gatewayAddr()
	}
	return nil
}
