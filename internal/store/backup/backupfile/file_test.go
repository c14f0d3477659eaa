package backupfile

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
)

func FuzzBackup(f *testing.F) {
	f.Add(make([]byte, 8))
	f.Fuzz(func(t *testing.T, frames []byte) {
		err := Read(bytes.NewReader(append(fmt.Appendf(nil, header, kv.RowFormat), frames...)), func(*kv.Page) error { return nil })
		if err != nil && !errors.Is(err, ErrBadBackup) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAFileOfALaterFormatIsRefused(t *testing.T) {
	for format := range uint64(kv.RowFormat + 10) {
		var file bytes.Buffer
		must.Pass(t, Write(&file, format, nil, func(func(*kv.Page) error) error { return nil }))
		_, err := CountRecords(&file)
		later := err != nil && strings.Contains(err.Error(), "a later release")
		if known := 0 < format && format <= kv.RowFormat; known != (err == nil) || later != (format > kv.RowFormat) {
			t.Errorf("format %d gave %v", format, err)
		}
	}
}
