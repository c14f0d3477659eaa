package frame

import (
	"bytes"
	"errors"
	"io"
	"testing"
)

// A link calls Read when Ready says so, and would take a short read for a broken peer.
func FuzzRead(f *testing.F) {
	const salt, limit = 7, 64
	framed := func(payload []byte) []byte {
		return Append(nil, salt, func(b []byte) []byte { return append(b, payload...) })
	}
	f.Add(framed([]byte("payload")))
	f.Add(framed(make([]byte, limit+1)))
	f.Add(make([]byte, Overhead))
	f.Fuzz(func(t *testing.T, data []byte) {
		payload, err := Read(bytes.NewReader(data), salt, limit, nil)
		if short := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF); short == Ready(data, limit) {
			t.Errorf("Ready is %v, and Read gave %v", short, err)
		}
		if err == nil && (len(payload) > limit || !bytes.HasPrefix(data, framed(payload))) {
			t.Errorf("read %q", payload)
		}
	})
}
