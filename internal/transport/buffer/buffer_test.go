package buffer_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/transport/buffer"
)

// Slices that grow side by side take each other's old memory, and must keep their own bytes.
func TestAppendIsAsAppend(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	var got, want [8][]byte
	for range 2000 {
		i := random.IntN(len(got))
		if len(want[i]) > 200_000 {
			buffer.Recycle(got[i])
			got[i], want[i] = nil, nil
		}
		more := make([]byte, random.IntN(1<<random.IntN(17)))
		_, _ = source.Read(more)
		got[i], want[i] = buffer.Append(got[i], more), append(want[i], more...)
		if !bytes.Equal(got[i], want[i]) {
			t.Fatalf("slice %d differs at a length of %d", i, len(want[i]))
		}
	}
}

func TestATextNeverChanges(t *testing.T) {
	var texts []string
	source := make([]byte, 3000)
	for size := range source {
		for i := range size {
			source[i] = byte(size)
		}
		texts = append(texts, buffer.Text(source[:size]))
	}
	for size, text := range texts {
		if text != strings.Repeat(string([]byte{byte(size)}), size) {
			t.Fatalf("the text of %d bytes has changed", size)
		}
	}
}
