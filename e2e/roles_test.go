package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
	"github.com/placewell/placewell/internal/trial/local"
)

func (c cluster) operatorAs(t *testing.T, role pki.Role, name string) operator {
	path := filepath.Join(c.Dir, name+".json")
	c.ok("credential", string(role), path, "--credential", filepath.Join(c.Dir, "manager.json"))
	return operator{t, t.TempDir(), path}
}

func TestEachRoleDoesItsJobAndTheAuditLogSaysWho(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Machines: 2, Lease: time.Second})
	ci, scaler, reader := c.operatorAs(t, pki.Deployer, "ci"), c.operatorAs(t, pki.Scaler, "asg"), c.operatorAs(t, pki.Reader, "etl")
	send(retrying, http.MethodPost, c.Machines[0].Gateway+"/count/k")
	ci.ok("deploy", probe, "--by", "some one", "--judge-for", "0")
	contains(t, reader.ok("export", "counts"), `"key":"k"`)
	scaler.ok("drain", "machine2")
	scaler.fails("drain", "machine\x1b9")
	scaler.ok("drain", "machine2", "--undo") // A drained machine that dies leaves the list by itself.
	c.Machines[1].Kill()
	must.Eventually(t, "the machine is down", func() bool { return c.status().machine("machine2").State == admin.MachineExpired })
	scaler.ok("remove", "machine2")
	scaler.ok("status")
	c.ok("lookup", "key", "--caller", "Bearer secret")
	c.ok("revoke", "reader", "etl")
	contains(t, reader.fails("export", "counts"), "has been revoked")

	for _, m := range c.Managers {
		m.Kill()
		must.Pass(t, m.Start())
	}
	entries := asJSON[[]admin.AuditEntry](c.operator, "audit")
	var lines []string
	for _, e := range entries {
		lines = append(lines, fmt.Sprint(e.Role, " ", e.Name, " ", e.Result, ": ", e.Command))
	}
	want := []string{
		`deployer ci done: deploy --by="some one" --judge-for=0s ` + probe,
		"reader etl done: export counts",
		"scaler asg done: drain machine2",
		`scaler asg failed: drain "machine\x1b9"`,
		"scaler asg done: drain --undo machine2",
		"scaler asg done: remove machine2",
		"admin operator done: lookup --caller=... key",
		"admin operator done: revoke reader etl",
	}
	if len(lines) < len(want) || !slices.Equal(lines[len(lines)-len(want):], want) {
		t.Errorf("the audit log is:\n%s", strings.Join(lines, "\n"))
	}
	contains(t, c.ok("audit"), "remove machine2")
}

func TestTheMembersEnforceEachRole(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{Machines: 1, Lease: time.Second})
	for role, own := range map[pki.Role]string{pki.Deployer: "settings", pki.Scaler: "drain", pki.Reader: "list"} {
		file := must.Have(enrol.Load(c.operatorAs(t, role, string(role)).credential, role))(t)
		ctx, client := t.Context(), &admin.Client{Dialer: &rpc.Dialer{Credential: must.Get(file.Credential())}, Managers: file.Managers}
		store := must.Have(client.Dialer.Dial(ctx, c.Shards[0][0].Address, rpc.Target{Role: pki.Store, Service: kv.Service}))(t)
		listing := func(space string) []byte { return (&kv.Listing{From: kv.Key{Space: space}}).Append(nil) }
		request := (&kv.Request{Write: kv.Write{Key: kv.Key{Space: "t", Name: "k"}, Always: true}}).Append(nil)
		errs := map[string]error{}
		_, errs["settings"] = client.Settings(ctx)
		_, errs["drain"] = client.Drain(ctx, "machine1", false)
		_, errs["freeze"] = client.Freeze(ctx, true)
		_, errs["apart"] = client.KeepApart(ctx, "a", "b", false)
		_, errs["revoke"] = client.Revoke(ctx, pki.Named(pki.Viewer, "ann"))
		_, errs["audit"] = client.Audit(ctx, time.Time{})
		errs["unlisted"] = client.RemoveUnlisted(ctx)
		_, errs["list"] = store.Call(ctx, kv.OpList, listing("t"), nil)
		_, errs["list the ledger"] = store.Call(ctx, kv.OpList, listing(ledger.Space), nil)
		_, errs["list it at the leader"] = store.Call(ctx, kv.OpList|kv.ToLeader, listing(ledger.Space), nil)
		_, errs["get"] = store.Call(ctx, kv.OpGet, request, nil)
		_, errs["write"] = store.Call(ctx, kv.OpSwap, request, nil)
		_, errs["write at the leader"] = store.Call(ctx, kv.OpSwap|kv.ToLeader, request, nil)
		for what, err := range errs {
			if denied := err != nil && strings.Contains(err.Error(), "a "+string(role)); denied == (what == own) {
				t.Errorf("a %s's attempt at %q gave %v", role, what, err)
			}
		}
		store.Close()
		client.Close()
	}
}
