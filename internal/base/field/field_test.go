package field

import (
	"bytes"
	"testing"
)

func FuzzRoundTrip(f *testing.F) {
	f.Add(uint64(300), true, []byte("text"), []byte("rest"))
	f.Fuzz(func(t *testing.T, number uint64, flag bool, text, rest []byte) {
		encoded := AppendBytes(AppendUints(nil, number, Flags(false, flag)), text)
		read := func(b []byte) (same bool, in Reader) {
			var first, second bool
			in = Read(b)
			n := in.Uint()
			in.Flags(&first, &second)
			return bytes.Equal(in.Bytes(), text) && n == number && !first && second == flag, in
		}
		same, in := read(append(bytes.Clone(encoded), rest...))
		if !same || (in.End() == nil) != (len(rest) == 0) || !bytes.Equal(in.Rest(), rest) || in.End() != nil {
			t.Errorf("%x followed by %x did not come back", encoded, rest)
		}
		if _, in := read(encoded[:len(encoded)-1]); !in.Failed() {
			t.Errorf("%x was read without its last byte", encoded)
		}
	})
}

func FuzzReader(f *testing.F) {
	f.Add([]byte("\x02ab\x07\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		for in, left := Read(data), len(data); in.More(); left-- {
			b, n := in.Bytes(), in.Int(7)
			if left -= len(b); left < 0 || n < 0 || n > 7 || in.Failed() && (n != 0 || in.More()) {
				t.Fatalf("read %q and %d from %x", b, n, data)
			}
		}
	})
}
