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
	"sync"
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
type Codec[T any] struct {
	program *program
	flat    bool
	scratch sync.Pool // of zeroed *T
}

// For returns the codec of T, or an error that gives the path to the part of T
// that cannot travel.
func For[T any]() (*Codec[T], error) {
	p, err := compile(reflect.TypeFor[T]())
	if err != nil {
		return nil, err
	}
	return &Codec[T]{program: p, flat: p.flat(), scratch: sync.Pool{New: func() any { return new(T) }}}, nil
}

// Flat reports whether assignment is already a full copy of a T.
func (c *Codec[T]) Flat() bool { return c.flat }

// Append adds the encoding of *v to buf. On error it returns buf as it was.
func (c *Codec[T]) Append(buf []byte, v *T) ([]byte, error) {
	return encode(buf, c.program, unsafe.Pointer(v))
}

// Decode replaces *v with the value that data encodes, or with the zero value
// on error. The result shares no memory with data.
func (c *Codec[T]) Decode(data []byte, v *T) error {
	var zero T
	*v = zero
	err := decode(data, c.program, unsafe.Pointer(v))
	if err != nil {
		*v = zero
	}
	return err
}

// Copy returns a value that shares nothing mutable with v.
func (c *Codec[T]) Copy(v T) (T, error) {
	if c.flat {
		return v, nil
	}
	if !c.program.linked {
		return c.copyPooled(v)
	}
	if err := detachLinked(c.program, unsafe.Pointer(&v)); err != nil {
		var zero T
		return zero, err
	}
	return v, nil
}

func (c *Codec[T]) copyPooled(v T) (result T, err error) {
	// Working in pooled memory keeps v from escaping to the heap.
	var zero T
	work := c.scratch.Get().(*T)
	*work = v
	if err = detach(c.program, unsafe.Pointer(work)); err == nil {
		result = *work
	}
	*work = zero
	c.scratch.Put(work)
	return result, err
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

// Append adds the encoding of v, which must be of the codec's type, to buf.
func (d *Dynamic) Append(buf []byte, v any) ([]byte, error) {
	return encode(buf, d.program, d.box(v).UnsafePointer())
}

// Decode returns the value that data encodes.
func (d *Dynamic) Decode(data []byte) (any, error) {
	box := reflect.New(d.program.typ)
	if err := decode(data, d.program, box.UnsafePointer()); err != nil {
		return nil, err
	}
	return box.Elem().Interface(), nil
}

// Copy returns a value that shares nothing mutable with v.
func (d *Dynamic) Copy(v any) (any, error) {
	box := d.box(v)
	if err := detach(d.program, box.UnsafePointer()); err != nil {
		return nil, err
	}
	return box.Elem().Interface(), nil
}

func (d *Dynamic) box(v any) reflect.Value {
	box := reflect.New(d.program.typ)
	if v != nil {
		box.Elem().Set(reflect.ValueOf(v))
	}
	return box
}
