package blob

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestADamagedFileIsNoticedWhenItIsUsedAndCanBeReplaced(t *testing.T) {
	for name, use := range map[string]func(s *Store, address, hash string) *Store{
		"a restart": func(s *Store, _, _ string) *Store { return must.Get(Open(filepath.Dir(s.dir))) },
		"a renewal": func(s *Store, _, hash string) *Store {
			if s.Renew(hash) == nil {
				t.Error("a damaged copy counts as held")
			}
			return s
		},
		"a download": func(s *Store, address, hash string) *Store {
			if must.Get(Open(t.TempDir())).Fetch(t.Context(), as(pki.Node), pki.Manager, hash, []string{address}) == nil {
				t.Error("a damaged copy was fetched")
			}
			return s
		},
	} {
		store, address := source(t)
		hash := must.Get(store.Put(strings.NewReader("the price is 100")))
		path := must.Get(store.Path(hash))
		must.Pass(t, os.Chmod(path, 0o600))
		must.Pass(t, os.WriteFile(path, []byte("the price is 900"), 0o600))
		if store = use(store, address, hash); store.Has(hash) {
			t.Errorf("it is still held after %s", name)
		}
		must.Get(store.Put(strings.NewReader("the price is 100")))
		must.Pass(t, store.Verify(hash))
	}
}
