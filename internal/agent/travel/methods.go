package travel

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"runtime/debug"
	"slices"
)

// These are the methods that the standard library looks for in an error.
type (
	wrapper   interface{ Unwrap() error }
	joiner    interface{ Unwrap() []error }
	matcher   interface{ Is(error) bool }
	converter interface{ As(any) bool }
	timeout   interface{ Timeout() bool }
	temporary interface{ Temporary() bool }
)

var (
	errorType     = reflect.TypeFor[error]()
	joinerType    = reflect.TypeFor[joiner]()
	matcherType   = reflect.TypeFor[matcher]()
	converterType = reflect.TypeFor[converter]()
	timeoutType   = reflect.TypeFor[timeout]()
	// comparedMethods take no argument and change nothing, so a copy's answers can
	// be compared with the original's.
	comparedMethods = []reflect.Type{errorType, reflect.TypeFor[wrapper](), joinerType, timeoutType, reflect.TypeFor[temporary]()}
	// anonymous holds the types that errors.New, errors.Join and fmt.Errorf return.
	anonymous = map[reflect.Type]bool{
		reflect.TypeOf(errors.New("")): true, reflect.TypeOf(errors.Join(io.EOF)): true,
		reflect.TypeOf(fmt.Errorf("%w", io.EOF)): true, reflect.TypeOf(fmt.Errorf("%w%w", io.EOF, io.EOF)): true,
	}
)

func textOf(err error) string {
	text := "an error that cannot be printed" // as for most nil pointers
	safely(func() { text = err.Error() })
	return text[:min(len(text), maxText)]
}

func causesOf(err error) (causes []error) {
	safely(func() {
		switch err := err.(type) { //nolint:errorlint // it is about this error, not its chain
		case wrapper:
			causes = []error{err.Unwrap()}
		case joiner:
			causes = slices.Clone(err.Unwrap())
		}
	})
	return slices.DeleteFunc(causes, func(cause error) bool { return cause == nil })
}

// timingOf returns the answers of Timeout and Temporary, and whether neither panicked.
func timingOf(err error) (isTimeout, isTemporary, answered bool) {
	safely(func() {
		if t, ok := err.(timeout); ok {
			isTimeout = t.Timeout()
		}
		if t, ok := err.(temporary); ok {
			isTemporary = t.Temporary()
		}
		answered = true
	})
	return isTimeout, isTemporary, answered
}

// agrees reports whether a copy answers comparedMethods as the original did.
func (l *link) agrees() bool {
	copied := l.rebuild()
	if copied == nil {
		return false
	}
	isTimeout, isTemporary, answered := timingOf(copied)
	return answered && isTimeout == l.Timeout && isTemporary == l.Temporary && textOf(copied) == l.Text &&
		slices.EqualFunc(causesOf(copied), l.Causes, func(ours error, theirs *link) bool { return textOf(ours) == theirs.Text })
}

// same reports whether a and b are equal or, if they cannot be compared, are one value.
func same(a, b error) bool {
	return wordsOf(a) == wordsOf(b) || a != nil && reflect.ValueOf(a).Comparable() && a == b //nolint:errorlint // identity is meant
}

// safely runs code that may panic: an error's own, or that which reads a malformed value.
// That includes a value that another goroutine has half written, which may point anywhere.
func safely(f func()) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	f()
}
