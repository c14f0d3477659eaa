package admin

import (
	"archive/zip"
	"bytes"
	"testing"
)

// The commands are tested against real managers, in package manager.

func FuzzReadBackup(f *testing.F) {
	for _, text := range []string{`{"format": 1, "binaries": ["a"]}`, `{"format": 2}`} {
		var file bytes.Buffer
		archive := zip.NewWriter(&file)
		for _, name := range []string{manifestName, stateName} {
			entry, err := archive.Create(name)
			if err == nil {
				_, err = entry.Write([]byte(text))
			}
			if err != nil {
				f.Fatal(err)
			}
		}
		archive.Close()
		f.Add(file.Bytes())
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
		if err != nil {
			return
		}
		if m, _, err := readBackup(archive); err == nil && (m.Format < 1 || m.Format > backupFormat) {
			t.Fatalf("format %d was accepted", m.Format)
		}
	})
}
