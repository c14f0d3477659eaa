package archive

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/manage"
)

// The umask is the whole process's, so this test runs alone.
func TestTheUmaskShutsNobodyOutOfADirectory(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	dir, note := t.TempDir(), manage.BackupHistory{}
	must.Pass(t, os.Chmod(dir, fs.ModeSetgid|0o770))
	must.Pass(t, newHistory(t, manage.BackupTarget{Location: dir}).Note(t.Context(), note))
	for name, want := range map[string]fs.FileMode{labelName: 0o644, historiesFolder: fs.ModeDir | fs.ModeSetgid | 0o770, notePrefix + NameOf(note): 0o660} {
		if got := must.Have(os.Stat(filepath.Join(dir, name)))(t).Mode(); got != want {
			t.Errorf("%s has the mode %v, and not %v", name, got, want)
		}
	}
}

func TestWhatACommandPutsInADirectoryIsTheServersUsers(t *testing.T) {
	t.Parallel()
	h, note, user := inDirectory(t), manage.BackupHistory{}, max(os.Geteuid(), 1)
	h.log(chainOf(0, 1), 1, 2, Serving)
	must.Pass(t, os.Chown(filepath.Join(h.location, chainOf(0, 1)), user, -1))
	must.Pass(t, h.Note(t.Context(), note))
	for _, name := range []string{historiesFolder, notePrefix + NameOf(note)} {
		if got := must.Have(os.Stat(filepath.Join(h.location, name)))(t).Sys().(*syscall.Stat_t).Uid; int(got) != user {
			t.Errorf("%s belongs to user %d, and the servers are %d", name, got, user)
		}
	}
}
