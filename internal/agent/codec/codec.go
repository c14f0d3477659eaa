// Package codec turns the arguments and results of calls into bytes and back,
// and copies them for calls that stay in a process.
//
// Both ends of a call are one build, so the bytes carry no tags, names or
// version, and numbers are in the machine's own order. Never use it for
// anything that outlives a build.
//
// A value travels as a tree. Every field goes, exported or not; nil and empty
// stay distinct; two pointers to one thing arrive as pointers to two things;
// a slice loses its spare capacity; a cycle is an error. Copy gives exactly what
// Append and Decode would, and fails when they would, except that it has no
// limit on the length of strings.
package codec

import (
	"errors"
	"fmt"
	"reflect"
	"unsafe"
)

// The limits on one value.
const (
	// MaxSize bounds its encoding.
	MaxSize = 64 << 20
	// MaxMemory bounds the memory behind its pointers, slices and maps.
	MaxMemory = 256 << 20
	// MaxDepth bounds their nesting.
	MaxDepth = 10_000
)

var (
	// ErrTooLarge marks a value beyond MaxSize or MaxMemory.
	ErrTooLarge = fmt.Errorf("value is too large (limits: %d MiB encoded, %d MiB in memory)", MaxSize>>20, MaxMemory>>20)
	// ErrTooDeep marks a value beyond MaxDepth, as every cycle is.
	ErrTooDeep = fmt.Errorf("value has a cycle, or is nested more than %d deep", MaxDepth)
	// ErrCorrupt marks bytes that are not an encoding of the type.
	ErrCorrupt = errors.New("malformed value")
)

// Codec encodes, decodes and copies values of type T. It is safe for
// concurrent use.
type Codec[T any] struct{ program *program }

// For returns the codec of T, or an error that gives the path to the part of T
// that cannot travel.
func For[T any]() (*Codec[T], error) {
	p, err := compile(reflect.TypeFor[T]())
	if err != nil {
		return nil, err
	}
	return &Codec[T]{p}, nil
}

// Flat reports whether assignment is already a full copy of a T.
func (c *Codec[T]) Flat() bool { return c.program.flat() }

// Append adds the encoding of *v to buf. On error it returns buf as it was.
func (c *Codec[T]) Append(buf []byte, v *T) ([]byte, error) {
	if c.program.linked {
		return encode(buf, c.program, stay(v))
	}
	work := c.borrow(v)
	defer c.giveBack(work)
	return encode(buf, c.program, unsafe.Pointer(work))
}

// Decode replaces *v with the value that data encodes, or with the zero value
// on error. The result shares no memory with data.
func (c *Codec[T]) Decode(data []byte, v *T) (err error) {
	var zero T
	*v = zero
	if c.program.linked {
		err = decode(data, c.program, stay(v))
	} else {
		work := c.borrow(v)
		err = decode(data, c.program, unsafe.Pointer(work))
		*v = *work
		c.giveBack(work)
	}
	if err != nil {
		*v = zero
	}
	return err
}

// Copy returns a value that shares nothing mutable with v.
func (c *Codec[T]) Copy(v T) (zero T, err error) {
	if c.program.linked {
		err = detach(c.program, stay(&v))
	} else {
		work := c.borrow(&v)
		err = detach(c.program, unsafe.Pointer(work))
		v = *work
		c.giveBack(work)
	}
	if err != nil {
		return zero, err
	}
	return v, nil
}

// borrow returns a shallow copy of *v in pooled memory, for a walk that may give its address to
// other code. The assignment also makes the compiler keep all that *v points to on the heap,
// which every walk needs.
func (c *Codec[T]) borrow(v *T) *T {
	work, ok := c.program.scratch.Get().(*T)
	if !ok {
		work = new(T)
	}
	*work = *v
	return work
}

func (c *Codec[T]) giveBack(work *T) {
	var zero T
	*work = zero
	c.program.scratch.Put(work)
}

// Dynamic is a Codec for a type that is known only at run time.
type Dynamic struct{ program *program }

// ForType is For with a reflect.Type. It is cheap after the first call.
func ForType(t reflect.Type) (*Dynamic, error) {
	p, err := compile(t)
	if err != nil {
		return nil, err
	}
	return &Dynamic{p}, nil
}

// Flat reports whether assignment is already a full copy of a value.
func (d *Dynamic) Flat() bool { return d.program.flat() }

// Encode returns the encoding of v, which must be of the codec's type. Each value
// of type error within it is encoded by appendError, in place of its delegate.
func (d *Dynamic) Encode(v any, appendError func(buf []byte, err error) ([]byte, error)) ([]byte, error) {
	box := reflect.New(d.program.typ)
	if v != nil {
		box.Elem().Set(reflect.ValueOf(v))
	}
	return encodeWith(nil, d.program, box.UnsafePointer(), customOf(appendError, nil))
}

// Decode returns the value that Encode made data from. Its errors are what decodeError makes of appendError's bytes.
func (d *Dynamic) Decode(data []byte, decodeError func(data []byte) (error, error)) (any, error) {
	box := reflect.New(d.program.typ)
	if err := decodeWith(data, d.program, box.UnsafePointer(), customOf(nil, decodeError)); err != nil {
		return nil, err
	}
	return box.Elem().Interface(), nil
}
