package archive

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"sync"
	"syscall"
)

// An access says who may use what is put in a directory. The servers and the commands must read each other's objects, whatever their umasks.
type access struct {
	// mode is a folder's. It is private, unless the directory's set-group-ID bit says that it is shared with its group.
	mode fs.FileMode
	// user is that of the servers if root writes beside them, and otherwise 0.
	user int
}

func accessTo(root *os.Root) (access, error) {
	a := access{mode: 0o700}
	info, err := root.Stat(".")
	if err == nil && info.Mode()&fs.ModeSetgid != 0 {
		a.mode = fs.ModeSetgid | 0o770
	}
	if os.Geteuid() == 0 {
		a.user = serversUser(root)
	}
	return a, err
}

// serversUser returns the owner of a chain, or 0.
func serversUser(root *os.Root) int {
	if chains, _ := fs.Glob(root.FS(), EveryShard+"*"); len(chains) > 0 { // It fails only for a bad pattern.
		if info, err := root.Stat(chains[0]); err == nil {
			return int(info.Sys().(*syscall.Stat_t).Uid)
		}
	}
	return 0
}

func (a access) fileMode() fs.FileMode { return a.mode & 0o666 }

func (a access) makeFolders(root *os.Root, name string) error {
	if _, err := root.Stat(name); name == "." || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := a.makeFolders(root, path.Dir(name)); err != nil {
		return err
	}
	if err := a.makeFolder(root, name); err != nil {
		return err
	}
	if a.user != 0 {
		_ = root.Lchown(name, a.user, -1) // As in grant.
	}
	return nil
}

// umasking is held while the process's umask is changed.
var umasking sync.Mutex

// makeFolder gives a folder its mode as it makes it. A later chmod would clear the set-group-ID bit if the caller is outside the group.
// A file that the process makes in the same moment gets no access for other users, and none for its group that it did not ask for.
func (a access) makeFolder(root *os.Root, name string) error {
	if a.mode&fs.ModeSetgid != 0 {
		umasking.Lock()
		defer umasking.Unlock()
		defer syscall.Umask(syscall.Umask(0o007))
	}
	return root.MkdirAll(name, a.mode.Perm())
}

// grant reports no failure, since some file systems take modes and owners only from their mount's options.
func (a access) grant(file *os.File) {
	_ = file.Chmod(a.fileMode())
	if a.user != 0 {
		_ = file.Chown(a.user, -1)
	}
}
