package relay

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"

	"github.com/placewell/placewell/internal/field"
)

func appendNumber(b []byte, n int) []byte { return binary.AppendUvarint(b, uint64(n)) }

// appendHeader keeps names without values, with which a handler tells net/http
// to leave a header out.
func appendHeader(b []byte, h http.Header) []byte {
	b = appendNumber(b, len(h))
	for name, values := range h {
		b = appendNumber(field.AppendBytes(b, name), len(values))
		for _, value := range values {
			b = field.AppendBytes(b, value)
		}
	}
	return b
}

func appendHead(b []byte, status int, h http.Header) []byte {
	return appendHeader(appendNumber(b, status), h)
}

// checkFormat returns nil if b starts as this build's requests and answers do.
func checkFormat(b []byte) error {
	if len(b) == 0 || b[0] != format {
		return fmt.Errorf("it is not in format %d, which this build reads", format)
	}
	return nil
}

// decoder reads what the append functions wrote.
type decoder struct {
	field.Reader
	// copied, if set, is a copy of the input. Texts are then cut from it, at no
	// allocation each.
	copied string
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

// header returns nil for an empty header.
func (d *decoder) header() http.Header {
	const usual = 32
	names := d.count()
	if names == 0 {
		return nil
	}
	h, all := make(http.Header, min(names, usual)), make([]string, 0, min(names, usual))
	for ; names > 0 && !d.Failed(); names-- {
		name, first := d.text(), len(all)
		for n := d.count(); n > 0 && !d.Failed(); n-- {
			all = append(all, d.text())
		}
		if h[name] = nil; len(all) > first {
			h[name] = slices.Clip(all[first:])
		}
	}
	return h
}

// head returns a status, which may be 0, and a header.
func (d *decoder) head() (status int, header http.Header, ok bool) {
	status, header = d.Int(999), d.header()
	return status, header, !d.Failed() && (status == 0 || status >= 100)
}
