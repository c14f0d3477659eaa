package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/placewell/placewell/internal/base/durable"
)

// syncEvery keeps one huge sync from stalling the log's, if the two share a disk or a link.
const syncEvery = 1 << 20

// A directory keeps each object as a file.
type directory string

func (d directory) put(_ context.Context, name string, content io.Reader, _ int64) error {
	target := filepath.Join(string(d), name)
	if err := os.MkdirAll(filepath.Dir(target), 0o750); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(target, renameio.WithTempDir(filepath.Dir(target)), renameio.WithPermissions(0o644))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // The error that matters is the write's.
	for err == nil {
		if _, err = io.CopyN(file, content, syncEvery); err == nil {
			err = file.Sync()
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return durable.Names(target)
}

func (d directory) get(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(filepath.Join(string(d), name))
}

func (d directory) list(_ context.Context, prefix, after string) (names []string, err error) {
	root := path.Dir(prefix)
	err = fs.WalkDir(os.DirFS(string(d)), root, func(name string, entry fs.DirEntry, err error) error {
		switch wanted := strings.HasPrefix(name, prefix); {
		case err != nil || name == root:
		case entry.IsDir() && !wanted:
			return fs.SkipDir
		case !entry.IsDir() && wanted && name > after:
			names = append(names, name)
		}
		return unlessAbsent(err)
	})
	return names, err
}

func (d directory) remove(_ context.Context, name string) error {
	return unlessAbsent(os.Remove(filepath.Join(string(d), name)))
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
