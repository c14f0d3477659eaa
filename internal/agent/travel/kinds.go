package travel

import (
	"context"
	"crypto/elliptic"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"reflect"
	"slices"
	"sync"

	"github.com/placewell/placewell/internal/agent/codec"
)

// A plan says how the values of one type travel.
type plan struct {
	// codec is set if the codec carries them whole. It is not used for a type with
	// pointers, which may lead to variables of the binary.
	codec *codec.Dynamic
	// live marks a struct that other goroutines may be changing, or that means
	// nothing in another process. It is not even read.
	live bool
	// deep is set if a value may lead to a map, a mutex or a type that needs its methods, so that a shallow copy of it is not enough.
	deep bool
	// byMethods marks a type that travels only by its methods. Only they know what guards it and
	// which of its addresses matter, so they are given the original, as they are in a result.
	byMethods bool
	// locks is set if such a type also leads to a lock. A WaitGroup or a channel seldom guards anything.
	locks bool
}

var plans sync.Map // from reflect.Type to plan

func planOf(t reflect.Type) plan {
	if p, ok := plans.Load(t); ok {
		return p.(plan)
	}
	needsCopy := func(t reflect.Type) bool {
		return t.Kind() == reflect.Map || t.Kind() == reflect.Interface || isMutex(t) || codec.NeedsMethods(t)
	}
	p := plan{deep: codec.Reaches(t, needsCopy, nil)}
	// The codec would come back to this package for an error, where nothing would bound a cycle.
	if c, err := codec.ForType(t); err != nil || codec.Reaches(t, func(t reflect.Type) bool { return t == errorType }, nil) {
		p.live = t.Kind() == reflect.Struct && (isStream(t) || coordinates(t))
	} else if codec.Opaque(t) || !codec.Reaches(t, func(t reflect.Type) bool { return t.Kind() == reflect.Pointer }, nil) {
		p.codec, p.byMethods = c, codec.NeedsMethods(t)
		isLock := func(t reflect.Type) bool { return t.PkgPath() == "sync" && t != waitGroupType }
		p.locks = p.byMethods && codec.Reaches(t, isLock, map[reflect.Type]bool{waitGroupType: true})
	}
	plans.Store(t, p)
	return p
}

func isStream(t reflect.Type) bool {
	return slices.ContainsFunc([]reflect.Type{
		reflect.TypeFor[io.Reader](), reflect.TypeFor[io.Writer](), reflect.TypeFor[io.Closer](), reflect.TypeFor[context.Context](),
	}, reflect.PointerTo(t).Implements)
}

// coordinates reports whether t's own memory holds a lock, or the like.
func coordinates(t reflect.Type) bool {
	if t.Kind() != reflect.Struct {
		return false
	}
	for field := range t.Fields() {
		if coordinates(field.Type) {
			return true
		}
	}
	return slices.Contains([]string{"sync", "sync/atomic", "unique", "weak", "reflect"}, t.PkgPath())
}

var (
	onceType      = reflect.TypeFor[sync.Once]()
	waitGroupType = reflect.TypeFor[sync.WaitGroup]()
	bodyType      = reflect.TypeFor[io.ReadCloser]()
)

// isDescriptor reports whether t points to the description of a type, as a reflect.Type does.
func isDescriptor(t reflect.Type) bool {
	return t == reflect.TypeOf(t) || t.Kind() == reflect.Pointer && t.Elem().PkgPath() == "internal/abi" && t.Elem().Name() == "Type"
}

func isMutex(t reflect.Type) bool {
	return t == reflect.TypeFor[sync.Mutex]() || t == reflect.TypeFor[sync.RWMutex]()
}

func hasMutex(t reflect.Type) bool {
	for field := range t.Fields() {
		if isMutex(field.Type) {
			return true
		}
	}
	return false
}

// isExchange reports whether t describes an HTTP exchange, as the errors of many API
// clients do. It travels as one that is over: with a closed body, and no context.
func isExchange(t reflect.Type) bool {
	return t == reflect.TypeFor[http.Request]() || t == reflect.TypeFor[http.Response]() || t == reflect.TypeFor[tls.ConnectionState]()
}

type closedBody struct{}

func (closedBody) Read([]byte) (int, error) {
	return 0, errors.New("an HTTP body does not travel with an error")
}

func (closedBody) Close() error { return nil }

// curves travel by their index, since each is a set of functions that a process
// sets up on first use. The certificate in an x509 error refers to one.
func curves() []any { return []any{elliptic.P224(), elliptic.P256(), elliptic.P384(), elliptic.P521()} }
