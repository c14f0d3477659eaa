package relay

import (
	"crypto/tls"
	"math"
	"net"
	"net/http"
	"net/netip"

	"github.com/placewell/placewell/internal/base/field"
)

// connDetails is what a gateway tells of the client's connection and the request's run.
type connDetails struct {
	localAddr    string // a netip.AddrPort in binary, or empty
	version      uint64
	id, token    string
	claim        string
	streamsEarly bool
	atomic       bool
	transaction  string
}

const tokenSize = 32

// TookTrailer tells the gateway, as a time.Duration, how long the handler of a sampled request ran.
const TookTrailer = "Placewell-Took"

func appendDetails(b []byte, request *Request) []byte {
	r := request.HTTP
	var local []byte
	if request.Local.IsValid() {
		local, _ = request.Local.AppendBinary(make([]byte, 0, 32)) // never fails
	}
	details := field.AppendUints(make([]byte, 0, 256), field.Flags(r.Close, len(r.TransferEncoding) > 0, r.TLS != nil && r.TLS.DidResume))
	details = field.AppendBytes(details, local)
	if r.TLS != nil {
		details = field.AppendUints(details, uint64(r.TLS.CipherSuite), uint64(r.TLS.CurveID))
		details = field.AppendBytes(details, r.TLS.NegotiatedProtocol)
	}
	details = field.AppendBytes(field.AppendUints(details, request.Version), request.ID)
	token := request.Token[:0]
	if request.Token != [tokenSize]byte{} {
		token = request.Token[:]
	}
	details = field.AppendUints(field.AppendBytes(details, token), field.Flags(request.StreamsEarly, request.Atomic))
	if request.Atomic {
		details = field.AppendBytes(details, request.Transaction)
	}
	if request.Claim != nil {
		details = field.AppendBytes(details, request.Claim)
	}
	return field.AppendBytes(b, details)
}

func (h *received) decodeDetails(d decoder) {
	var chunked, resumed bool
	d.Flags(&h.Close, &chunked, &resumed)
	if chunked {
		h.TransferEncoding = []string{"chunked"}
	}
	h.localAddr = d.text()
	if h.TLS != nil {
		h.TLS.DidResume, h.TLS.CipherSuite = resumed, uint16(d.Int(math.MaxUint16))
		h.TLS.CurveID, h.TLS.NegotiatedProtocol = tls.CurveID(d.Int(math.MaxUint16)), d.text()
	}
	h.version, h.id, h.token = d.Uint(), d.text(), d.text()
	flags := d.Uint()
	h.streamsEarly, h.atomic = flags&1 != 0, flags&2 != 0
	if h.atomic {
		h.transaction = d.text()
	}
	h.claim = d.text() // It is empty if nothing is left.
}

// RequestID returns the request's ID.
func (x *Exchange) RequestID() string { return x.request.id }

// Token returns the bytes of the request's ledger.Token, or "" if it has none.
func (x *Exchange) Token() string { return x.request.token }

// Version returns the version that the request is pinned to.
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
