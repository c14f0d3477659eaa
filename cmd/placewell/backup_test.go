package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func backUp(t *testing.T, path, text string) error {
	write := func(_ context.Context, w io.Writer) error { _, err := io.WriteString(w, text); return err }
	return writeBackup(t.Context(), path, write, func(r io.Reader) (bool, error) {
		written, err := io.ReadAll(r)
		return string(written) != "none", err
	})
}

func TestABackupGoesThroughALinkAndReplacesOnlyAFile(t *testing.T) {
	dir := t.TempDir()
	target, link := filepath.Join(dir, "target"), filepath.Join(dir, "link")
	must.Pass(t, os.Symlink("target", link))
	for _, path := range []string{link, dir} {
		if backUp(t, path, "some records") == nil {
			t.Errorf("%s was replaced", path)
		}
	}
	must.Pass(t, backUp(t, target, "old records"))
	must.Pass(t, backUp(t, link, "new records"))
	if got := must.Have(os.ReadFile(target))(t); string(got) != "new records" {
		t.Errorf("the link's target holds %q", got)
	}
}

func TestAnEmptyBackupReplacesNoOther(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	for _, text := range []string{"none", "none", "many records", "fewer"} {
		must.Pass(t, backUp(t, path, text))
	}
	if err := backUp(t, path, "none"); err == nil || string(must.Have(os.ReadFile(path))(t)) != "fewer" {
		t.Errorf("the file was replaced, with %v", err)
	}
}

func TestABackupIsPrivateWhateverItReplaces(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	must.Pass(t, backUp(t, path, "old records"))
	must.Pass(t, os.Chmod(path, 0o644))
	must.Pass(t, backUp(t, path, "new records"))
	if mode := must.Have(os.Stat(path))(t).Mode(); mode != 0o600 {
		t.Errorf("its mode is %v", mode)
	}
}
