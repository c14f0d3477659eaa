package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/node/logbook"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
	"github.com/placewell/placewell/internal/trial/local"
)

// deedsOf returns what the servers have logged of a credential.
func (c *cluster) deedsOf(name string) (texts []string) {
	for _, e := range asJSON[[]admin.AuditEntry](c.operator, "audit") {
		for _, d := range e.Deeds {
			if e.Name == name {
				texts = append(texts, d.Text)
			}
		}
	}
	return texts
}

func TestAClientOfOnesOwnLeavesAnAuditEntry(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{Machines: 1})
	ctx, client := t.Context(), clientOf(t, c.operatorAs(t, pki.Admin, "own").credential, pki.Admin)
	must.Have(client.BeginCommand(ctx, "status\nforged"))(t)
	for _, on := range []bool{true, false, true} {
		must.Have(client.Freeze(ctx, on))(t)
	}
	if deeds := slices.Compact(c.deedsOf("own")); fmt.Sprint(deeds) != "[freeze undo freeze freeze]" {
		t.Errorf("the managers logged %q", deeds)
	}
	if text := c.ok("audit"); strings.Contains(text, "\nforged") {
		t.Errorf("a client has forged a row:\n%s", text)
	}

	store := must.Have(client.Dialer.Dial(ctx, c.Shards[0][0].Address, rpc.Target{Role: pki.Store, Service: kv.Service}))(t)
	defer store.Close()
	// A follower refuses these, and must log them all the same.
	_, _ = store.Call(ctx, kv.OpSwap, (&kv.Request{Write: kv.Write{Key: kv.Key{Space: "t", Name: "k"}, Always: true}}).Append(nil), nil)
	_, _ = store.Call(ctx, kv.OpList|kv.ToLeader, (&kv.Listing{From: kv.Key{Space: "t"}}).Append(nil), nil)

	for _, m := range c.Managers {
		m.Kill()
	}
	logs := logbook.NewClient(client.Dialer)
	defer logs.Close()
	must.Have(logs.Search(ctx, "machine1", c.Machines[0].Address, logbook.Query{}))(t)
	for _, m := range c.Managers {
		must.Pass(t, m.Start())
	}
	for _, deed := range []string{"write records", `list "t"`, "read logs or failures"} {
		must.Eventually(t, deed+" is logged", func() bool { return slices.Contains(c.deedsOf("own"), deed) })
	}
}
