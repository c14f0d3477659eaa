package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAListOfRevocationsReplacesOnlyThoseThatItCovers(t *testing.T) {
	dir := t.TempDir()
	a := must.Have(Open(manage.BackupTarget{Location: dir}))(t)
	must.Pass(t, a.Claim(t.Context(), Owner{}))
	note := func(want int, subjects ...pki.Subject) {
		t.Helper()
		must.Pass(t, a.NoteRevocations(t.Context(), new(pki.Revocations).Raised(subjects...)))
		if lists, err := a.Revocations(t.Context()); err != nil || len(lists) != want {
			t.Fatalf("after %q the target has %v, %v", subjects, lists, err)
		}
	}
	note(1, "admin ann")
	note(1, "admin ann")
	note(1, "admin ann", "admin bob")
	note(2, "admin ann") // A server may be behind.
	note(3, "admin cy")
	note(1, "admin ann", "admin bob", "admin cy")

	must.Pass(t, os.WriteFile(filepath.Join(dir, revokedFolder, "0"), []byte("damaged"), 0o600))
	if lists, err := a.Revocations(t.Context()); !errors.Is(err, ErrDamaged) || len(lists) != 1 || len(lists[0].Counts) != 3 {
		t.Errorf("beside a damaged list, the target gave %v, %v", lists, err)
	}
}
