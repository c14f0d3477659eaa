//go:build scenarios

package scenario

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
	"github.com/placewell/placewell/internal/trial/local"
)

func (r *rig) authority() *pki.Authority {
	return must.Have(must.Have(enrol.Load(r.file("manager.json"), pki.Manager))(r.t).Authority())(r.t)
}

func TestEachServiceTakesOnlyItsRoles(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{})
	defer r.keepAsking()()
	authority, manager, store, node := r.authority(), r.Managers[0].Address, r.Shards[0][0].Address, r.Machines[0].Address
	process := r.status().Machines[0].Processes[0].Address
	for _, c := range []struct {
		address string
		server  pki.Role
		service string
		// The first of allowed shows that the service is there.
		allowed []pki.Role
	}{
		{manager, pki.Manager, admin.Service, []pki.Role{pki.Admin}},
		{manager, pki.Manager, "blob-upload", []pki.Role{pki.Admin}},
		{manager, pki.Manager, "blob", []pki.Role{pki.Admin, pki.Node}},
		{manager, pki.Manager, control.FleetService, []pki.Role{pki.Node}},
		{manager, pki.Manager, "replica/1", []pki.Role{pki.Manager}},
		{manager, pki.Manager, "replica-operator/1", []pki.Role{pki.Admin}},
		{store, pki.Store, "replica/1", []pki.Role{pki.Store}},
		{store, pki.Store, kv.Service, []pki.Role{pki.Process, pki.Node, pki.Admin}},
		{node, pki.Node, "logs", []pki.Role{pki.Admin}},
		{process, pki.Process, route.Service, []pki.Role{pki.Process, pki.Node}},
	} {
		for _, role := range []pki.Role{c.allowed[0], "", pki.Process, pki.Node, pki.Admin} {
			credential := authority.Anonymous()
			if role != "" {
				credential = must.Have(authority.Issue(role, "guest"))(t)
			}
			conn, err := (&rpc.Dialer{Credential: credential}).Dial(t.Context(), c.address, rpc.Target{Role: c.server, Service: c.service})
			if (err == nil) != slices.Contains(c.allowed, role) {
				t.Errorf("role %q at the %s's service %s: %v", role, c.server, c.service, err)
			}
			if err == nil {
				conn.Close()
			}
		}
	}

	// A module may use the store, but not fence a version out of it.
	shards := manage.NewClient(&rpc.Dialer{Credential: must.Have(authority.Issue(pki.Process, "guest"))(t)}, 1)
	defer shards.Close()
	shards.SetMap(r.status().Stores)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if err := shards.RaiseFloor(ctx, 99); err == nil || r.send("/add/a/1").body != "1" {
		t.Error("a module raised the store's floor")
	}
}

func TestDeployNeedsTheOperatorsCredential(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{})
	managers := []string{r.Managers[0].Address}
	files := map[string]enrol.File{
		"another cluster's": must.Have(enrol.NewFile(must.Have(pki.NewAuthority())(t), pki.Admin, managers, 0))(t),
	}
	for name, credential := range map[string]*pki.Credential{
		"no certificate": r.authority().Anonymous(),
		"a node's":       must.Have(r.authority().Issue(pki.Node, "guest"))(t),
		"a module's":     must.Have(r.authority().Issue(pki.Process, "guest"))(t),
	} {
		files[name] = enrol.File{Format: 1, Role: pki.Admin, Managers: managers, PEM: string(credential.Encode())}
	}
	for name, file := range files {
		t.Run(name, func(t *testing.T) {
			must.Pass(t, file.Save(r.file(name)))
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			_, err := local.Operate(ctx, r.binary("placewell"), r.file(name), "deploy", r.binary("old"))
			if t.Log(err); err == nil || ctx.Err() != nil {
				t.Error("the command was not refused at once")
			}
		})
	}
	if s := r.status(); len(s.Rollouts) != 1 || s.Serving != 1 {
		t.Errorf("the cluster took a deploy: %+v", s.Rollouts)
	}
}

// The impostor has a module's certificate, and the address of the manager, which is down.
func TestModuleCannotPassForTheManager(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Lease: shortLease})
	manager := r.Managers[0]
	manager.Kill()
	impostor := &rpc.Server{Credential: must.Have(r.authority().Issue(pki.Process, manager.Address))(t)}
	for _, service := range []string{control.FleetService, "enrol"} {
		impostor.Handle(service, []pki.Role{"", pki.Node, pki.Store}, func(_ context.Context, peer rpc.Peer) rpc.Handler {
			t.Errorf("%+v took it for the manager", peer)
			return nil
		})
	}
	listener := must.Have(net.Listen("tcp", manager.Address))(t)
	for range 5 {
		must.Pass(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(time.Minute)))
		impostor.ServeConn(must.Have(listener.Accept())(t))
	}
	must.Eventually(t, "the node's lease ends", func() bool { return r.send("/forge").outcome == "refused" })
	must.Pass(t, listener.Close())
	must.Pass(t, manager.Start())
	r.awaitService()
}

func TestForgedHeadersAndOversizedRequests(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{})
	forged := []string{
		"Placewell-Version", "99", "placewell-outcome", "refused",
		"PLACEWELL-ORIGINAL-VERSION", "99", "Placewell-Other", "x",
	}
	for _, c := range []struct {
		more              []string
		version, original string
	}{{nil, "1", ""}, {[]string{key, "k"}, "1", ""}, {[]string{key, "k"}, "", "1"}} {
		got := r.send("/forge", slices.Concat(forged, c.more)...)
		said := func(name string) string { return strings.Join(got.header.Values("Placewell-"+name), ",") }
		if got.body != "" || said("Outcome") != "done" || said("Version") != c.version || said("Original-Version") != c.original {
			t.Errorf("with %q: %+v", c.more, got)
		}
	}
	for status, headers := range map[int][]string{
		http.StatusBadRequest:                  {key, strings.Repeat("k", 256)},
		http.StatusRequestHeaderFieldsTooLarge: {"Padding", strings.Repeat("x", 80<<10)},
	} {
		if got := r.send("/do/nothing/oversized", headers...); got.status != status || r.runs()["oversized"] > 0 {
			t.Errorf("want status %d and no run: %+v", status, got)
		}
	}
}
