package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
)

const (
	// syncEvery keeps one huge sync from stalling the log's, if the two share a disk or a link.
	syncEvery = 1 << 20
	// listedAtOnce is how many names are read between two reports of progress.
	listedAtOnce = 256
)

// errUnlabelled is not fs.ErrNotExist, since it says nothing of what the backup has lost.
var errUnlabelled = errors.New("the directory has lost the backup's label, as if it were not mounted")

// A directory keeps each object as a file.
type directory string

// within gives use a handle of the directory, which must have a label unless the object named is that. The check and the
// use share the handle, so nothing is written under a bare mount point, or missed there, whenever the volume is unmounted.
func (d directory) within(name string, use func(*os.Root) error) error {
	root, err := os.OpenRoot(string(d))
	if err == nil {
		defer root.Close()
	}
	if err == nil && name != labelName {
		_, err = root.Stat(labelName)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) && name != labelName:
		return errUnlabelled
	case err != nil:
		return err
	}
	return use(root)
}

func (d directory) put(_ context.Context, name string, content io.Reader, _ int64) error {
	if name == labelName {
		if err := os.MkdirAll(string(d), 0o700); err != nil {
			return err
		}
	}
	return d.within(name, func(root *os.Root) error {
		access, err := accessTo(root)
		if err == nil {
			err = access.makeFolders(root, path.Dir(name))
		}
		if err != nil {
			return err
		}
		if name == labelName {
			access.mode = 0o644 // The operator writes it for the servers, and it holds no secret.
		}
		err = writeFile(root, name, content, access)
		for folder := name; err == nil && folder != "."; {
			folder = path.Dir(folder)
			err = syncFolder(root, folder)
		}
		return err
	})
}

func writeFile(root *os.Root, name string, content io.Reader, access access) error {
	folder, err := root.OpenRoot(path.Dir(name))
	if err != nil {
		return err
	}
	defer folder.Close()
	file, err := renameio.NewPendingFile(path.Base(name), renameio.WithRoot(folder), renameio.WithPermissions(access.fileMode()))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // The error that matters is the write's.
	access.grant(file.File)
	for err == nil {
		if _, err = io.CopyN(file, content, syncEvery); err == nil {
			err = file.Sync()
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	return file.CloseAtomicallyReplace()
}

func syncFolder(root *os.Root, name string) error {
	folder, err := root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func (d directory) get(_ context.Context, name string) (content io.ReadCloser, err error) {
	err = d.within(name, func(root *os.Root) (err error) {
		content, err = root.Open(name)
		return err
	})
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", errBrokeOff, err)
	}
	return content, err
}

func (d directory) find(_ context.Context, name string) error {
	return d.within(name, func(root *os.Root) error {
		_, err := root.Stat(name)
		return err
	})
}

func (d directory) list(ctx context.Context, prefix, _ string, visit func(name string)) error {
	return d.within(prefix, func(root *os.Root) error { return walk(ctx, root, path.Dir(prefix), prefix, visit) })
}

func walk(ctx context.Context, root *os.Root, folder, prefix string, visit func(name string)) error {
	opened, err := root.Open(folder)
	if err != nil {
		return unlessAbsent(err)
	}
	defer opened.Close()
	for ctx.Err() == nil {
		names, err := opened.Readdirnames(listedAtOnce)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, name := range names {
			name = path.Join(folder, name)
			switch {
			case !strings.HasPrefix(name, prefix):
			case !isFolder(root, name):
				visit(name)
			default:
				if err := walk(ctx, root, name, prefix, visit); err != nil {
					return err
				}
			}
		}
	}
	return ctx.Err()
}

// isFolder does not ask about each of a log's many files, since no folder lies that deep.
func isFolder(root *os.Root, name string) bool {
	if strings.Count(name, "/") > 1 {
		return false
	}
	info, err := root.Stat(name)
	return err != nil || info.IsDir() // Opening it reports the error.
}

func (d directory) remove(_ context.Context, name string) error {
	return d.within(name, func(root *os.Root) error { return unlessAbsent(root.Remove(name)) })
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
