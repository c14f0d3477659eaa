package wal

import (
	"bytes"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/must"
)

// fussyFile refuses its first write, as a disk with larger blocks does while writes are direct.
type fussyFile struct {
	vfs.File
	refused bool
}

func (f *fussyFile) WriteAt(b []byte, offset int64) (int, error) {
	if !f.refused {
		f.refused = true
		return 0, syscall.EINVAL
	}
	return f.File.WriteAt(b, offset)
}

func TestDirectWritesOfAnySizeReachARealFile(t *testing.T) {
	for _, refuses := range []bool{false, true} {
		name := vfs.Default.PathJoin(t.TempDir(), "segment")
		file := must.Have(vfs.Default.OpenReadWrite(name, category))(t)
		defer file.Close()
		w := newDirectWriter(&fussyFile{File: file, refused: !refuses})
		random := rand.NewChaCha8([32]byte{})
		var want []byte
		for _, size := range []int{1, blockSize - 1, blockSize, 7, 3 * blockSize, 100, 1 << 20, 5} {
			more := make([]byte, size)
			must.Have(random.Read(more))(t)
			must.Have(w.Write(more))(t)
			want = append(want, more...)

			reader := must.Have(vfs.Default.Open(name))(t)
			got := must.Have(io.ReadAll(reader))(t)
			must.Pass(t, reader.Close())
			padding, ok := bytes.CutPrefix(got, want)
			if !ok || len(bytes.Trim(padding, "\x00")) > 0 {
				t.Fatalf("after a write of %d bytes, the file is not the %d written and then zeros", size, len(want))
			}
		}
	}
}
