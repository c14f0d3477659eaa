package archive

import (
	"io/fs"
	"os"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
)

// Only root can make a folder whose owner is not in its group. For any other user, this checks a member of the group.
func TestAServerOutsideADirectorysGroupKeepsItShared(t *testing.T) {
	const server, operators, unchanged = 1, 54321, ^uintptr(0)
	root := must.Have(os.OpenRoot(t.TempDir()))(t)
	defer root.Close()
	privileged := os.Geteuid() == 0
	if privileged {
		must.Pass(t, root.Chown(".", server, operators))
	}
	must.Pass(t, root.Chmod(".", fs.ModeSetgid|0o770))
	defer syscall.Umask(syscall.Umask(0o077))

	access, made := must.Have(accessTo(root))(t), make(chan error)
	go func() {
		runtime.LockOSThread() // The thread gives up its user and capabilities, and ends with this goroutine.
		if privileged {
			if _, _, errno := syscall.RawSyscall(syscall.SYS_SETRESUID, unchanged, server, unchanged); errno != 0 {
				made <- errno
				return
			}
		}
		if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]); err != nil {
			made <- err
			return
		}
		made <- access.makeFolders(root, "chain/log")
	}()
	must.Pass(t, <-made)
	if mode := must.Have(root.Stat("chain"))(t).Mode(); mode != fs.ModeDir|fs.ModeSetgid|0o770 {
		t.Errorf("the folder has the mode %v, which shuts the directory's group out", mode)
	}
}
