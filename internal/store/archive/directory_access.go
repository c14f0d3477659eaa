package archive

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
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
	if err := root.MkdirAll(name, a.mode.Perm()); err != nil {
		return err
	}
	folder, err := root.Open(name)
	if err != nil {
		return err
	}
	a.grant(folder, a.mode)
	return folder.Close()
}

// grant reports no failure, since some file systems take modes and owners only from their mount's options.
func (a access) grant(file *os.File, mode fs.FileMode) {
	if info, err := file.Stat(); err == nil && info.Mode().Perm() != mode.Perm() && staysShared(info) {
		_ = file.Chmod(mode)
	}
	if a.user != 0 {
		_ = file.Chown(a.user, -1)
	}
}

// staysShared reports whether a chmod leaves the set-group-ID bit alone. It clears that unless the caller is root or in the file's group.
func staysShared(info fs.FileInfo) bool {
	groups, _ := os.Getgroups() // With none, the mode is left as it is.
	return info.Mode()&fs.ModeSetgid == 0 || os.Geteuid() == 0 ||
		slices.Contains(append(groups, os.Getegid()), int(info.Sys().(*syscall.Stat_t).Gid))
}
