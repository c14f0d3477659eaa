package consensus

import (
	"bytes"
	"testing"
)

func FuzzParseEnvelope(f *testing.F) {
	w := newWorld(1, 3, disabledRules{}, nil)
	w.tap = func(p packet) { f.Add(p.envelope.Append(nil)) }
	w.await("a leader", func() bool { return w.whole(3) })
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := ParseEnvelope("n2", data)
		if err != nil {
			return
		}
		encoded := e.Append(nil)
		if again, err := ParseEnvelope("n2", encoded); err != nil || !bytes.Equal(again.Append(nil), encoded) {
			t.Fatalf("%+v came back as %+v, %v", e, again, err)
		}
	})
}
