package store

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestAServerOnPostgreSQLDoesNotBecomeASpareByOmission(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must.Pass(t, os.WriteFile(filepath.Join(dir, clockFile), []byte("1"), 0o600))
	if _, err := open(Config{Dir: dir}, nil, nil); err == nil || !strings.Contains(err.Error(), "has used PostgreSQL") {
		t.Errorf("it gave %v", err)
	}
}
