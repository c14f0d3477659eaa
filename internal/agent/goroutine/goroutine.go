// Package goroutine tells one goroutine from another, in about a nanosecond, and lets one pass a value to those that it starts.
package goroutine

// ID names a goroutine for as long as it runs. The zero ID names none.
type ID uintptr

// Current returns the ID of the calling goroutine, or zero on a processor where
// it cannot be read.
func Current() ID { return ID(descriptor()) }

// IsCurrent reports whether the caller is known to be that goroutine.
func (id ID) IsCurrent() bool { return id == Current() && id != 0 }
