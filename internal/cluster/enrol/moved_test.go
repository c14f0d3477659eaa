package enrol

import (
	"context"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestARenewalFindsTheManagersOfACorrectedFile(t *testing.T) {
	authority, managers, old := manager(t)
	m := Member{File: must.Get(NewFile(authority, pki.Store, managers, time.Hour)), Path: filepath.Join(t.TempDir(), "store.json"), Dir: t.TempDir(), Name: "s"}
	store := must.Get(m.Join(t.Context()))

	moved, listener := &rpc.Server{Credential: old.Credential}, must.Get(net.Listen("tcp", "127.0.0.1:0"))
	Serve(moved, authority, func(context.Context, Joiner) error { return nil }) // A renewal needs no leader.
	go func() { _ = moved.Serve(listener) }()
	defer moved.Close()
	old.Close()
	corrected := m.File
	corrected.Managers = []string{listener.Addr().String()}
	must.Pass(t, corrected.Save(m.Path))
	must.Have(m.ask(t.Context(), store, pki.Store))(t)
}
