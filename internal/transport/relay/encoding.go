package relay

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/transport/buffer"
	"github.com/placewell/placewell/internal/transport/header"
)

// usualNames bounds the room that is made for a header before it has been read.
const usualNames = 32

func appendNumber(b []byte, n int) []byte { return binary.AppendUvarint(b, uint64(n)) }

// appendHeader keeps names without values, with which a handler tells net/http
// to leave a header out.
func appendHeader(b []byte, h http.Header) []byte {
	b = appendNumber(b, len(h))
	if len(h) == 0 { // even an empty map is dear to range over
		return b
	}
	for name, values := range h {
		b = appendField(b, name, values)
	}
	return b
}

// appendList gives the encoding of appendHeader.
func appendList(b []byte, l header.List) []byte {
	b = appendNumber(b, len(l))
	for _, f := range l {
		b = appendField(b, f.Name, f.Values)
	}
	return b
}

func appendField(b []byte, name string, values []string) []byte {
	b = appendNumber(field.AppendBytes(b, name), len(values))
	for _, value := range values {
		b = field.AppendBytes(b, value)
	}
	return b
}

func appendHead(b []byte, status int, h http.Header) []byte {
	return appendHeader(appendNumber(b, status), h)
}

// Fields is a response's header, still encoded, so that it needs no map before its writer's.
// The zero value is empty.
type Fields struct{ encoded []byte }

// FieldsOf encodes h.
func FieldsOf(h http.Header) Fields { return Fields{appendHeader(nil, h)} }

// All yields the names and their values, which share no memory with f.
func (f Fields) All(yield func(string, []string) bool) {
	d := decoder{Reader: field.Read(f.encoded), copied: string(f.encoded)}
	d.each(d.count(), yield)
}

// List returns the fields, in the memory of room and values if they fit. They share none with f.
func (f Fields) List(room header.List, values []string) header.List {
	l, d := room[:0], decoder{Reader: field.Read(f.encoded), copied: buffer.Text(f.encoded), room: values[:0]}
	d.each(d.count(), func(name string, values []string) bool {
		l = append(l, header.Field{Name: name, Values: values})
		return true
	})
	l.Sort()
	return l
}

func (f Fields) append(b []byte) []byte {
	if len(f.encoded) == 0 {
		return appendNumber(b, 0)
	}
	return append(b, f.encoded...)
}

// checkFormat returns nil if b begins with a format from 1 to newest.
func checkFormat(b []byte, format byte) error {
	if len(b) == 0 || b[0] != format {
		return fmt.Errorf("its format is unknown to this build, which reads format %d", format)
	}
	return nil
}

// decoder reads what the append functions wrote.
type decoder struct {
	field.Reader
	// copied, if set, is a copy of the input. Texts are then cut from it, at no
	// allocation each.
	copied string
	// room, if set, is for the values of the next header.
	room []string
}

// count reads the number of things that follow, each of at least one byte.
func (d *decoder) count() int { return d.Int(d.Left()) }

func (d *decoder) text() string {
	b := d.Bytes()
	if d.copied == "" {
		return string(b)
	}
	end := len(d.copied) - d.Left()
	return d.copied[end-len(b) : end]
}

// part returns a decoder for the next text.
func (d *decoder) part() decoder {
	ahead := *d
	return decoder{Reader: field.Read(ahead.Bytes()), copied: d.text()}
}

// header returns nil for an empty header.
func (d *decoder) header() http.Header {
	names := d.count()
	if names == 0 {
		return nil
	}
	h := make(http.Header, min(names, usualNames))
	d.each(names, func(name string, values []string) bool {
		h[name] = values
		return true
	})
	return h
}

// each reads so many names and their values.
func (d *decoder) each(names int, yield func(string, []string) bool) {
	all := slices.Grow(d.room, min(names, usualNames))
	for d.room = nil; names > 0 && !d.Failed(); names-- {
		name, first := d.text(), len(all)
		for n := d.count(); n > 0 && !d.Failed(); n-- {
			all = append(all, d.text())
		}
		var values []string
		if len(all) > first {
			values = slices.Clip(all[first:])
		}
		if !yield(name, values) {
			return
		}
	}
}

// fields reads a header without taking it apart.
func (d *decoder) fields() Fields {
	from := d.Reader
	for names := d.count(); names > 0 && !d.Failed(); names-- {
		d.Bytes()
		for n := d.count(); n > 0 && !d.Failed(); n-- {
			d.Bytes()
		}
	}
	rest := from.Rest()
	return Fields{rest[:len(rest)-d.Left()]}
}

// head returns a status, which may be 0, and a header.
func (d *decoder) head() (status int, header Fields, ok bool) {
	status, header = d.Int(999), d.fields()
	return status, header, !d.Failed() && (status == 0 || status >= 100)
}
