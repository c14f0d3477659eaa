// Package released lets a test open the directories that released builds wrote.
// They are kept as testdata/released/NAME.zip, and never rewritten.
package released

import (
	"archive/zip"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

const archives = "testdata/released"

var name = flag.String("release", "", "keep the directories that this build writes, under this name")

// Test runs check on a directory that write has just made, and on a copy of each
// release's. Addresses are part of a member's data, so they are kept with it.
func Test(t *testing.T, write func(t *testing.T) (dir, addresses string), check func(t *testing.T, dir, addresses string)) {
	paths, fresh := must.Get(filepath.Glob(filepath.Join(archives, "*.zip"))), filepath.Join(t.TempDir(), "this-build.zip")
	if *name != "" {
		must.Pass(t, os.MkdirAll(archives, 0o755))
		fresh = filepath.Join(archives, *name+".zip")
	} else if len(paths) == 0 {
		t.Fatalf("%s has no release", archives)
	}
	t.Run("write", func(t *testing.T) {
		dir, addresses := write(t)
		keep(t, fresh, dir, addresses)
		paths = append(paths, fresh)
	})
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive, dir := must.Get(zip.OpenReader(path)), t.TempDir()
			defer archive.Close()
			must.Pass(t, os.CopyFS(dir, archive))
			check(t, dir, archive.Comment)
		})
	}
}

func keep(t *testing.T, path, dir, addresses string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	must.Pass(t, err)
	archive := zip.NewWriter(file)
	must.Pass(t, archive.SetComment(addresses))
	must.Pass(t, archive.AddFS(os.DirFS(dir)))
	must.Pass(t, archive.Close())
	must.Pass(t, file.Close())
}
