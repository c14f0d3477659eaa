package e2e

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/route"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
	"github.com/placewell/placewell/internal/trial/local"
)

// dialerOf uses a certificate that a member keeps on its disk.
func dialerOf(m *local.Member, role pki.Role) *rpc.Dialer {
	return &rpc.Dialer{Credential: must.Get(pki.Decode(must.Get(os.ReadFile(filepath.Join(m.Dir, string(role)+".pem")))))}
}

func TestARemovedMachineIsShutOutEverywhere(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Machines: 2, Lease: time.Second})
	lost, store := c.Machines[1], c.Shards[0][0]
	node, process := dialerOf(lost, pki.Node), dialerOf(lost, pki.Process)
	toStore := rpc.Target{Role: pki.Store, Service: kv.Service}
	dials := []func() (*rpc.Conn, error){
		func() (*rpc.Conn, error) { return node.Dial(t.Context(), store.Address, toStore) },
		func() (*rpc.Conn, error) { return process.Dial(t.Context(), store.Address, toStore) },
		func() (*rpc.Conn, error) {
			return node.Dial(t.Context(), c.Managers[0].Address, rpc.Target{Role: pki.Manager, Service: "enrol"})
		},
		func() (*rpc.Conn, error) {
			return process.Dial(t.Context(), c.status().machine("machine1").Processes[0].Address, rpc.Target{Role: pki.Process, Service: route.Service})
		},
	}
	var open []*rpc.Conn
	for _, dial := range dials {
		open = append(open, must.Have(dial())(t))
	}

	lost.Kill()
	must.Eventually(t, "the machine is down", func() bool { return c.status().machine("machine2").State != admin.MachineUp })
	contains(t, c.ok("remove", "machine2"), "removed: machine2")
	for i, dial := range dials {
		must.Eventually(t, "its open connection is closed", func() bool { return open[i].Err() != nil })
		if _, err := dial(); !errors.Is(err, pki.ErrRevoked) {
			t.Errorf("new connection %d gave %v", i, err)
		}
	}

	// A store that restarts while no manager runs still knows.
	for _, m := range append([]*local.Member{store}, c.Managers...) {
		m.Kill()
	}
	must.Pass(t, store.Start())
	must.Eventually(t, "the store listens", func() bool { return listening(store.Address) })
	if _, err := dials[0](); !errors.Is(err, pki.ErrRevoked) {
		t.Errorf("the restarted store gave %v", err)
	}
	for _, m := range append([]*local.Member{lost}, c.Managers...) {
		must.Pass(t, m.Start())
	}
	must.Eventually(t, "the machine says why it cannot rejoin", func() bool { return strings.Contains(logOf(lost), "removed or revoked") })
	if state := c.status().machine("machine2").State; state != "" {
		t.Errorf("the removed machine is %s", state)
	}

	// A new machine may take the name, and that does not bring the old certificate back.
	c.wipe(lost)
	must.Eventually(t, "the new machine is up", func() bool { return c.status().machine("machine2").State == admin.MachineUp })
	must.Have(dialerOf(lost, pki.Process).Dial(t.Context(), store.Address, toStore))(t).Close()
	if _, err := dials[1](); !errors.Is(err, pki.ErrRevoked) {
		t.Errorf("the old certificate gave %v", err)
	}
}

func TestAnOperatorRevokesCredentials(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{Machines: 1, Lease: time.Second})
	file := func(name string) string { return filepath.Join(c.Dir, name+".json") }
	for _, name := range []string{"ann", "bob"} {
		contains(t, c.ok("credential", "admin", file(name), "--credential", file("manager")), "placewell revoke admin "+name)
		c.ok("status", "--credential", file(name))
	}
	contains(t, c.ok("revoke", file("ann")), "revoked: ")
	contains(t, c.fails("status", "--credential", file("ann")), `admin "ann" has been revoked`)
	c.ok("status", "--credential", file("bob"))
	contains(t, c.fails("revoke", "admin", "bop"), "check the spelling")
	contains(t, c.fails("revoke", "node", "machine"), "check the spelling")
	c.ok("revoke", "admin", "bob")
	contains(t, c.fails("freeze", "--credential", file("bob")), "has been revoked")

	contains(t, c.fails("revoke", file("admin")), "the credential in use")
	contains(t, c.fails("revoke", file("manager")), "cannot be revoked")
	contains(t, c.fails("revoke", "store", c.Shards[0][0].Address), "still serves a shard")

	must.Eventually(t, "the machine is up", func() bool { return c.status().machine("machine1").State == admin.MachineUp })
	c.ok("revoke", file("node"))
	late := c.addNode("late", "late")
	must.Eventually(t, "the token is refused", func() bool { return strings.Contains(logOf(late), "the join token has been revoked") })
	if state := c.status().machine("machine1").State; state != admin.MachineUp {
		t.Errorf("the machine that had joined with the token is %s", state)
	}
	c.ok("revoke", "node", "machine1")
	must.Eventually(t, "the live machine loses its lease", func() bool { return c.status().machine("machine1").State == admin.MachineExpired })
}

func TestAViewerCanOnlyLook(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Machines: 1, Lease: time.Second})
	viewer := operator{t, t.TempDir(), filepath.Join(c.Dir, "viewer.json")}
	if text := viewer.ok("status"); strings.Contains(text, "unreachable") || !strings.Contains(text, "serving   version 1") {
		t.Errorf("the viewer's status is:\n%s", text)
	}
	for _, command := range []string{"history", "explain front", "latency", "await machine1", "shard locate k"} {
		viewer.ok(strings.Fields(command)...)
	}
	contains(t, viewer.fails("traffic", "saved.json"), "too little traffic")
	contains(t, viewer.fails("deploy", probe), "read-only")

	// The members enforce the role, whatever the client does.
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	file := must.Have(enrol.Load(viewer.credential, pki.Viewer))(t)
	client := &admin.Client{Dialer: &rpc.Dialer{Credential: must.Get(file.Credential())}, Managers: file.Managers}
	defer client.Close()
	contains(t, string(must.Have(client.Dashboard(ctx, ""))(t).Body), "<html")
	_, errSettings := client.Settings(ctx)
	_, errFreeze := client.Freeze(ctx, true)
	_, errRevoke := client.Revoke(ctx, pki.Named(pki.Admin, enrol.FirstOperator))
	for _, err := range []error{errSettings, errFreeze, errRevoke} {
		if err == nil || err.Error() != admin.Denial(pki.Viewer).Error() {
			t.Errorf("a manager gave %v", err)
		}
	}
	store := must.Have(client.Dialer.Dial(ctx, c.Shards[0][0].Address, rpc.Target{Role: pki.Store, Service: kv.Service}))(t)
	defer store.Close()
	for _, op := range []uint16{kv.OpGet, kv.OpSwap, uint16(manage.OpSnapshot)} {
		if _, err := store.Call(ctx, op, nil, nil); err == nil || !strings.Contains(err.Error(), "a viewer cannot") {
			t.Errorf("the store's operation %d gave %v", op, err)
		}
	}
}

func TestNothingShowsASettingOrPassesOnAnEscape(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Machines: 1, Lease: time.Second})
	shown := c.fails(c.deployment(`stuck = "admin:hunter2@db"`)...) + c.fails(c.deployment(greetsOne+`database = "admin:hunter2@db"`, "--patience", "2s")...)
	contains(t, shown, "stuck must be true or false", "cannot reach [value of front.database]")
	for _, command := range []string{"status", "status --json", "history", "history --json", "logs"} {
		shown += c.ok(strings.Fields(command)...)
	}
	store := []string{"store", "--credential", filepath.Join(c.Dir, "store.json"), "--dir", t.TempDir(), "--listen", "127.0.0.1:0"}
	shown += c.fails(append(store, "--postgres", "host=db password = hunter2 port=x")...) + c.fails(append(store, "postgres://u:hunter2@db")...)
	for _, m := range c.Members() {
		shown += logOf(m)
	}
	if strings.Contains(shown, "hunter2") || strings.ContainsAny(shown, "\x1b\u009b") {
		t.Errorf("a secret or an escape is in %q", shown)
	}
}

func TestADeployShipsOnlySettingsThatWereNamed(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Machines: 1, Lease: time.Second})
	dir := t.TempDir()
	binary, file := filepath.Join(dir, "probe"), filepath.Join(dir, "placewell.toml")
	must.Pass(t, os.Symlink(probe, binary))
	must.Pass(t, os.WriteFile(file, []byte("\ufeff[front]\r\ngreeting = 'mine'\r\n"), 0o600))
	contains(t, c.ok("deploy", binary, "--again", "--dry-run"), "kept from version 1", "is not deployed unless --config names it")
	contains(t, c.ok("deploy", binary, "--config", file, "--dry-run"), "changes front.greeting")
}
