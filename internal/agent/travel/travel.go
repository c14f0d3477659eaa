// Package travel carries errors from a method to its caller. An error that stays
// in its process takes the same path as one that leaves it, so both mean the same.
//
// What arrives is a tree with the text of each error and of all that it wraps.
// errors.Is and errors.As work on it with no registration, because both ends are
// one binary: a type, or an error in a package-level variable, is named by its
// place in that binary.
package travel

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/placewell/placewell/internal/codec"
	"github.com/placewell/placewell/internal/outcome"
)

// The limits on one error. What is beyond them is left out.
const (
	maxLinks = 256
	maxText  = 16 << 10
	maxField = 128 << 10
)

// link is one error of a tree. It is immutable.
type link struct {
	Text string
	// Type is the place of the error's type, and Place that of the error itself
	// if it is a pointer to a variable of the binary's; otherwise it is 0.
	Type, Place int64
	// Refused and Unknown say which outcomes the original matched.
	Refused, Unknown bool
	Parts            []part
	Causes           []*link
}

// causeMark, as the Type of a link in a part, makes it stand for the cause whose
// index is its Place. Otherwise each level of a chain would double its size.
const causeMark = -1

var linkCodec *codec.Codec[link]

func init() {
	var err error
	if linkCodec, err = codec.For[link](); err != nil {
		panic(err)
	}
	// An error inside an argument or result travels as a returned one does.
	codec.Delegate(func(buf []byte, err error) ([]byte, error) {
		if err == nil {
			return buf, nil
		}
		return Append(buf, err), nil
	}, func(data []byte) (error, error) {
		if len(data) == 0 {
			return nil, nil
		}
		return Decode(data)
	})
}

// Copy returns err as its caller gets it. It no longer matches ErrRefused, since
// the method that returned it ran.
func Copy(err error) error {
	budget := maxLinks
	return capture(err, &budget)
}

// Append adds the encoding of Copy(err) to buf.
func Append(buf []byte, err error) []byte {
	budget := maxLinks
	l := capture(err, &budget)
	encoded, tooLarge := linkCodec.Append(buf, l)
	if tooLarge != nil {
		encoded, _ = linkCodec.Append(buf, &link{Text: l.Text, Refused: l.Refused, Unknown: l.Unknown}) // this is small
	}
	return encoded
}

// Decode returns the error that Append encoded, or else why it cannot.
func Decode(data []byte) (decoded, err error) {
	l := new(link)
	if err := linkCodec.Decode(data, l); err != nil {
		return nil, fmt.Errorf("decoding an error: %w", err)
	}
	return l, nil
}

func capture(err error, budget *int) *link {
	if l, ok := err.(*link); ok { //nolint:errorlint // it is about this error, not its chain
		return l
	}
	*budget--
	value := reflect.ValueOf(err)
	l := &link{Type: placeOfType(value.Type()), Place: placeOf(value)}
	l.Text = "an error that cannot be printed" // as for most nil pointers
	safely(func() {
		text := err.Error()
		l.Text = text[:min(len(text), maxText)]
	})
	var causes, kept []error
	safely(func() {
		causes = unwrap(err)
		l.Refused, l.Unknown = outcome.Retryable(err), errors.Is(err, outcome.ErrUnknown)
	})
	for _, cause := range causes {
		if cause != nil && *budget > 0 {
			kept, l.Causes = append(kept, cause), append(l.Causes, capture(cause, budget))
		}
	}
	l.Parts = takeApart(value, func(inner error) *link {
		for i, cause := range kept {
			if same(cause, inner) {
				return &link{Type: causeMark, Place: int64(i)}
			}
		}
		if *budget <= 0 {
			return nil
		}
		return capture(inner, budget)
	})
	return l
}

func unwrap(err error) []error {
	switch err := err.(type) { //nolint:errorlint // it is about this error, not its chain
	case interface{ Unwrap() error }:
		return []error{err.Unwrap()}
	case interface{ Unwrap() []error }:
		return err.Unwrap()
	}
	return nil
}

func (l *link) Error() string { return l.Text }

func (l *link) Unwrap() []error {
	causes := make([]error, 0, len(l.Causes))
	for _, cause := range l.Causes {
		if cause != nil {
			causes = append(causes, cause)
		}
	}
	return causes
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
	value := reflect.ValueOf(target)
	safely(func() {
		// A pointer made at run time has no name that another process knows, so
		// it is recognised by its type and text.
		if value.Kind() == reflect.Pointer && l.Type == placeOfType(value.Type()) && l.Place == placeOf(value) {
			if is = l.Place != 0 || l.Text == target.Error(); is {
				return
			}
		}
		if original := l.rebuild(); original != nil {
			matcher, ok := original.(interface{ Is(error) bool })
			is = same(original, target) || ok && matcher.Is(target)
		}
	})
	return is
}

// As gives target a new copy of the original, if that is of its type.
func (l *link) As(target any) (as bool) {
	original := l.rebuild()
	if original == nil {
		return false
	}
	if into := reflect.ValueOf(target).Elem(); reflect.TypeOf(original).AssignableTo(into.Type()) {
		into.Set(reflect.ValueOf(original))
		return true
	}
	if converter, ok := original.(interface{ As(any) bool }); ok {
		safely(func() { as = converter.As(target) })
	}
	return as
}

func same(a, b error) bool {
	return reflect.ValueOf(a).Comparable() && a == b //nolint:errorlint // identity is meant
}

// safely runs code of the error's own, which may not expect a rebuilt value.
func safely(f func()) {
	defer func() { _ = recover() }()
	f()
}
