// Package travel carries errors from a method to its caller. An error that stays
// in its process takes the same path as one that leaves it, so both mean the same.
//
// An error crosses as its text and as what the program declared: the sentinels that it
// is, and the values of the types that it holds. Nothing else of it is read, except
// through the methods that package errors and package net look for.
//
// What arrives also knows the type and a digest of the text of each error that was in the
// tree. So errors.Is and errors.As can tell when the original may have matched a target that
// is not declared. They then panic, because either answer could send the program down the wrong branch.
package travel

import (
	"errors"
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/agent/codec"
)

// A Witness is told when a missing declaration is found, in case the program recovers from the panic.
type Witness interface{ SawUndeclared(problem error) }

var linksCodec *codec.Codec[[]link]

func init() {
	var err error
	if linksCodec, err = codec.For[[]link](); err != nil {
		panic(err)
	}
	// An error inside an argument or result travels as a returned one does.
	codec.Delegate(func(buf []byte, err error) ([]byte, error) {
		if err == nil {
			return buf, nil
		}
		return Append(buf, "", err), nil
	}, func(data []byte) (error, error) {
		if len(data) == 0 {
			return nil, nil
		}
		return Decode(data, nil)
	})
	declareBuiltIns()
}

// Copy returns err as its caller gets it. It no longer matches ErrRefused, since
// the method that returned it ran. The witness may be nil.
func Copy(err error, witness Witness) error { return arrive(capture(err), witness) }

// errUnmatched is in no error's tree.
var errUnmatched = errors.New("unmatched")

// Safe returns err, or its copy if printing it or looking through its tree would panic, as for most nil pointers.
func Safe(err error) error {
	sound := err == nil
	if !sound {
		safely(func() {
			_ = err.Error()
			sound = !errors.Is(err, errUnmatched)
		})
	}
	if sound {
		return err
	}
	return Copy(err, nil)
}

// Append adds the encoding of err's copy to buf, with prefix before its text.
func Append(buf []byte, prefix string, err error) []byte {
	links := capture(err)
	root := &links[len(links)-1]
	root.Text = prefix + root.Text
	encoded, _ := linksCodec.Append(buf, &links) // The limits of a capture lie far below the codec's.
	return encoded
}

// Decode returns the error that Append encoded, or else why it cannot. The data must
// come from this build, since it names sentinels by where they are declared.
func Decode(data []byte, witness Witness) (decoded, err error) {
	var links []link
	if err := linksCodec.Decode(data, &links); err != nil {
		return nil, fmt.Errorf("decoding an error: %w", err)
	}
	sound := len(links) > 0
	for i := range links {
		sound = sound && !slices.ContainsFunc(links[i].references(), func(to int) bool { return to < 0 || to >= i })
	}
	if !sound {
		return nil, fmt.Errorf("decoding an error: %w", codec.ErrCorrupt)
	}
	return arrive(links, witness), nil
}

// safely runs methods of the program's errors, which may panic, as most do on a nil pointer.
func safely(run func()) {
	defer func() { _ = recover() }()
	run()
}
