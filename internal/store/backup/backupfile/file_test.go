package backupfile

import (
	"bytes"
	"errors"
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
)

func FuzzBackup(f *testing.F) {
	f.Add(make([]byte, 8))
	f.Fuzz(func(t *testing.T, frames []byte) {
		err := Read(bytes.NewReader(append([]byte(header), frames...)), func(*kv.Page) error { return nil })
		if err != nil && !errors.Is(err, ErrBadBackup) {
			t.Errorf("got %v", err)
		}
	})
}
