package travel

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"reflect"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/agent/codec"
	"github.com/placewell/placewell/internal/base/outcome"
)

// The manual lists these, in docs/values.md.
var (
	builtInSentinels = []error{
		outcome.ErrRefused, outcome.ErrRefusedWithin, outcome.ErrUnknown, outcome.ErrPanicked, outcome.ErrRecursion, outcome.ErrAborted,
		context.Canceled, context.DeadlineExceeded, errors.ErrUnsupported,
		io.EOF, io.ErrUnexpectedEOF, io.ErrClosedPipe, io.ErrNoProgress, io.ErrShortBuffer, io.ErrShortWrite,
		fs.ErrClosed, fs.ErrExist, fs.ErrInvalid, fs.ErrNotExist, fs.ErrPermission,
		os.ErrDeadlineExceeded, os.ErrNoDeadline, os.ErrProcessDone, net.ErrClosed,
		http.ErrAbortHandler, http.ErrBodyReadAfterClose, http.ErrHandlerTimeout, http.ErrMissingFile, http.ErrNoCookie, http.ErrNotSupported,
		sql.ErrConnDone, sql.ErrNoRows, sql.ErrTxDone, driver.ErrBadConn,
		strconv.ErrRange, strconv.ErrSyntax,
		codec.ErrTooLarge, codec.ErrTooDeep, errUnmatched,
	}
	builtInTypes = []reflect.Type{
		reflect.TypeFor[*fs.PathError](), reflect.TypeFor[*os.LinkError](), reflect.TypeFor[*os.SyscallError](),
		reflect.TypeFor[net.Error](), reflect.TypeFor[*net.AddrError](), reflect.TypeFor[*net.DNSError](),
		reflect.TypeFor[*url.Error](), reflect.TypeFor[*http.MaxBytesError](),
		reflect.TypeFor[*json.SyntaxError](), reflect.TypeFor[*strconv.NumError](), reflect.TypeFor[*time.ParseError](),
	}
)

func declareBuiltIns() {
	for _, err := range builtInSentinels {
		DeclareSentinel(err)
	}
	for _, t := range builtInTypes {
		DeclareType(t)
	}
	// The codec refuses a uintptr, a net.Addr and a reflect.Type.
	DeclareTypeVia(func(e syscall.Errno) uint64 { return uint64(e) }, func(n uint64) syscall.Errno { return syscall.Errno(n) })
	DeclareTypeVia(
		func(e *net.OpError) opError {
			return opError{e.Op, e.Net, addressOf(e.Source), addressOf(e.Addr), e.Err}
		},
		func(e opError) *net.OpError {
			return &net.OpError{Op: e.Op, Net: e.Net, Source: e.Source.addr(), Addr: e.Addr.addr(), Err: e.Err}
		})
	DeclareTypeVia(
		func(e *json.UnmarshalTypeError) jsonTypeError {
			return jsonTypeError{e.Value, e.Struct, e.Field, e.Offset, typeName{e.Type.String(), e.Type.Name(), e.Type.Kind()}}
		},
		func(e jsonTypeError) *json.UnmarshalTypeError {
			return &json.UnmarshalTypeError{Value: e.Value, Struct: e.Struct, Field: e.Field, Offset: e.Offset, Type: e.Type.find()}
		})
}

type jsonTypeError struct {
	Value, Struct, Field string
	Offset               int64
	Type                 typeName
}

type typeName struct {
	text, name string
	kind       reflect.Kind
}

// describedType stands for a type that the receiver cannot look up. Its other methods panic.
type describedType struct {
	reflect.Type
	is typeName
}

func (t describedType) String() string     { return t.is.text }
func (t describedType) Name() string       { return t.is.name }
func (t describedType) Kind() reflect.Kind { return t.is.kind }

func (n typeName) find() reflect.Type {
	for _, predeclared := range []any{false, "", 0, int8(0), int16(0), int32(0), int64(0), uint(0), uint8(0), uint16(0), uint32(0), uint64(0), float32(0), 0.0} {
		if t := reflect.TypeOf(predeclared); t.String() == n.text {
			return t
		}
	}
	return describedType{is: n}
}

type opError struct {
	Op, Net      string
	Source, Addr address
	Err          error
}

// An address has at most one field set.
type address struct {
	TCP   *net.TCPAddr
	UDP   *net.UDPAddr
	IP    *net.IPAddr
	Unix  *net.UnixAddr
	Other *otherAddress
}

// otherAddress has the answers of an address whose type is not of package net.
type otherAddress struct{ network, text string }

func (a *otherAddress) Network() string { return a.network }
func (a *otherAddress) String() string  { return a.text }

func addressOf(addr net.Addr) address {
	switch addr := addr.(type) {
	case nil:
		return address{}
	case *net.TCPAddr:
		return address{TCP: addr}
	case *net.UDPAddr:
		return address{UDP: addr}
	case *net.IPAddr:
		return address{IP: addr}
	case *net.UnixAddr:
		return address{Unix: addr}
	}
	return address{Other: &otherAddress{addr.Network(), addr.String()}}
}

func (a address) addr() net.Addr {
	for _, addr := range []net.Addr{a.TCP, a.UDP, a.IP, a.Unix, a.Other} {
		if !reflect.ValueOf(addr).IsNil() {
			return addr
		}
	}
	return nil
}

// runtimePackages begins the paths of the runtime's own packages.
const runtimePackages = "github.com/placewell/placewell/internal/"

// matchesOnlyBuiltIns reports whether t's Is method is known to match no sentinel that a program could have left undeclared.
func matchesOnlyBuiltIns(t reflect.Type) bool {
	return slices.Contains([]string{"net", "net/http", "os/signal", "syscall", runtimePackages + "transport/rpc"}, named(t).PkgPath())
}

// mayConvert reports whether the As method of a link's original could give a want. The standard library has
// one such method, which any call over HTTP/2 can meet, and it fills in only a struct with its own fields.
func mayConvert(l *link, want reflect.Type) bool {
	return l.Shape == nil || l.Shape.Name != "http.http2StreamError" || want.Kind() == reflect.Struct
}

// isRuntimes reports whether t is a type that the runtime looks for in a program's errors. No method of a program can give one.
func isRuntimes(t reflect.Type) bool {
	return slices.Contains([]string{runtimePackages + "agent", runtimePackages + "agent/table"}, named(t).PkgPath())
}
