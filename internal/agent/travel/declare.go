package travel

import (
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/codec"
)

// A sentinelID names a declared sentinel to the other processes of one build. Its high half is a digest of
// the calls that led to the declaration, so it does not depend on the order in which a loop ranges over
// a map. Its low half is a digest of the text if one loop declares several, and otherwise more of the first.
type sentinelID uint64

const halfID = 32

func (id sentinelID) sharesLoopWith(other sentinelID) bool { return id>>halfID == other>>halfID }

type sentinel struct {
	err error
	// stack is the digest of the calls that declared it, and place is the last of them.
	stack uint64
	place string
}

// An errorForm is how the values of a declared type travel.
type errorForm struct {
	codec *codec.Dynamic
	// to and from convert to the codec's type and back.
	to   func(error) any
	from func(any) error
	// flat is set if a copy is == to all that its original was.
	flat bool
}

// declarations is an immutable view of all that has been declared.
type declarations struct {
	ids       map[error]sentinelID
	sentinels map[sentinelID]error
	// types has no form for an interface.
	types     map[reflect.Type]*errorForm
	typesByID map[typeID]reflect.Type
	problems  []error
}

// Declarations are package-level variables, so they belong to the process and not to an agent.
var registry struct {
	sync.Mutex
	sentinels []sentinel
	types     map[reflect.Type]*errorForm
	problems  []error
	sealed    bool
	// view is nil if there has been a declaration since it was made.
	view atomic.Pointer[declarations]
}

// DeclareSentinel makes errors.Is find err across calls.
func DeclareSentinel(err error) {
	s := sentinel{err: err}
	s.stack, s.place = callers()
	declare(func() error {
		switch {
		case err == nil:
			return fmt.Errorf("%s: placewell.Sentinel was given nil", s.place)
		case !isComparable(err):
			return fmt.Errorf("%s: a %T cannot be compared, so it cannot be a sentinel", s.place, err)
		}
		registry.sentinels = append(registry.sentinels, s)
		return nil
	})
}

// DeclareType makes errors.As find a t across calls. If t is an interface, it makes the
// errors that have an As method be asked for one.
func DeclareType(t reflect.Type) {
	_, place := callers()
	declare(func() error {
		if _, known := registry.types[t]; known {
			return nil
		}
		form, err := formOf(t)
		if err != nil {
			return fmt.Errorf("%s: placewell.ErrorType: %w", place, err)
		}
		registry.types[t] = form
		return nil
	})
}

// DeclareTypeVia is DeclareType for an E that cannot travel itself. It crosses as the F that to makes of it.
func DeclareTypeVia[E error, F any](to func(E) F, from func(F) E) {
	_, place := callers()
	declare(func() error {
		t := reflect.TypeFor[E]()
		c, err := codec.ForType(reflect.TypeFor[F]())
		switch {
		case err != nil:
		case t.Kind() == reflect.Interface:
			err = fmt.Errorf("%v is an interface; declare each type that implements it", t)
		case registry.types[t] != nil:
			err = fmt.Errorf("%v is declared already", t)
		}
		if err != nil {
			return fmt.Errorf("%s: placewell.ErrorTypeVia: %w", place, err)
		}
		registry.types[t] = &errorForm{
			codec: c,
			to:    func(err error) any { return to(err.(E)) }, //nolint:errorlint // the form was found by this type
			from: func(v any) error {
				form, _ := v.(F) // It is nil for a nil error.
				return from(form)
			},
		}
		return nil
	})
}

func declare(add func() (problem error)) {
	registry.Lock()
	defer registry.Unlock()
	if registry.sealed {
		panic("placewell: an error was declared after Main began; declare it in a package-level variable, so that every process does")
	}
	if registry.types == nil {
		registry.types = map[reflect.Type]*errorForm{}
	}
	if problem := add(); problem != nil {
		registry.problems = append(registry.problems, problem)
	}
	registry.view.Store(nil)
}

// formOf returns the form of a type that travels as a result does, or why t cannot be declared.
func formOf(t reflect.Type) (*errorForm, error) {
	switch {
	case t == nil:
		return nil, errors.New("a nil error has no type")
	case t.Kind() == reflect.Interface:
		return nil, nil
	case !t.Implements(errorType) && reflect.PointerTo(t).Implements(errorType):
		return nil, fmt.Errorf("%v is not an error, but *%[1]v is", t)
	case !t.Implements(errorType):
		return nil, fmt.Errorf("%v is not an error", t)
	}
	c, err := codec.ForType(t)
	if err != nil {
		return nil, fmt.Errorf("%w; declare it with placewell.ErrorTypeVia, in a form that can", err)
	}
	return &errorForm{codec: c, to: func(err error) any { return err }, from: func(v any) error { return v.(error) }, flat: c.Flat()}, nil
}

// callers returns a digest of the calls that led to its caller's caller, and the place of the program's own.
func callers() (stack uint64, place string) {
	const ownFrames = 3 // runtime.Callers, this function, and a Declare function
	pcs := make([]uintptr, 32)
	frames := runtime.CallersFrames(pcs[:runtime.Callers(ownFrames, pcs)])
	digest := fnv.New64a()
	for i, more := 0, true; more; i++ {
		var frame runtime.Frame
		frame, more = frames.Next()
		fmt.Fprintln(digest, frame.File, frame.Line)
		if i == 1 { // The first is in package placewell.
			place = fmt.Sprint(frame.File, ":", frame.Line)
		}
	}
	return digest.Sum64(), place
}

// Check returns an error that lists each mistake in the declarations.
func Check() error { return errors.Join(declared().problems...) }

// Seal refuses later declarations, which some processes might make and others not.
func Seal() {
	registry.Lock()
	defer registry.Unlock()
	registry.sealed = true
}

func declared() *declarations {
	if d := registry.view.Load(); d != nil {
		return d
	}
	registry.Lock()
	defer registry.Unlock()
	d := &declarations{
		ids: map[error]sentinelID{}, sentinels: map[sentinelID]error{},
		types: maps.Clone(registry.types), typesByID: map[typeID]reflect.Type{}, problems: slices.Clone(registry.problems),
	}
	for t := range d.types {
		if d.typesByID[idOf(t)] != nil {
			d.problems = append(d.problems, fmt.Errorf("two declared error types are named %v; rename one", t))
		}
		d.typesByID[idOf(t)] = t
	}
	sharers := map[uint64]int{}
	for _, s := range registry.sentinels {
		sharers[s.stack]++
	}
	for _, s := range registry.sentinels {
		d.add(s, sharers[s.stack] > 1)
	}
	registry.view.Store(d)
	return d
}

func (d *declarations) add(s sentinel, inLoop bool) {
	id := sentinelID(s.stack)
	if inLoop {
		id ^= sentinelID(digestOf(textOf(s.err)) >> halfID)
	}
	switch {
	case d.ids[s.err] != 0: // Two packages may declare the same one.
	case d.sentinels[id] != nil:
		d.problems = append(d.problems, fmt.Errorf("%s: two sentinels with the text %q are declared here; give each its own line", s.place, textOf(s.err)))
	default:
		d.ids[s.err], d.sentinels[id] = id, s.err
	}
}

// idOf returns 0 unless err is a declared sentinel.
func (d *declarations) idOf(err error) sentinelID {
	if !isComparable(err) {
		return 0
	}
	return d.ids[err]
}

// typeOf returns the type of a link's original, or nil if only its Shape is known.
func (d *declarations) typeOf(l *link) reflect.Type {
	if l.Shape == nil {
		return d.typesByID[l.Type]
	}
	return reflect.TypeOf(d.sentinels[l.Sentinel])
}

// isComparable reports whether == and a map accept err without a panic.
func isComparable(err error) (ok bool) {
	safely(func() { ok = reflect.ValueOf(err).Comparable() })
	return ok
}

func digestOf(text string) uint64 {
	digest := fnv.New64a()
	_, _ = io.WriteString(digest, text) // A hash does not fail.
	return digest.Sum64()
}
