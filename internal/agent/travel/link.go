package travel

import (
	"log/slog"
	"reflect"
	"slices"
	"sync"

	"github.com/placewell/placewell/internal/base/outcome"
)

// link is one error of a tree. It is immutable.
type link struct {
	Text string
	// Type is the place of the error's type.
	Type int64
	// Holders are the places of the package-level variables that pointed to the original.
	Holders []int64
	// Refused and Unknown say which outcomes the original matched, and Refusal that
	// it matched ErrRefused by itself, not through a cause.
	Refused, Unknown, Refusal bool
	// Timeout and Temporary are the answers of those methods, if it had them.
	Timeout, Temporary bool
	Causes             []*link
	Value              value
	// Lost names a field that could not travel, if there is one.
	Lost string
	// Withheld is set if a copy cannot be trusted to behave as the original did.
	Withheld bool
	// Exact is set if its text changes unless the errors in its fields keep their types.
	Exact bool
}

// A link is handed out as a type whose Unwrap method is like the original's.
type (
	wrapping struct{ *link }
	joining  struct{ *link }
	// timed stands in for a withheld error that had a Timeout method.
	timed struct{ wrapping }
)

// arrived is any of those types.
type arrived interface{ tree() *link }

func (l *link) tree() *link { return l }

func (l *link) Error() string { return l.Text }

func (w wrapping) Unwrap() error {
	if len(w.Causes) == 0 || w.Causes[0] == nil {
		return nil
	}
	return w.Causes[0].asError()
}

func (j joining) Unwrap() []error {
	causes := make([]error, 0, len(j.Causes))
	for _, cause := range j.Causes {
		if cause != nil {
			causes = append(causes, cause.asError())
		}
	}
	return causes
}

func (t timed) Timeout() bool   { return t.link.Timeout }
func (t timed) Temporary() bool { return t.link.Temporary }

func (l *link) has(method reflect.Type) bool {
	t := typeAt(l.Type)
	return t != nil && t.Implements(method)
}

func (l *link) asError() error {
	switch {
	case len(l.Causes) > 1 || l.has(joinerType):
		return joining{l}
	case len(l.Causes) == 1:
		return wrapping{l}
	}
	return l
}

// standIn returns what takes the place of a copy that is not handed out.
func (l *link) standIn() error {
	if l.has(timeoutType) && !l.has(joinerType) {
		return timed{wrapping{l}}
	}
	return l.asError()
}

// Is reports whether the original was target, or said that it matched it.
func (l *link) Is(target error) (is bool) {
	switch target {
	case outcome.ErrRefused:
		return false
	case outcome.ErrRefusedWithin:
		return l.Refused
	case outcome.ErrUnknown:
		return l.Unknown
	}
	if l.Type == placeOfType(reflect.TypeOf(target)) {
		safely(func() { is = l.was(target) })
	}
	// Even a withheld copy is asked, since not to ask would be to answer no.
	if !is && l.has(matcherType) {
		original := l.faithful()
		if original == nil {
			original = l.rebuild()
		}
		safely(func() { is = original.(matcher).Is(target) })
	}
	return is
}

// was reports whether the original was target, which is of its type. A pointer made at run time is
// recognised by the variables that hold it, its text, and its fields that are numbers, booleans or strings.
func (l *link) was(target error) bool {
	theirs := reflect.ValueOf(target)
	switch {
	case theirs.Kind() != reflect.Pointer || theirs.IsNil():
		return l.Lost == "" && same(l.rebuild(), target)
	case l.Value.Variable.Place != placeOf(theirs):
		return false
	case l.Value.Variable.Place != 0:
		return true
	case l.Text != textOf(target) || l.heldApartFrom(theirs):
		return false
	case theirs.Elem().Kind() != reflect.Struct || l.Lost != "":
		return true
	}
	for field, ours := range reflect.ValueOf(l.rebuild()).Elem().Fields() {
		basic := ours.CanInt() || ours.CanUint() || ours.Kind() == reflect.Bool || ours.Kind() == reflect.String
		if basic && !ours.Equal(theirs.Elem().FieldByIndex(field.Index)) {
			return false
		}
	}
	return true
}

// heldApartFrom reports whether the original and target share no package-level variable, although one of them is in some.
func (l *link) heldApartFrom(target reflect.Value) bool {
	theirs := holdersOf(target)
	return len(l.Holders)+len(theirs) > 0 && !slices.ContainsFunc(theirs, func(at int64) bool { return slices.Contains(l.Holders, at) })
}

// As gives target a new copy of the original, if that is of its type.
func (l *link) As(target any) (as bool) {
	t, into := typeAt(l.Type), reflect.ValueOf(target).Elem()
	if t == nil || !t.AssignableTo(into.Type()) && !t.Implements(converterType) {
		return false
	}
	safely(func() {
		switch found := l.faithful(); {
		case found != nil && t.AssignableTo(into.Type()):
			into.Set(reflect.ValueOf(found))
			as = true
		case found != nil:
			as = found.(converter).As(target)
		case !t.AssignableTo(into.Type()):
		case reflect.TypeOf(l.standIn()).AssignableTo(into.Type()):
			into.Set(reflect.ValueOf(l.standIn()))
			as = true
		default:
			if _, again := warned.LoadOrStore(t, true); !again {
				slog.Warn("errors.As does not find an error whose methods may need a field that cannot travel",
					"type", t.String(), "field", l.Lost)
			}
		}
	})
	return as
}

// warned holds the types of the withheld errors that have been asked for.
var warned sync.Map

// faithful returns an error of the original's type that behaves as it did, or nil.
func (l *link) faithful() error {
	if t := typeAt(l.Type); t != nil {
		if variable := l.Value.Variable.find(t); variable.IsValid() {
			// The text tells whether the variable has changed in one of the processes.
			if sentinel := variable.Interface().(error); textOf(sentinel) == l.Text {
				return sentinel
			}
		}
	}
	if l.Withheld {
		return nil
	}
	copied := l.rebuild()
	noteCopy(reflect.ValueOf(copied), l.Holders)
	return copied
}

// maybeSentinel reports whether the original may have been a sentinel that was made at
// run time, of a type that nobody can name. errors.Is recognises its link, but no copy.
func (l *link) maybeSentinel() bool {
	return anonymous[typeAt(l.Type)] && l.Value.Variable.Place == 0
}

// within returns the error as holder has it in a field. That is a true copy wherever
// possible, since the holder's methods may test its type or compare it.
func (l *link) within(holder *link) error {
	switch {
	case l.Refusal:
		return l.standIn() // The call ran, so nothing in its error may match ErrRefused.
	case l.maybeSentinel() && !holder.Exact && len(l.Text) < maxText:
		return l.asError()
	}
	if found := l.faithful(); found != nil {
		return found
	}
	return l.standIn()
}
