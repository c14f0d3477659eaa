package travel

import (
	"context"
	"crypto/ecdsa"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
)

// These are errors as users write them.
type (
	apiError struct{ Response *http.Response }
	detailed struct {
		Detail any
		fields map[string]any
		at     time.Time
		peer   netip.Addr
	}
	kind       struct{ name string }
	classified struct {
		kind  *kind
		inner error
	}
	lazy struct {
		mu     sync.Mutex
		once   sync.Once
		text   string
		builds int
	}
	traced struct{ stack []uintptr }
	batch  struct {
		items map[int]struct{ err error }
		first net.Error
	}
)

var kindMissing, kindNamesake = &kind{"missing"}, &kind{"missing"}

func (e *apiError) Error() string { return e.Response.Request.Method + " " + e.Response.Status }
func (e *apiError) Status() int   { return e.Response.StatusCode }
func (e *apiError) Peer() string  { return e.Response.TLS.PeerCertificates[0].Subject.String() }

func (e *detailed) Error() string { return fmt.Sprintf("details of type %T", e.Detail) }
func (e *detailed) Fields() string {
	return fmt.Sprintf("%T %v %#v %v %v", e.Detail, e.Detail, e.fields, e.at.UnixNano(), e.peer)
}

func (e classified) Error() string { return "classified" }
func (e classified) Unwrap() error { return e.inner }
func (e classified) Missing() bool { return e.kind == kindMissing }
func (e classified) AtEnd() bool   { return e.inner == io.EOF } //nolint:errorlint // users do this
func (e classified) Path() bool {
	_, ok := e.inner.(*fs.PathError) //nolint:errorlint // users do this
	return ok
}

func (e *lazy) Error() string {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.once.Do(func() { e.text, e.builds = "lazy", e.builds+1 })
	return e.text
}
func (e *lazy) Builds() int { return e.builds }

func (e traced) Error() string { return "traced" }
func (e traced) Where() string { return runtime.FuncForPC(e.stack[0]).Name() }

func (e *batch) Error() string { return fmt.Sprint(e.items[1].err, e.first) }
func (e *batch) Slow() bool    { return e.first.Timeout() && os.IsTimeout(e.items[1].err) }

func allErrors() map[string]error {
	all := libraryErrors()
	stack := make([]uintptr, 1)
	runtime.Callers(1, stack)
	maps.Copy(all, map[string]error{
		"details": &detailed{
			Detail: []any{1, level(2), nil, kind{"k"}}, fields: map[string]any{"a": []string{}, "b": 1.5},
			at: time.Now(), peer: netip.MustParseAddr("fe80::1%eth0"),
		},
		"kind": classified{kindMissing, io.EOF}, "other kind": classified{kindNamesake, all["open"]},
		"made": classified{inner: errMade}, "lazy": new(lazy), "traced": traced{stack},
		"batch": &batch{map[int]struct{ err error }{1: {all["client timeout"]}}, &net.DNSError{IsTimeout: true}},
	})
	for i, sample := range samples() {
		all[fmt.Sprint("sample ", i)] = sample
	}
	return all
}

var sentinels = []error{
	errMissing, errNamesake, errMade, io.EOF, io.ErrUnexpectedEOF, context.DeadlineExceeded, context.Canceled, level(3), level(4),
	fs.ErrNotExist, fs.ErrExist, syscall.ENOENT, syscall.EADDRINUSE, os.ErrDeadlineExceeded, net.ErrClosed, strconv.ErrRange,
	strconv.ErrSyntax, errors.ErrUnsupported, http.ErrNotSupported, outcome.ErrUnknown,
}

func typesIn(err error) []reflect.Type {
	types := []reflect.Type{reflect.TypeOf(err)}
	for _, cause := range causesOf(err) {
		types = append(types, typesIn(cause)...)
	}
	return types
}

type exitCoder interface{ ExitCode() int }

// targetsOf returns each type in err's tree, and the interfaces that callers ask for.
func targetsOf(err error) []reflect.Type {
	return append(slices.DeleteFunc(slices.Compact(typesIn(err)), func(t reflect.Type) bool { return anonymous[t] }),
		reflect.TypeFor[net.Error](), reflect.TypeFor[runtime.Error](), timeoutType, reflect.TypeFor[temporary](),
		reflect.TypeFor[fmt.Stringer](), reflect.TypeFor[exitCoder](), reflect.TypeFor[*url.Error]())
}

// observe returns all that errors.Is and errors.As tell of err: for each error found, its
// type, its exported fields, and the results of every method that takes no argument.
func observe(err error, targets []reflect.Type) string {
	var seen strings.Builder
	matches := func(err error) {
		for _, sentinel := range sentinels {
			fmt.Fprint(&seen, errors.Is(err, sentinel), " ")
		}
	}
	seen.WriteString(err.Error())
	matches(err)
	for _, t := range targets {
		target := reflect.New(t)
		if !errors.As(err, target.Interface()) {
			continue
		}
		found := target.Elem().Interface().(error)
		fmt.Fprintf(&seen, "\n%v is %T %v %v ", t, found, os.IsTimeout(found), os.IsNotExist(found))
		matches(found)
		for method, bound := range reflect.ValueOf(found).Methods() {
			if bound.Type().NumIn() == 0 {
				for _, result := range bound.Call(nil) {
					fmt.Fprintf(&seen, "\n  %s() = %s", method.Name, show(result))
				}
			}
		}
		if v := reflect.Indirect(reflect.ValueOf(found)); v.Kind() == reflect.Struct {
			for field, value := range v.Fields() {
				if field.IsExported() && field.Type != reflect.TypeFor[net.Conn]() && field.Type != reflect.TypeFor[reflect.Value]() {
					fmt.Fprintf(&seen, "\n  %s = %s", field.Name, show(value))
				}
			}
		}
	}
	return seen.String()
}

// show prints a value without its addresses.
func show(v reflect.Value) string {
	switch x := v.Interface().(type) {
	case error:
		return fmt.Sprintln(x, slices.Index(sentinels[:2], x), x == io.EOF, x == strconv.ErrRange, errors.Unwrap(x)) //nolint:errorlint // identity is meant
	case *syscall.Rusage:
		return fmt.Sprint(*x)
	case *http.Response:
		return fmt.Sprint(x.Header, x.Request.URL)
	case []*x509.Certificate:
		return show(reflect.ValueOf(x[0]))
	case *x509.Certificate:
		if key, ok := x.PublicKey.(*ecdsa.PublicKey); ok {
			signed := x.CheckSignature(x.SignatureAlgorithm, x.RawTBSCertificate, x.Signature)
			return fmt.Sprintf("%v %s %x %v", x.Subject, key.Params().Name, must.Get(key.Bytes()), signed)
		}
		return fmt.Sprint(x.Subject, x.NotAfter, x.IPAddresses, x.PublicKey)
	}
	return fmt.Sprintf("%+v", v)
}

func copiesOf(t must.Test, err error) map[string]error {
	remote := must.Have(Decode(Append(nil, err)))(t)
	return map[string]error{"local": Copy(err), "remote": remote, "passed up": Copy(fmt.Errorf("%w", remote))}
}

func TestEveryMethodAnswersAsTheOriginals(t *testing.T) {
	for name, original := range allErrors() {
		t.Run(name, func(t *testing.T) {
			targets := targetsOf(original)
			for where, got := range copiesOf(t, original) {
				if got, want := observe(got, targets), observe(original, targets); got != want {
					t.Errorf("%s:\n%s\nwant\n%s", where, got, want)
				}
			}
		})
	}
}

func TestAnyTreeOfErrorsKeepsItsMeaning(t *testing.T) {
	all := allErrors()
	leaves := slices.Clone(sentinels)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if !strings.HasPrefix(name, "sample") { // Some of those fill the limits by themselves.
			leaves = append(leaves, all[name])
		}
	}
	var draw func(t *rapid.T, depth int) error
	draw = func(t *rapid.T, depth int) error {
		if depth == 0 {
			return leaves[rapid.IntRange(0, len(leaves)-1).Draw(t, "leaf")]
		}
		inner, other := draw(t, depth-1), draw(t, rapid.IntRange(0, depth/2).Draw(t, "depth"))
		wrapped := []error{
			fmt.Errorf("in: %w", inner), fmt.Errorf("%w, %w", other, inner), errors.Join(inner, other), many{inner, other},
			&url.Error{Op: "Get", Err: inner}, &net.OpError{Op: "accept", Addr: &net.TCPAddr{Port: 1}, Err: inner},
			os.NewSyscallError("read", inner), &fs.PathError{Op: "open", Err: inner}, &strconv.NumError{Err: inner},
			classified{kindMissing, inner}, &coded{code: 404, cause: inner}, &loop{inner}, &detailed{Detail: inner},
		}
		return wrapped[rapid.IntRange(0, len(wrapped)-1).Draw(t, "wrapper")]
	}
	rapid.Check(t, func(t *rapid.T) {
		original := draw(t, rapid.IntRange(1, 5).Draw(t, "depth"))
		targets := targetsOf(original)
		for where, got := range copiesOf(t, original) {
			if got, want := observe(got, targets), observe(original, targets); got != want {
				t.Fatalf("%s:\n%s\nwant\n%s", where, got, want)
			}
		}
	})
}
