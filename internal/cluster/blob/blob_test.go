package blob

import (
	"bytes"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

var authority = must.Get(pki.NewAuthority())

func as(role pki.Role) *rpc.Dialer {
	return &rpc.Dialer{Credential: must.Get(authority.Issue(role, "x"))}
}

func source(t *testing.T) (*Store, string) {
	store, server := must.Get(Open(t.TempDir())), &rpc.Server{Credential: as(pki.Manager).Credential}
	store.Serve(server)
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return store, listener.Addr().String()
}

func TestABinaryTravelsOnlyIntact(t *testing.T) {
	content, path := make([]byte, 3<<20), filepath.Join(t.TempDir(), "binary")
	must.Get(rand.NewChaCha8([32]byte{}).Read(content))
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	_, empty := source(t)
	rotten, rottenAddress := source(t)
	_, good := source(t)
	for _, role := range []pki.Role{pki.Node, pki.Process} {
		if _, err := Upload(t.Context(), as(role), good, path); err == nil {
			t.Errorf("a %s uploaded a binary", role)
		}
	}
	hash := must.Get(Upload(t.Context(), as(pki.Admin), good, path))
	if err := os.WriteFile(filepath.Join(rotten.dir, hash), content[1:], 0o600); err != nil {
		t.Fatal(err)
	}

	store := must.Get(Open(t.TempDir()))
	if store.Fetch(t.Context(), as(pki.Node), pki.Manager, hash, []string{empty, rottenAddress}) == nil ||
		len(must.Get(os.ReadDir(store.dir))) > 0 {
		t.Fatal("a damaged binary was kept")
	}
	if err := store.Fetch(t.Context(), as(pki.Node), pki.Manager, hash, []string{empty, rottenAddress, good}); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(must.Get(os.ReadFile(must.Get(store.Path(hash)))), content) {
		t.Error("the bytes differ")
	}
	if store.Has("../sha256/" + hash) {
		t.Error("a path passed as a hash")
	}
}

func TestKeep(t *testing.T) {
	store := must.Get(Open(t.TempDir()))
	wanted, fresh := must.Get(store.Put(bytes.NewBufferString("a"))), must.Get(store.Put(bytes.NewBufferString("b")))
	if err := store.Keep([]string{wanted}); err != nil || !store.Has(fresh) {
		t.Errorf("a new arrival was deleted: %v", err)
	}
	if err := store.KeepOnly([]string{wanted}); err != nil || store.Has(fresh) || !store.Has(wanted) {
		t.Errorf("the wrong files remain: %v", err)
	}
}

func TestGraceEndsOnceListed(t *testing.T) {
	store := must.Get(Open(t.TempDir()))
	used, again := must.Get(store.Put(strings.NewReader("a"))), must.Get(store.Put(strings.NewReader("b")))
	must.Pass(t, store.Keep([]string{used, again}))
	must.Pass(t, store.Renew(again))
	must.Pass(t, store.Keep([]string{used, again}))
	must.Pass(t, store.Keep(nil))
	if store.Has(used) || !store.Has(again) {
		t.Errorf("kept the used one: %v; kept the renewed one: %v", store.Has(used), store.Has(again))
	}
	if store.Renew(used) == nil {
		t.Error("an absent executable was renewed")
	}
}

func FuzzPath(f *testing.F) {
	store := must.Get(Open(f.TempDir()))
	hash := must.Get(store.Put(strings.NewReader("a binary")))
	for _, seed := range []string{hash, hash + "\n", "../sha256/" + hash, ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, asked string) {
		if path, err := store.Path(asked); (err == nil) != (asked == hash) {
			t.Errorf("%q gave %q, %v", asked, path, err)
		}
	})
}
