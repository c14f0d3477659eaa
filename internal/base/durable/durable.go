// Package durable makes the names of files survive a loss of power. Syncing a file
// keeps only its bytes: its name is kept by its directory, and that one's by the next.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Names makes a path durable, and every name below it.
func Names(path string) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	parent := filepath.Dir(path)
	for dir := parent; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		_ = SyncDir(filepath.Dir(dir)) // one that is closed to this process, or read-only, has no name that it made
	}
	if err := SyncDir(parent); err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return SyncDir(path)
	})
}

// SyncDir makes the names in one directory durable.
func SyncDir(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
