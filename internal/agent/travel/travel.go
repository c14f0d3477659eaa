// Package travel carries errors from a method to its caller. An error that stays
// in its process takes the same path as one that leaves it, so both mean the same.
//
// What arrives is a tree with the text of each error and of all that it wraps.
// errors.Is and errors.As work on it with no registration, because both ends are
// one binary: a type, or an error in a package-level variable, is named by its
// place in that binary.
//
// errors.As gives a deep copy of the original. If a field cannot travel, the copy
// is given only if its methods are known to answer as before.
package travel

import (
	"errors"
	"fmt"

	"github.com/placewell/placewell/internal/agent/codec"
)

// The limits on one error. What is beyond them is left out.
const (
	maxLinks = 256
	maxText  = 16 << 10
	maxField = 128 << 10
	maxDepth = 2000
)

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
func Copy(err error) error { return capture(err).returned() }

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
	return Copy(err)
}

// Append adds the encoding of Copy(err) to buf.
func Append(buf []byte, err error) []byte {
	l := capture(err)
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
	return l.returned(), nil
}
